package store

import (
	"context"
	"fmt"
	"holdout/internal/logpos"
	"sync/atomic"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/expanded"
	"holdout/internal/keyhash"
	"holdout/internal/sched"
	"holdout/internal/store/checkpoint"
	"holdout/internal/store/db"
	"holdout/internal/store/repair"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/transfer"
	"holdout/internal/wire"
)

// maxQueuedApplies is several times the window of the log's feed, so that its repeats and keep-alives fit too.
const maxQueuedApplies = 32

// applier is the one goroutine that applies what the log sends, and decides for which
// partitions. Between entries it lets the repairer replace a database that the log cannot carry on from.
type applier struct {
	storeconf.Environment
	layout    *cluster.Live
	self      cluster.Process
	databases *repair.Databases
	peers     *transfer.Peers
	repairer  *repair.Repairer
	advanced  func() // is called after entries have been applied

	applies     chan *wire.Apply
	quarantines chan quarantine
	logHeardAt  atomic.Int64  // see noteLogHolds
	effects     atomic.Uint64 // applied since the process started

	dropAt   [cluster.Partitions]time.Duration // at the earliest, of those that the layout has taken away
	search   successorSearch
	unfolded [expanded.MostAhead + 1]unfoldedEntry // scratch, of takeAll
	refusing bool                                  // the last entries were refused, and that has been logged
}

func newApplier(env storeconf.Environment, layout *cluster.Live, self cluster.Process, d *repair.Databases, from *transfer.Peers, mender *repair.Repairer, advanced func()) *applier {
	return &applier{
		Environment: env, layout: layout, self: self, databases: d, peers: from, repairer: mender, advanced: advanced,
		applies: make(chan *wire.Apply, maxQueuedApplies), quarantines: make(chan quarantine),
		search: successorSearch{found: make(chan succession, 1)},
	}
}

