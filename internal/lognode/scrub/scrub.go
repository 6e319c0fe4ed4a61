// Package scrub compares the copies of each partition, and has a wrong one replaced.
//
// Checksums catch a disk that changes bytes. They do not catch a bug or bad memory
// that writes the wrong bytes with the right checksum. But a store's content is a
// function of its position, so all copies must have one digest there. The leader
// asks each for it, a few partitions at a time.
//
// Invariant: a copy is discarded only if, in two comparisons in a row, more than half
// of the copies in service agreed with each other against it, and those were at two
// sites or more. Two copies at one site may have been made from each other. And a
// copy that may have been made after the difference arose has no say: see lineage.
// Without such a majority the partition is refused, until an operator chooses a copy.
// Either decision is a ruling in the layout, which later comparisons go by: see ruling.go.
// A decision also suspects each copy that it has not heard, which may be a twin of the loser.
// A store stays suspect until its copy agrees, it says that it has none, or it has left the layout for good.
package scrub

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/api/scrubapi"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/wire"
)

// A pace says how a pass is divided into steps. Each has the stores hold a view open, and is lost if the leader changes.
type pace struct {
	rest     int // a store rests so many times as long as it works. One that is not to rest works on several cores
	perStore int // partitions in the first step: one for each of those cores
	inAll    int // partitions in any step, at most
}

var background, ordered = pace{rest: 49, perStore: 1, inAll: 16}, pace{rest: 0, perStore: 4, inAll: 64}

const (
	// A store gives 5% of its time, and not 2%, to a second look and to a pass that has taken longer than hurryAfter.
	hurriedRest = 19
	hurryAfter  = 6 * time.Hour
	// After overdueAfter it gives 20%. The first pass over 3 billion payments would otherwise take nearly a day, and longer on a slow disk.
	overdueRest  = 4
	overdueAfter = 12 * time.Hour

	// A step that takes less than quickStep is followed by a larger one, which saves round trips.
	quickStep = 5 * time.Second
	// firstPassAfter leaves a new leader time to recover from whatever made it one.
	firstPassAfter = time.Minute

	// What is found is looked at again, less and less often, until it has gone.
	firstRecheck = 500 * time.Millisecond
	lastRecheck  = time.Minute
)

// World is all that a Scrubber acts on.
type World interface {
	// Released is a position that the stores have reached a moment ago, or soon will.
	Released() logpos.Index
	// Copies describes every store of the layout.
	Copies() map[cluster.Process]Copy
	// Send may lose the message.
	Send(to cluster.Process, m wire.Message)
	// Rulings gives those that the layout has.
	Rulings() map[cluster.Partition]cluster.Ruling
	// Record returns once the layout has all of the revisions. After an error it may have all or none.
	Record(ctx context.Context, revisions []cluster.Revision) error
}

// Copy is what one store has.
type Copy struct {
	Placed     cluster.PartitionSet // by the layout
	Serves     cluster.PartitionSet // empty if it is out of touch
	Lacks      cluster.PartitionSet // it has said that it keeps nothing of these; a suspect, not even in a previous database
	Rebuilding bool
}

// Scrubber is safe for concurrent use.
type Scrubber struct {
	world   World
	logger  *slog.Logger
	every   time.Duration
	orders  chan struct{}
	answers chan answer
	lineage lineage

	mu        sync.Mutex
	status    scrubapi.Status
	open      map[cluster.Partition]scrubapi.Finding
	progress  progress
	onOrder   bool               // a pass has been asked for, and has not begun
	interrupt context.CancelFunc // nil unless this log is working on a pass
}

// New makes a scrubber that rests for every between passes. If that is zero, it works only when ordered.
func New(world World, every time.Duration, logger *slog.Logger) *Scrubber {
	return &Scrubber{
		world: world, logger: logger, every: every,
		orders: make(chan struct{}, 1), answers: make(chan answer, maxQueuedAnswers),
		lineage: newLineage(), open: map[cluster.Partition]scrubapi.Finding{},
	}
}

// Order asks for a pass that begins from now on, and returns the number that it will have.
func (s *Scrubber) Order() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.onOrder = true; s.interrupt != nil && !s.progress.ordered {
		s.interrupt()
	}
	select {
	case s.orders <- struct{}{}:
	default:
	}
	return s.status.Begun + 1
}

// Run works until ctx ends, which it should when the leadership does.
func (s *Scrubber) Run(ctx context.Context) {
	defer s.dropOrder()
	var following sync.WaitGroup
	defer following.Wait()
	var rebuilt atomic.Bool
	following.Go(func() { // apart from the comparisons, of which one can take hours
		for rebuilding := (rebuilds{}); clock.Sleep(ctx, firstRecheck); {
			if s.followService(ctx); rebuilding.haveEnded(s.world.Copies()) {
				rebuilt.Store(true)
			}
		}
	})
	due, ticker := s.after(min(s.every, firstPassAfter)), time.NewTicker(firstRecheck)
	defer ticker.Stop()
	// A pass that is taken up leaves the first one due, since the lineage learns only from this log's comparisons.
	if s.unfinished() && s.pass(ctx) {
		due = s.after(s.every)
	}
	var again rechecks
	for ctx.Err() == nil {
		select {
		case <-due:
		case <-s.orders:
		case <-ticker.C:
			if s.recheck(ctx, &again); rebuilt.Swap(false) && s.every > firstPassAfter {
				due = s.after(firstPassAfter)
			}
			continue
		case <-ctx.Done():
			return
		}
		s.pass(ctx)
		due, again = s.after(s.every), rechecks{}
	}
}

