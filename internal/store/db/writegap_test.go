package db

import (
	"math"
	"testing"
	"time"

	"holdout/internal/wire"
)

// redoModel is a leader and a redo log in steps of a millisecond. Clients offer a steady rate, and what has had to wait comes ten times as fast.
type redoModel struct {
	offered float64
	disk    func(now time.Duration, bytes float64) time.Duration // how long a round takes
}

// run gives the longest time for which the leader had to stop for wire.MaxUnlogged, and the bytes that were left waiting.
func (m redoModel) run(length time.Duration) (longestStop time.Duration, waiting float64) {
	const step, reportEvery = time.Millisecond, 50 * time.Millisecond
	var speed redoSpeed
	var admitted []float64 // in all, by each step
	var total, logged, inRound float64
	var roundEnds, stopped time.Duration
	allowed := math.Inf(1)
	for now := time.Duration(0); now < length; now += step {
		if now%reportEvery == 0 {
			allowed = speed.allows(now, int64(total-logged))
		}
		waiting += m.offered * step.Seconds()
		if old := len(admitted) - int(wire.MaxUnlogged/step); old >= 0 && logged < admitted[old] {
			stopped += step
		} else {
			taken := min(waiting, min(allowed, 10*m.offered)*step.Seconds())
			total, waiting, stopped = total+taken, waiting-taken, 0
		}
		admitted, longestStop = append(admitted, total), max(longestStop, stopped)
		if inRound > 0 && now >= roundEnds {
			speed.synced(now, speed.unsynced())
			logged, inRound = inRound, 0
		}
		if sealed := admitted[now.Truncate(slowRound)/step]; inRound == 0 && sealed > logged {
			speed.add(now, int64(sealed-logged))
			inRound, roundEnds = sealed, now+m.disk(now, sealed-logged)
		}
	}
	return longestStop, waiting
}

func TestADiskThatTurnsSlowStopsNoWriteForASecond(t *testing.T) {
	const offered, onset, length = 45e6, 5 * time.Second, time.Minute
	for _, share := range []float64{0.9, 0.5, 0.33, 0.25} {
		stop, waiting := redoModel{offered, func(now time.Duration, bytes float64) time.Duration {
			if now < onset {
				return time.Millisecond
			}
			return time.Duration(bytes / (share * offered) * float64(time.Second))
		}}.run(length)
		if carried := 1 - waiting/offered/(length-onset).Seconds(); stop > time.Second || carried < 0.9*share {
			t.Errorf("a disk for %v of the load carried %.2f of it, and stopped it for %v", share, carried, stop)
		}
	}
}

func TestADiskThatGetsSlowerStillStopsNoWriteForASecond(t *testing.T) {
	const offered = 45e6
	for at := 20 * time.Second; at < 22*time.Second; at += 100 * time.Millisecond {
		stop, _ := redoModel{offered, func(now time.Duration, bytes float64) time.Duration {
			rate := offered / 2
			if now >= at {
				rate = offered / 3
			}
			return 50*time.Millisecond + time.Duration(bytes/rate*float64(time.Second))
		}}.run(time.Minute)
		if stop > time.Second {
			t.Errorf("a disk that lost a third of its speed after %v stopped the load for %v", at, stop)
		}
	}
}

func TestSlowSyncsAloneDoNotLowerTheRate(t *testing.T) {
	for _, offered := range []float64{10e3, 45e6} {
		for _, sync := range []time.Duration{time.Millisecond, 200 * time.Millisecond, 500 * time.Millisecond, 800 * time.Millisecond} {
			stop, waiting := redoModel{offered, func(time.Duration, float64) time.Duration { return sync }}.run(time.Minute)
			if stop > 0 || waiting > offered/10 {
				t.Errorf("with syncs of %v, a load of %v bytes a second stopped for %v, and fell %.1f s behind", sync, offered, stop, waiting/offered)
			}
		}
	}
}

func TestTheBufferOutlastsAWriterThatStallsForAMinute(t *testing.T) {
	const offered, reportEvery = 45e6, 50 * time.Millisecond
	room := 32e6
	for stalled := time.Duration(0); stalled < time.Minute; stalled += reportEvery {
		room -= min(offered, bufferAllows(int64(room), stalled-reportEvery)) * reportEvery.Seconds()
	}
	if room < 1e6 {
		t.Errorf("%.0f bytes are left", room)
	}
}