// queueApply makes the log wait for a store that is merely busy. One that is
// looking for sources may not look at its queue for long, and the log sends again.
func (a *applier) queueApply(ctx context.Context, m *wire.Apply) {
	select {
	case a.applies <- m:
		return
	default:
	}
	ticker := time.NewTicker(storeconf.PollEvery)
	defer ticker.Stop()
	for {
		select {
		case a.applies <- m:
			return
		case <-ticker.C:
			if a.repairer.IsSurveying() {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

func (a *applier) run(ctx context.Context) {
	defer a.repairer.ShutDown()
	ticker := sched.NewTicker(storeconf.PollEvery)
	defer ticker.Stop()
	for {
		select {
		case m := <-a.applies:
			if a.follow(ctx, m) {
				a.advanced()
			}
			m.Release()
		case c := <-a.quarantines:
			if d := a.databases.Current(); d != nil {
				a.drop(d, db.Only(c.partition), c.why)
				checkpoint.Of(d).Distrust()
			}
			close(c.done)
		case found := <-a.search.found:
			a.handOn(found)
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if err := a.maintain(ctx); err != nil {
			a.Stop(err)
			return
		}
	}
}

// maintain keeps the database in step with the layout, and has it repaired if need be. An error is fatal.
func (a *applier) maintain(ctx context.Context) error {
	if d := a.databases.Current(); d != nil && d.Quarantined() == nil {
		a.obey(d)
		a.seekSuccessors(ctx, d)
		a.dropSuspectCheckpoints(d)
	}
	return a.repairer.Step(ctx)
}

// follow applies those of the entries that come next, and reports whether there
// were any. Earlier ones are repeats, or come from a log that was rolled back
// and is behind us. After a gap the log starts again from our next report.
func (a *applier) follow(ctx context.Context, m *wire.Apply) (advanced bool) {
	if err := checkApply(m, a.Secret); err != nil {
		a.refuse(err)
		return false
	}
	a.repairer.HearLog(m.Base, m.Prev)
	a.repairer.HearTrueBase(m.TrueBase)
	a.repairer.HearPassed(m.Passed, m.Prev)
	a.databases.HearOfRepair(m.Repaired)
	d := a.databases.Current()
	if d == nil || d.Quarantined() != nil {
		return false
	}
	d.AwaitFlushOf(max(m.Base, m.Unwanted))
	before := d.Applied().Index
	if m.Base > max(before, db.Genesis) {
		a.strand(repair.Stranded{At: before, Base: m.Base, OldImage: m.TrueBase != 0})
		return false
	}
	a.databases.Unobstruct()

	a.subscribe(d, m.Partitions)
	a.noteLogHolds(d, m.Prev.Index+logpos.Index(len(m.Entries)))
	goOn := a.agrees(d, m.Prev) && d.Partitions().Followed().Without(m.Partitions).Len() == 0
	if goOn && m.Prev.Index == db.Genesis {
		goOn = a.takeAll(ctx, d, []wire.Applied{{Position: m.Prev}}, m.Partitions)
	}
	if goOn {
		a.takeAll(ctx, d, m.Entries, m.Partitions)
	}
	checkpoint.Of(d).SetIndispensable(m.FewVoters)
	d.KeepReplayShort(m.FewVoters)
	if goOn {
		d.NoteCommon(m.Common)
	}
	return d.Applied().Index > before
}

func (a *applier) refuse(why error) {
	if !a.refusing {
		a.Log.Error("refusing entries from the site's log; this is a bug, so please report it", "why", why)
	}
	a.refusing = true
}

// placementSample is how many effects go by for each whose partition is checked, since that costs a hash.
const placementSample = 16

// checkApply asserts what a log promises of each message. The entries follow Prev and each other without a gap,
// their terms never fall, and their effects are those of the partitions that the message names.
//
// An effect of another partition shows that the log places keys differently, and so leaves out effects that the
// store needs. A store that went on would serve outdated records. One that refuses falls behind, and is not asked.
func checkApply(m *wire.Apply, secret keyhash.Secret) error {
	before := m.Prev
	for i := range m.Entries {
		e := &m.Entries[i]
		if e.Position.Index != before.Index+1 || e.Position.Term < before.Term {
			return fmt.Errorf("entry %v comes right after %v", e.Position, before)
		}
		before = e.Position
		for n := int(e.Position.Index % placementSample); len(e.Effects) > 0 && n < max(len(e.Effects), placementSample); n += placementSample {
			if p := cluster.PartitionOf(secret, e.Effects[n%len(e.Effects)].Key); !m.Partitions.Has(p) {
				return fmt.Errorf("entry %v has an effect of partition %d, in a message for partitions %v", e.Position, p, m.Partitions)
			}
		}
	}
	return nil
}

func (a *applier) strand(why error) {
	if a.databases.Obstruct(why) {
		a.Log.Warn("out of service until a peer supplies a copy", "why", why)
	}
}

// agrees checks that a released position can be of the same history as ours.
// It cannot if an operator has forced a recovery, and the log is the truth then.
// Within one era a log shows no store such a position.
func (a *applier) agrees(d *db.DB, theirs logpos.Position) bool {
	ours := d.Applied().Position
	if theirs.Index <= ours.Index && theirs.Term > ours.Term || theirs.Index >= ours.Index && theirs.Term < ours.Term ||
		theirs.Term == ours.Term && theirs.Mark != ours.Mark {
		d.Quarantine(fmt.Errorf("%w: the store is at %v, and the log has %v", repair.ErrDiverged, ours, theirs))
		return false
	}
	return true
}

// unfoldedEntry is an entry's records, or why it has none.
type unfoldedEntry struct {
	expanded.Records
	err error
}

// takeAll applies consecutive entries, except for repeats, and reports whether it has got to their end.
func (a *applier) takeAll(ctx context.Context, d *db.DB, entries []wire.Applied, cutFor cluster.PartitionSet) bool {
	for ; len(entries) > 0 && entries[0].Position.Index != d.Applied().Index+1; entries = entries[1:] {
		if !a.agrees(d, entries[0].Position) || entries[0].Position.Index > d.Applied().Index {
			return false
		}
	}
	bytes := 0
	for i := range entries {
		bytes += len(entries[i].Folded)
	}
	depth := expanded.WorthAhead(len(entries), bytes)
	ring := a.unfolded[:depth+1]
	defer func() {
		for i := range ring {
			ring[i].Forget()
		}
	}()
	unfold := func(i int) {
		u := &ring[i%len(ring)]
		u.Forget()
		u.err = u.Unfold(&entries[i], cutFor, a.Secret)
	}
	for i := range sched.Ahead(len(entries), depth, unfold) {
		if !a.agrees(d, entries[i].Position) || !a.take(ctx, d, &ring[i%len(ring)]) {
			return false
		}
	}
	return true
}

// take applies the entry that comes next, and reports whether it has.
func (a *applier) take(ctx context.Context, d *db.DB, e *unfoldedEntry) bool {
	if e.err != nil {
		a.refuse(e.err)
		return false
	}
	if d.ApplyRecords(ctx, &e.Records) != nil {
		return false
	}
	a.refusing = false
	a.effects.Add(uint64(len(e.Effects) + len(e.Listings)))
	return true
}

// noteLogHolds notes that the own log has shown that it holds all that the store has applied.
func (a *applier) noteLogHolds(d *db.DB, held logpos.Index) {
	if held >= d.Applied().Index {
		a.logHeardAt.Store(int64(a.Clock.Monotonic()))
		d.ResumeWriting()
	}
}

// logSilence is for how long the own log has not shown that.
func (a *applier) logSilence() time.Duration {
	return a.Clock.Monotonic() - time.Duration(a.logHeardAt.Load())
}
