package sequencer

import (
	"testing"
	"time"

	"holdout/internal/engine"
)

func (r *rig) uptime() time.Duration { return time.Duration(r.log[len(r.log)-1].Uptime) }

func TestUptimeCountsOnlyWhileWritable(t *testing.T) {
	const outage = 20 * time.Second
	for name, suffer := range map[string]func(*rig){
		"no leader":      func(r *rig) { r.now += outage; r.elect(r.last()) },
		"a pause":        func(r *rig) { r.now += outage },
		"no lease":       func(r *rig) { r.unleased = true; r.pass(outage); r.unleased = false },
		"a full log":     func(r *rig) { r.frozen = true; r.pass(outage); r.frozen = false },
		"a clock's leap": func(r *rig) { r.wallOffset += engine.Time(outage) },
		"a fast clock": func(r *rig) {
			for range 100 {
				r.wallOffset += engine.Time(outage / 100)
				r.step()
			}
		},
		"no release": func(r *rig) {
			for range outage / TickEvery {
				r.tick()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.pass(3 * time.Second)
			suffer(r)
			r.pass(3 * time.Second)
			if got := r.uptime(); got < 6*time.Second-4*TickEvery || got > 6*time.Second+longestWait+TickEvery {
				t.Errorf("counted %v for 6s of service", got)
			}
		})
	}
}

func TestAnIDOutlivesAnOutageLongerThanItsRetention(t *testing.T) {
	r := newRig(t)
	s := r.register()
	s.do("OPEN alice 100", "OPEN bob 0", "TRANSFER t alice bob 30")
	r.now += 48 * time.Hour
	r.elect(r.last())
	if got := r.register().do("TRANSFER t alice bob 30"); got.Int != 70 {
		t.Fatalf("the retry got %+v, and not the first outcome", got)
	}
}
