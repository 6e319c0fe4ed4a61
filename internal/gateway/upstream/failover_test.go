package upstream

import (
	"testing"
	"time"

	"holdout/internal/wire"
)

// reader is a connection with one read, which notes what became of that.
type reader struct {
	*rig
	retried, diverted bool
}

func (c *reader) RetryReads(int) { c.retried = true }
func (c *reader) DivertReads()   { c.diverted = true }

func (r *rig) sendRead() *reader {
	c, handle := &reader{rig: r}, r.handle("GET", "k")
	handle.Connection = c
	r.Reads.Add(handle)
	r.Flush()
	return c
}

// pass lets time go by, and calls each before every tick.
func (r *rig) pass(d time.Duration, each func()) {
	for until := r.now + d; r.now < until; r.Reads.tick() {
		r.now += 10 * time.Millisecond
		each()
	}
}

func TestOnlyALivingLeaderHasUnconfirmedReadsSentThroughItsLog(t *testing.T) {
	for _, alive := range []bool{true, false} {
		r := newRig(t)
		c := r.sendRead()
		read := lastSent[*wire.Read](r)
		r.Receive("ash/store-0", &wire.Fetched{ID: read.ID, Term: read.Term, At: 1, Slots: []uint32{0}, Values: [][]byte{nil}})
		r.pass(minTimeout, func() {
			if alive {
				r.Receive("ash/log", &wire.Standing{Term: 1, Leading: true})
			}
		})
		if c.diverted != alive || !c.retried {
			t.Errorf("with a leader that is alive (%v), the read was diverted (%v) and retried (%v)", alive, c.diverted, c.retried)
		}
	}
}

func TestAReadIsNotRepeatedWhileANewLeaderHoldsIt(t *testing.T) {
	r := newRig(t)
	opening := func() { r.Receive("chi/log", &wire.Standing{Term: 2, Opening: true}) }
	leading := func() { r.Receive("chi/log", &wire.Standing{Term: 2, Leading: true}) }
	opening()
	c := r.sendRead()
	r.pass(3*minTimeout, opening)
	if r.pass(minTimeout/2, leading); c.retried {
		t.Fatal("the read was repeated before the new leader had time to answer it")
	}
	if r.pass(minTimeout/2, opening); !c.retried {
		t.Error("a second takeover keeps a lost read from being repeated")
	}
}