// rebuilds has the stores that were rebuilding when they last reported. A pass follows soon after one has ended,
// since a store that has caught up by difference has kept ids and postings that nobody compared while it was away.
type rebuilds map[cluster.Process]bool

func (r rebuilds) haveEnded(copies map[cluster.Process]Copy) (some bool) {
	for store, has := range copies {
		if has.Rebuilding {
			r[store] = true
		} else if r[store] && has.Serves.Len() > 0 {
			delete(r, store)
			some = true
		}
	}
	return some
}

// rechecks paces the looks at the open findings.
type rechecks struct {
	seen          map[replica]scrubapi.State // the copies in service at the last look
	pause, waited time.Duration
}

// recheck is called every firstRecheck. It looks at once if a copy has come or gone, or an operator has decided.
func (s *Scrubber) recheck(ctx context.Context, r *rechecks) {
	partitions, inService := s.unsettled()
	if !maps.Equal(inService, r.seen) {
		*r = rechecks{seen: inService}
	}
	if r.waited += firstRecheck; r.waited >= r.pause && partitions.Len() > 0 {
		s.examine(ctx, partitions, hurriedRest)
		r.waited, r.pause = 0, min(max(2*r.pause, firstRecheck), lastRecheck)
	}
}

func (s *Scrubber) after(d time.Duration) <-chan time.Time {
	if s.every == 0 {
		return nil
	}
	return time.After(d)
}

// pass begins one, or takes up the one that is unfinished. It reports whether it has begun one.
func (s *Scrubber) pass(ctx context.Context) (anew bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	from, anew := s.begin(cancel)
	defer s.end()
	pace := background
	if from.ordered {
		pace = ordered
	}
	for left := cluster.AllPartitions().Without(from.compared); left.Len() > 0 && ctx.Err() == nil; {
		if age := time.Since(s.Status().Current.Began); age > overdueAfter {
			pace.rest = min(pace.rest, overdueRest)
		} else if age > hurryAfter {
			pace.rest = min(pace.rest, hurriedRest)
		}
		step, began := nextStep(left, s.world.Copies(), pace.perStore, pace.inAll), time.Now()
		if found := s.examine(ctx, step, pace.rest); found != nil {
			s.count(found)
			if len(found.failures) == 0 && len(found.sums) > 0 && time.Since(began) < quickStep {
				pace.perStore = min(4*pace.perStore, pace.inAll)
			}
		}
		left = left.Without(step)
	}
	return anew
}

// examine compares partitions, looks again at those that differ, and acts on that.
// The second look reads everything, so no copy is condemned for a sum that its store has only saved.
// It returns nil if ctx ended before it could act. What it has acted on must be counted, since no later look would find that again.
func (s *Scrubber) examine(ctx context.Context, partitions cluster.PartitionSet, rest int) *comparison {
	first := s.compare(ctx, partitions, rest, true)
	second := s.compare(ctx, first.differing(), min(rest, hurriedRest), false)
	if ctx.Err() != nil {
		return nil
	}
	lost, verdicts, rulings := map[cluster.Process][]wire.Loss{}, map[cluster.Partition]verdict{}, s.world.Rulings()
	var revisions []cluster.Revision
	for p := range partitions.All() {
		verdict := first.judge(p, s.lineage, rulings[p])
		if second.partitions.Has(p) {
			verdict = second.judge(p, s.lineage, rulings[p]).confirming(verdict)
		}
		for _, store := range verdict.outvoted {
			lost[store] = append(lost[store], wire.Loss{Partition: p, Majority: verdict.camps[0].stores})
		}
		if next := verdict.ruling(rulings[p]); !next.Equal(rulings[p]) {
			revisions = append(revisions, cluster.Revision{Partition: p, From: rulings[p], To: next})
		}
		verdicts[p] = verdict
		s.lineage.learn(p, verdict)
	}
	recorded := s.record(ctx, revisions)
	if !recorded {
		clear(lost) // an operator may have decided otherwise meanwhile
	}
	for p := range partitions.All() {
		s.note(p, verdicts[p], verdicts[p].ruling(rulings[p]))
	}
	for store, losses := range lost {
		s.world.Send(store, &wire.Outvoted{ID: second.id, Losses: losses}) // if it is lost, the next look finds the same
	}
	if !recorded && ctx.Err() != nil {
		return nil
	}
	return first
}
