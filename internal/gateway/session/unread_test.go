package session

import (
	"testing"
	"testing/synctest"
	"time"

	"holdout/internal/net/socket"
)

func TestEachCommandOfABacklogIsDatedByItsOwnArrival(t *testing.T) {
	const commands, size, readBytes = 5000, 100, 16_000
	var u unread
	var dates inputDates
	for n := range commands {
		u.see(uint64(n+1)*size, time.Duration(n)*time.Millisecond)
	}
	if u.pending.Len() > 250 {
		t.Errorf("it keeps %d arrivals", u.pending.Len())
	}
	for n, left := 0, 0; n < commands; n++ {
		if left == 0 {
			left = min(readBytes, (commands-n)*size)
			u.take(uint64(n*size+left), time.Minute, &dates)
			dates.given += uint64(left)
		}
		left -= size
		came := time.Duration(n) * time.Millisecond
		if dated := dates.ofCommand(left, time.Minute); dated > came || dated < came-came/arrivalPrecision-finestArrival {
			t.Fatalf("a command that came at %v is dated %v", came, dated)
		}
	}
}

// kernel says of a connection whatever the test has set.
type kernel struct {
	socket.Observable
	input socket.Input
}

func (k *kernel) Input() (socket.Input, bool) { return k.input, true }

func TestAClientUnderTLSIsAScriptOnlyIfItIsKnownToHaveClosedAtOnce(t *testing.T) {
	const command, goodbye, long = 50, 24, 10 * ClosedLate
	for name, c := range map[string]struct {
		heldUp, running time.Duration // one after the other, before the gateway sees the command
		pause           time.Duration // from then until the goodbye
		earlyByte       uint64        // of TCP's end, which the kernel has counted without telling of the end
		want            Presence
	}{
		"a script":                           {want: Present},
		"a script, with the early byte":      {earlyByte: 1, want: Present},
		"a script, long after a hold-up":     {heldUp: long, running: long, want: Present},
		"a timeout":                          {pause: long, want: LikelyGone},
		"a timeout, with the early byte":     {pause: long, earlyByte: 1, want: LikelyGone},
		"a hold-up":                          {heldUp: long, want: LikelyGone},
		"a hold-up that a tick has followed": {heldUp: long, running: time.Millisecond, want: LikelyGone},
	} {
		synctest.Test(t, func(t *testing.T) {
			k := new(kernel)
			u := unread{socket: k, secured: true, holdUps: NewHoldUps()}
			run := func(d time.Duration) {
				for range d / time.Millisecond {
					time.Sleep(time.Millisecond)
					u.holdUps.Tick()
				}
			}
			time.Sleep(c.heldUp)
			run(c.running)
			k.input.Bytes = command
			u.look(0)
			run(c.pause)
			k.input.Bytes = command + goodbye + c.earlyByte
			u.look(0)
			k.input = socket.Input{Bytes: command + goodbye, Ended: true}
			if got, _ := u.look(0); got != c.want {
				t.Errorf("%s: the client's presence is %d, want %d", name, got, c.want)
			}
		})
	}
}
