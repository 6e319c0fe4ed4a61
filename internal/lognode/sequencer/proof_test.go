package sequencer

import (
	"strings"
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/lognode/logtime"
	"holdout/internal/wire"
)

// doubt is a leader whose time only another place's clock can prove. That clock is right, and answers when it is told to.
type doubt struct {
	*stall
	clocks *logtime.Clocks
	pace   *logtime.Pace
	probes []time.Duration
}

func newDoubt(t *testing.T) *doubt {
	d := &doubt{stall: newStall(t)}
	d.now = d.now.Round(time.Millisecond) + time.Millisecond + 500*time.Microsecond
	d.clocks = logtime.New(d.reading, 1<<20)
	d.pace = d.clocks.Resume(engine.Entry{})
	for range 3 {
		d.now += logtime.TickEvery
		sent, _ := d.clocks.Tick(logtime.Peers{gateway: gateway.Place()}, true)
		d.probes = append(d.probes, sent)
		d.prove()
	}
	d.moment = d.pace.Now
	d.now += probeEvery
	return d
}

func (d *doubt) reading() wire.Reading {
	return wire.Reading{Run: 1, Wall: int64(epoch + engine.Time(d.now))}
}

// run lets all happen that needs no answer from the other clock.
func (d *doubt) run() {
	d.step()
	d.settle()
	if d.seq.TakeProbe() {
		sent, _ := d.clocks.Probe()
		d.probes = append(d.probes, sent)
	}
}

func (d *doubt) prove() {
	for _, sent := range d.probes {
		d.clocks.Observe(gateway, (&wire.AskTime{Sent: sent}).Answer(d.reading()))
	}
	d.probes = nil
	d.run()
	d.now += probeEvery
}

func (d *doubt) arrive(b *wire.Batch) *wire.Batch {
	listed := d.list(b)
	listed.Arrival = d.clocks.Arrive(gateway, 0, d.pace.Now())
	d.seq.Receive(gateway, listed, 0)
	d.run()
	return b
}

func (d *doubt) script(chain uint64, source string) engine.Command {
	c, err := engine.Script([]byte(source), [][]byte{[]byte("lock")}, nil, false)
	if err != nil {
		d.t.Fatal(err)
	}
	return c.Chained(chain)
}

func TestOnlyTheConnectionThatBeginsALifetimeWaitsForTheClocks(t *testing.T) {
	for line, reply := range map[string]string{
		"SET lock 1 NX PX 900": "OK", "SET old 1 EX 9": "OK", "SETEX lock 9 1": "OK", "PEXPIRE old 900": "1", "GETEX old EX 9": "1",
		"redis.call('INCR', 'lock') return redis.call('EXPIRE', 'lock', 9)": "1",
	} {
		d := newDoubt(t)
		d.arrive(d.chained("a: SET old 1"))
		first := d.chained("a: INCR n", "a: DEL none", "a: INCR n", "b: INCR n")
		if strings.HasPrefix(line, "redis") {
			first.Commands[1] = d.script('a', line)
		} else {
			first.Commands[1] = d.parse(line).Chained('a')
		}
		d.arrive(first)
		d.now += probeEvery
		second := d.arrive(d.chained("a: SET other 1 PX 900", "b: INCR n"))
		d.expect(first, "1 parked parked 2")
		d.expect(second, "parked 3")

		d.prove() // one round trip serves both batches
		d.expect(first, "1 "+reply+" 4 2")
		d.expect(second, "OK 3")
		if d.wantNothingCharged(); d.seq.AwaitsClocks() {
			t.Errorf("after %s the leader still waits for the clocks", line)
		}
	}
}

func TestWhatBeginsNoLifetimeAndMeetsNoExpiryNeverWaitsForTheClocks(t *testing.T) {
	d := newDoubt(t)
	d.arrive(d.chained("a: SET lock 1 PX 900"))
	d.prove()
	b := d.chained("a: SET lock 2 NX PX 900", "a: INCR lock", "a: SET lock 3 KEEPTTL", "a: EXPIRE none 9", "a: SET dated 1 EXAT 1900000000", "a: DEL lock", "a: SETNX lock 1")
	b.Commands = append(b.Commands, d.script('a', "return redis.call('INCR', 'lock')"))
	if d.expect(d.arrive(b), " 2 OK 0 OK 1 1 2"); len(d.probes) > 0 {
		t.Error("the clocks were probed")
	}
}

func TestABatchThatCannotBeParkedWaitsWholeToBeginALifetime(t *testing.T) {
	for _, heavy := range []bool{false, true} {
		d := newDoubt(t)
		if heavy {
			d.stream = d.register()
		}
		b := d.batch("INCR n", "SET lock 1 NX PX 900")
		if b.Heavy = heavy; heavy {
			b.Commands[0].Chain, b.Commands[1].Chain = 1, 1
		}
		d.wantUnanswered(d.arrive(b), "before its arrival was proven")
		d.prove()
		d.expect(b, "1 OK")
	}
}

// lockThatRanOut has expired by the leader's clock alone.
func lockThatRanOut(t *testing.T, swept bool) *doubt {
	d := newDoubt(t)
	d.arrive(d.chained("a: SET lock 1 PX 20"))
	d.prove()
	d.now += 20 * time.Millisecond
	if d.step(); swept {
		d.seq.executor.Show(engine.Batch{}.Prepare(d.seq.secret)) // the overlay has the key
		d.want(d.seq.executor.Run(engine.Sweep([][]byte{[]byte("klock")})), 1)
	}
	return d
}

func TestNobodyIsGivenALockUntilItsExpiryIsProven(t *testing.T) {
	for _, swept := range []bool{false, true} {
		d := lockThatRanOut(t, swept)
		b := d.arrive(d.chained("a: SETNX lock 2", "b: INCR n"))
		d.expect(b, "parked 1")
		d.prove()
		d.expect(b, "1 1")
	}
}

// A batch that is not parked runs at once. Whatever follows it may show that the lock was free.
func TestAnswersAreWithheldUntilAnExpiryIsProvenByThisLeaderOrTheNext(t *testing.T) {
	for _, failsOver := range []bool{false, true} {
		d := lockThatRanOut(t, false)
		first, second := d.arrive(d.batch("INCR lock")), d.arrive(d.batch("INCR lock"))
		if failsOver {
			d.elect(d.last())
			d.arrive(first)
			d.arrive(second)
		}
		d.wantUnanswered(first, "before the expiry was proven")
		d.wantUnanswered(second, "before the expiry was proven")
		d.prove()
		d.expect(first, "1")
		d.expect(second, "2")
	}
}
