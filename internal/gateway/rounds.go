package gateway

import (
	"context"
	"sync"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/net/transport"
	"holdout/internal/sched"
)

// In a round, the connections that have input read it, and then all that can be sent is flushed. All shards have their
// rounds at the same instants. Their frames then share a system call, and wake the leader and the stores once for them all.
//
// A busy gateway gathers reads for longer than writes, since a read costs several messages and a batch only two.
// So it has a round for writes alone in the middle of each long gap.

const (
	// A shard whose last round had more than lightCommands, or took longer than lightRound, has its next on a
	// goroutine of its own. Lighter rounds are done sooner than another thread is woken.
	lightCommands = 64
	lightRound    = time.Millisecond
	// readerTimeout is how long a round waits for the commands that its readers are still parsing.
	// Those would otherwise wait for the next round. A reader may be blocked, so there must be a limit.
	readerTimeout = 500 * time.Microsecond
	// arrivalGap is the least gap after a round that has let in new connections, whose quotas are for each round.
	arrivalGap = time.Millisecond
)

// roundOutcome is what a shard's round has found.
type roundOutcome struct {
	commands int           // that it sent
	underWay int           // messages of one kind that await their answers
	trip     time.Duration // the shortest that the slower kind of them has taken, or zero
	arrivals int           // new connections and handshakes that it let in
	whole    bool          // it included reads; otherwise the rest is zero
}

// roundRunner runs the rounds of one shard, one at a time.
type roundRunner struct {
	shard       *shard
	readerTimer *sched.Timer
	running     bool              // in the background
	finished    chan roundOutcome // of that round
	last        roundOutcome      // of the last round that included reads
	readsDue    bool              // its next round includes them
}

// runRounds starts a round at every shard whenever there is work, and then rests for a gap.
func (s *shards) runRounds(ctx context.Context) {
	runners := make([]*roundRunner, len(s.all))
	for i, sh := range s.all {
		defer sh.poller.Close()
		runners[i] = &roundRunner{shard: sh, readerTimer: sched.NewTimer(), finished: make(chan roundOutcome, 1)}
	}
	var background sync.WaitGroup
	defer background.Wait()
	rest := sched.NewTimer()
	for overslept, secondHalf := time.Duration(0), time.Duration(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-s.work:
		}
		var all roundOutcome
		s.holdFrames()
		for _, r := range runners {
			r.readsDue = r.readsDue || secondHalf == 0
			r.start(&background, overslept, len(runners) == 1)
			all.commands, all.arrivals = all.commands+r.last.commands, all.arrivals+r.last.arrivals
			all.underWay, all.trip = max(all.underWay, r.last.underWay), max(all.trip, r.last.trip)
		}
		s.releaseFrames()
		var gap time.Duration
		gap, secondHalf = all.rest(secondHalf)
		overslept = 0
		if began := time.Now(); gap > 0 {
			rest.Reset(gap)
			<-rest.C
			overslept = time.Since(began) - gap
		}
	}
}

// rest is how long to wait for the next round. If that is for writes alone, secondHalf is the rest after it, and is passed to the next call.
func (o roundOutcome) rest(due time.Duration) (gap, secondHalf time.Duration) {
	if due > 0 {
		return due, 0
	}
	if gap = o.gap(); gap > sched.LongestGap {
		return gap / 2, gap / 2
	}
	return gap, 0
}

// gap is how long to gather commands after a round that included reads.
func (o roundOutcome) gap() (gap time.Duration) {
	// About what a command costs the gateway. So a large round is followed by a gap as long as itself, though few messages are under way.
	const perCommand = 2 * time.Microsecond
	if o.commands > 0 {
		gap = sched.Gap(o.underWay, time.Duration(o.commands)*perCommand)
	}
	if o.commands > lightCommands && o.arrivals == 0 { // or fewer connections a second would be let in
		gap = max(gap, sched.BusyGap(o.underWay))
	}
	if o.trip > 0 { // a longer gap would more than double the wait, and halve the rate of a pipeline that waits for its replies
		gap = min(gap, o.trip)
	}
	if o.arrivals > 0 {
		gap = max(gap, arrivalGap)
	}
	return gap
}

// start runs a round, or has it run in the background. It does nothing while the last one is still running.
func (r *roundRunner) start(background *sync.WaitGroup, late time.Duration, alone bool) {
	select {
	case outcome := <-r.finished:
		r.note(outcome)
		r.running = false
	default:
	}
	if r.running {
		return
	}
	sh, withReads := r.shard, r.readsDue
	if r.readsDue = false; alone || !sh.busy.Load() {
		r.note(r.run(late, withReads))
		return
	}
	r.running = true
	sh.holdFrames()
	background.Go(func() {
		outcome := r.run(late, withReads)
		sh.releaseFrames()
		r.finished <- outcome
		sh.signalWork() // the signals that came meanwhile have started no round here
	})
}

func (r *roundRunner) note(o roundOutcome) {
	if o.whole {
		r.last = o
	}
}

// run is one round, which was due so long ago.
func (r *roundRunner) run(late time.Duration, withReads bool) (o roundOutcome) {
	sh, began := r.shard, time.Now()
	reading := sh.poller.Poll()
	late -= r.awaitReaders(reading)
	sh.lock()
	sh.woken.Store(false)
	sh.takeIn() // what was left since the mutex was taken has woken nobody
	if !withReads {
		sh.flushWrites()
		sh.Wake() // for the reads
		sh.unlock()
		return o
	}
	o.commands, o.whole = sh.flush(), true
	o.underWay, o.trip = sh.router.UnderWay(), max(sh.gates.writes.window.Quickest(), sh.gates.reads.window.Quickest())
	sh.unlock()
	took := time.Since(began)
	sh.busy.Store(o.commands > lightCommands || took > lightRound)
	o.arrivals = sh.arrivals.Renew(late+took) + sh.handshakes.Renew(late+took)
	return o
}

func (r *roundRunner) awaitReaders(finished <-chan struct{}) (waited time.Duration) {
	if finished == nil {
		return 0
	}
	began := time.Now()
	r.readerTimer.Reset(readerTimeout)
	select {
	case <-finished:
		r.readerTimer.Stop()
	case <-r.readerTimer.C:
	}
	return time.Since(began)
}

func (c *common) signalWork() {
	select {
	case c.work <- struct{}{}:
	default:
	}
}

// holdFrames keeps back what the shards send, and the confirmation of their reads, until releaseFrames.
func (c *common) holdFrames() {
	c.outgoing.hold()
	c.rounds.Hold()
}

func (c *common) releaseFrames() {
	c.outgoing.release()
	c.rounds.Release()
}

// outgoing is the shards' way to the network. While any round is running, it gathers their frames,
// so that no shard makes a system call under its mutex. Each round that ends sends all that is there.
type outgoing struct {
	mutex sync.Mutex
	batch *transport.Batch
	holds int
}

// Send implements upstream.Network.
func (o *outgoing) Send(to cluster.Process, lane transport.Lane, frame []byte) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	taken := o.batch.Send(to, lane, frame)
	if o.holds == 0 {
		o.batch.Flush()
	}
	return taken
}

func (o *outgoing) hold() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.holds++
}

func (o *outgoing) release() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.holds--
	o.batch.Flush()
}
