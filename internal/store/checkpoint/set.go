package checkpoint

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/logpos"
	"holdout/internal/storage/backupfile"
	"holdout/internal/storage/datadir"
	"holdout/internal/store/damage"
	"holdout/internal/store/db"
	"holdout/internal/store/mvcc"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/storedir"
)

// Each store flushes at its own pace, so a crash leaves a site's stores at different positions, and only the log can
// bring them to the same one. In case the log's disk is lost too, a store keeps checkpoints and a redo log. A site's
// only store does so as well, because its last flush may be 30 s old, and its redo log only a second or two.
//
// Invariant: a checkpoint is dropped only after the site's stores have reported that they can all recover to one
// index, and a later checkpoint gives the same partitions at that index. So such an index always exists, and no
// store waits for another.
//
// Three exceptions bound the use of the disk: MaxCheckpoints, maxOldRedoBytes, and a disk whose space is needed (see
// reserve.go). They can make a recovery refuse, but they cannot make it wrong.

const (
	CheckpointPrefix = "checkpoint-"
	LabelFile        = "label" // written last, and removed first

	// While a neighbour is down none can go. The older half then stays, for where that
	// neighbour stands, and the newer half moves on, for when it has caught up.
	MaxCheckpoints = 8
	// The older half keeps so much of the redo log.
	maxOldRedoBytes, maxOldRedoFiles = 1 << 30, 256

	// A checkpoint is made after each flush if so much would be replayed, and otherwise after IdleFlushes.
	checkpointAtBytes = 16 << 20
	IdleFlushes       = 12

	leastFreeForCheckpoint = 4 * storedir.LeastFree
)

// A Set is the checkpoints and the redo log of one database.
type Set struct {
	files vfs.FS
	dir   string
	db    *db.DB // nil if only the files are at hand

	maintaining sync.Mutex // held while checkpoints are made, used or removed

	mu          sync.Mutex
	checkpoints []Checkpoint // oldest first
	redoFiles   []*redoFile  // likewise; they do not overlap

	// opened is where the database was opened, for as long as the redo files may go on past that. See CutTail.
	// It moves on while the log sends the same entries again.
	opened *db.AppliedState
	tail   []logpos.Position // see tailEnds
	// gapThrough ends the last gap in the redo log. What follows is of no use until there is a checkpoint from there on.
	gapThrough logpos.Index

	writer        redoWriter
	rotate        atomic.Bool // the open redo file should end
	outOfSpace    atomic.Bool // the room is needed
	indispensable atomic.Bool // see SetIndispensable
	dirSynced     atomic.Bool // the directory's own name is durable
	distrusted    atomic.Bool // a partition has been found wrong, and so the checkpoints may be
}

// Checkpoint describes a directory of hard links to what one flush left.
type Checkpoint struct {
	At         db.AppliedState
	Partitions cluster.PartitionSet // that are exact there
}

// Name is that of the checkpoint's directory.
func (c Checkpoint) Name() string { return fmt.Sprintf("%s%020d", CheckpointPrefix, c.At.Index) }

// Path joins names to the set's directory.
func (s *Set) Path(names ...string) string {
	return s.files.PathJoin(append([]string{s.dir}, names...)...)
}

func (s *Set) makeDir() error {
	if _, err := s.files.Stat(s.dir); err == nil && s.dirSynced.Load() {
		return nil
	}
	err := s.files.MkdirAll(s.dir, 0o755)
	if err == nil {
		err = datadir.SyncDirOn(s.files, s.files.PathDir(s.dir))
	}
	s.dirSynced.Store(err == nil)
	return err
}

func (s *Set) isKept() bool {
	return !s.db.Partitions().Rebuilding && !s.outOfSpace.Load()
}

// OpenDB opens the database that follows the log, with its checkpoints and its redo log.
func OpenDB(env storeconf.Environment, start db.AppliedState, parts *db.PartitionState) (*db.DB, error) {
	return db.OpenWithRedoLog(env, start, parts, func(d *db.DB) db.RedoLog { return loadSet(d) })
}

// Of returns the checkpoints and the redo log of a database that OpenDB has opened.
func Of(d *db.DB) *Set { return d.AttachedRedoLog().(*Set) }

// loadSet takes up what is whole, and removes the rest. Nothing here
// is needed to serve, so no fault in it keeps the database from opening.
func loadSet(d *db.DB) *Set {
	s, flushed := setIn(d.Dir), d.Applied()
	s.db, s.writer.written = d, flushed.Position
	for _, name := range s.scan(flushed) {
		s.remove(name)
	}
	// Release 1.0.0 leaves the checkpoints as they are, through any number of writes, repairs and forced recoveries. Only
	// a term with a mark proves that it was not the last to run. The active format does not, because the store may have
	// been down when the format was raised.
	if _, leadsUp := s.stateOfFlush(flushed.Position); s.Count() > 0 && flushed.Mark == 0 && !leadsUp {
		d.Log.Info("dropping checkpoints that do not lead up to the data, as after a run of release 1.0.0")
		s.dropAll()
		_ = datadir.SyncDirOn(s.files, s.dir)
	}
	if len(s.checkpoints) == 0 && s.isKept() {
		s.makeCheckpoint()
	} else if !s.LeadsTo(storeapi.Share{At: flushed.Index}) {
		s.noteGapThrough(flushed.Index) // release 1.2.0 leaves such gaps
	}
	s.tail = s.tailEnds()
	d.EndSegmentsAt(s.tail)
	return s
}

// setIn is for the files of a database that need not be open.
func setIn(s storedir.Dir) *Set {
	return &Set{files: s.Files, dir: s.Files.PathJoin(s.Current(), storedir.CheckpointsDir)}
}

// Distrust has all checkpoints dropped soon, because a partition has been found to be wrong, and they may be too.
func (s *Set) Distrust() { s.distrusted.Store(true) }

// DiscardAll drops the checkpoints and the redo log now.
func (s *Set) DiscardAll() { s.maintain(s.dropAll) }

// IsOutOfSpace reports whether the checkpoints and the redo log have been given up until the disk has room.
func (s *Set) IsOutOfSpace() bool { return s.outOfSpace.Load() }

// scan loads the checkpoints and redo files of a database that has flushed up to a given state. It changes no file,
// and returns the names of those that are of no use.
func (set *Set) scan(flushed db.AppliedState) (useless []string) {
	names, _ := set.files.List(set.dir)
	slices.Sort(names)
	through := db.Latest
	set.opened = &flushed
	for _, name := range slices.Backward(names) {
		if strings.HasPrefix(name, RedoPrefix) {
			if s := set.readRedoFile(name, through); s != nil { // what a crash has taken back, the next has again
				set.redoFiles, through = slices.Insert(set.redoFiles, 0, s), s.after.Index
				continue
			}
		} else if c, ok := set.readLabel(name); ok && c.At.Index <= flushed.Index {
			set.checkpoints = slices.Insert(set.checkpoints, 0, c)
			continue
		}
		useless = append(useless, name)
	}
	return useless
}

// stateOfFlush finds the applied state of a flush that was made while this set was kept. Each such flush ends where a
// run of the redo log does.
func (set *Set) stateOfFlush(flushed logpos.Position) (state db.AppliedState, found bool) {
	for _, s := range set.redoFiles {
		if s.after.Index < flushed.Index && flushed.Index <= s.last.Index {
			if head := set.readRedoFile(redoFileName(s.after.Index), flushed.Index); head != nil {
				state = head.last
			}
			return state, state.Position == flushed
		}
	}
	for _, c := range set.checkpoints {
		if c.At.Position == flushed {
			return c.At, true
		}
	}
	return db.AppliedState{}, false
}

// CutTail gives up what the redo log had beyond the flush at which the database was opened. A recovery can go
// forward into that. But once the store has gone on, or is in another era, it may be of another history.
func (set *Set) CutTail() {
	set.mu.Lock()
	defer set.mu.Unlock()
	if set.opened == nil {
		return
	}
	set.redoFiles = slices.DeleteFunc(set.redoFiles, func(s *redoFile) bool {
		if s.after.Index >= set.opened.Index {
			set.remove(redoFileName(s.after.Index))
			return true
		}
		if s.last.Index > set.opened.Index {
			s.last = *set.opened
		}
		return false
	})
	set.opened, set.tail = nil, nil
	set.db.EndSegmentsAt(nil)
}

func (s *Set) readLabel(name string) (Checkpoint, bool) {
	label, _ := datadir.ReadFileOn(s.files, s.Path(name, LabelFile))
	in := codec.NewReader(checked(label))
	c := Checkpoint{mvcc.ReadAppliedState(in), cluster.ReadPartitionSet(in)}
	return c, in.Finish() == nil && c.Name() == name
}

// remove leaves to the next start what it cannot remove.
func (s *Set) remove(name string) {
	if strings.HasPrefix(name, CheckpointPrefix) && s.files.Remove(s.Path(name, LabelFile)) == nil {
		_ = datadir.SyncDirOn(s.files, s.Path(name))
	}
	_ = s.files.RemoveAll(s.Path(name))
}

// makeCheckpoint links what the last flush left, unless another flush comes in between.
func (s *Set) makeCheckpoint() {
	d := s.db
	state, err := d.ReadDurable()
	if err != nil || state.Partitions == nil || state.Partitions.Rebuilding || d.FreeSpace() < leastFreeForCheckpoint {
		return
	}
	c := Checkpoint{state.Applied, state.Partitions.Readable(state.Applied.Index).Intersect(d.Partitions().HeldIn(state.Partitions))}
	if all := s.List(); len(all) > 0 && all[len(all)-1].At.Index >= c.At.Index {
		return
	}
	var after db.DurableState
	if err = s.makeDir(); err == nil {
		err = d.Link(s.Path(c.Name()))
	}
	if err == nil {
		after, err = d.ReadDurable()
	}
	whole := err == nil && after.Equal(state)
	if whole {
		dir := s.Path(c.Name())
		err = d.VerifyLinked(dir, c.At, func(name string) bool { return s.newestHas(dir, name) })
	}
	if whole && err == nil {
		err = datadir.WriteFileOn(s.files, s.Path(c.Name(), LabelFile), withChecksum(c.Partitions.Append(c.At.Append(nil))))
	}
	if err != nil {
		d.Log.Warn("no checkpoint could be made; should the site crash and lose its log, its stores may be of no use", "why", err)
	}
	if err != nil || !whole {
		if s.remove(c.Name()); damage.Is(err) {
			s.verifyUnlinkedFiles()
		}
		return
	}
	s.rotate.Store(true)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.checkpoints = append(s.checkpoints, c)
}

// List returns the checkpoints, oldest first.
func (s *Set) List() []Checkpoint {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.checkpoints)
}

// Count is the number of checkpoints and redo files together.
func (s *Set) Count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.checkpoints) + len(s.redoFiles)
}

// chain is the redo files that lead on from a checkpoint without a gap.
func (set *Set) chain(c Checkpoint) (chain []extent) {
	set.mu.Lock()
	defer set.mu.Unlock()
	at := c.At.Position
	for _, s := range set.redoFiles {
		if s.last.Index <= at.Index {
			continue
		}
		if s.after != at && (len(chain) > 0 || s.after.Index >= at.Index) {
			break
		}
		chain, at = append(chain, s.extent), s.last.Position
	}
	return chain
}

// rangesOf says where a checkpoint leads. Partitions that were dropped on the way do not get as far.
func (set *Set) rangesOf(c Checkpoint) (reaches []storeapi.RecoverableRange) {
	reach := storeapi.RecoverableRange{From: c.At.Index, Through: c.At.Moment(0), Partitions: c.Partitions}
	for _, s := range set.chain(c) {
		if reach.Partitions.Without(s.followed).Len() > 0 {
			reaches = append(reaches, reach)
		}
		reach.Through, reach.Partitions = s.last.Moment(0), reach.Partitions.Intersect(s.followed)
	}
	return append(reaches, reach)
}

// partitionsAt is what a checkpoint can give as of an index.
func (s *Set) partitionsAt(c Checkpoint, at logpos.Index) cluster.PartitionSet {
	for _, reach := range s.rangesOf(c) {
		if reach.Has(at) {
			return reach.Partitions
		}
	}
	return cluster.PartitionSet{}
}

// Ranges says as of which indexes a database can be built from the set, and with which partitions.
func (s *Set) Ranges() (all []storeapi.RecoverableRange) {
	for _, c := range s.List() {
		all = append(all, s.rangesOf(c)...)
	}
	return all
}

// Logged is how far a forced recovery could bring the store, if it crashed now.
func (s *Set) Logged() db.AppliedState {
	logged := s.db.Flushed()
	if all := s.List(); len(all) > 0 {
		if chain := s.chain(all[len(all)-1]); len(chain) > 0 && chain[len(chain)-1].last.Index > logged.Index {
			return chain[len(chain)-1].last
		}
	}
	return logged
}

// Mendable is those of some flushed partitions that the store could reconstruct if it lost a file. If no checkpoint
// can be made that would add to them, it is all of them, since there is nothing to wait for.
func (s *Set) Mendable(flushed cluster.PartitionSet) cluster.PartitionSet {
	all, at := s.List(), s.db.FlushedIndex()
	switch {
	case !s.isKept() || s.db.FreeSpace() < leastFreeForCheckpoint || len(all) > 0 && all[len(all)-1].At.Index >= at:
		return flushed
	case len(all) == 0:
		return cluster.PartitionSet{}
	}
	return flushed.Intersect(s.partitionsAt(all[len(all)-1], at))
}

func (s *Set) noteGapThrough(index logpos.Index) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gapThrough = max(s.gapThrough, index)
}

// openGap is the index from which a checkpoint is needed, because the redo log does not lead on from any. It is zero if none is.
func (s *Set) openGap() logpos.Index {
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := len(s.checkpoints); n > 0 && s.checkpoints[n-1].At.Index >= s.gapThrough {
		return 0
	}
	return s.gapThrough
}

// DurableRanges is those that a crash would leave, by their indexes alone.
func (s *Set) DurableRanges() []storeapi.RecoverableRange {
	flushed, reaches := s.db.FlushedIndex(), s.Ranges()
	for i := range reaches {
		reaches[i].Through = backupfile.Moment{Index: min(flushed, reaches[i].Through.Index)}
	}
	return reaches
}

// maintain calls do, unless the database is closing or a recovery is using the set.
func (s *Set) maintain(do func()) {
	s.db.WhileOpen(func() {
		if s.maintaining.TryLock() {
			defer s.maintaining.Unlock()
			do()
		}
	})
}

func (set *Set) checkpointIsDue(since time.Duration, shortOfSpace bool) bool {
	d := set.db
	all := set.List()
	var newest Checkpoint
	if len(all) > 0 {
		newest = all[len(all)-1]
	}
	flushed := d.FlushedIndex()
	switch gap := set.openGap(); {
	case gap != 0 && flushed >= gap:
		return since >= d.Tuning.FlushEvery/5
	case since < d.Tuning.FlushEvery || len(all) == 0:
		return since >= d.Tuning.FlushEvery
	}
	var redoBytes int64
	for _, s := range set.chain(newest) {
		redoBytes += s.bytes
	}
	outdated := set.partitionsAt(newest, flushed) != d.DurablePartitions().Readable(flushed) || newest.Partitions != d.Served()
	return flushed > newest.At.Index && (outdated || shortOfSpace || redoBytes >= checkpointAtBytes || since >= IdleFlushes*d.Tuning.FlushEvery)
}

// dropBefore drops each checkpoint that gives no more at the common index than a later one.
// While there are few, that one must also be early enough for the slowest neighbour.
func (s *Set) dropBefore(common, slowest logpos.Index) {
	all := s.List()
	if slowest = min(common, slowest); len(all) >= MaxCheckpoints/2 {
		slowest = common
	}
	s.drop(func(old Checkpoint) bool {
		gives := s.partitionsAt(old, common)
		return slices.ContainsFunc(all, func(c Checkpoint) bool {
			return old.At.Index < c.At.Index && c.At.Index <= slowest && gives.Without(s.partitionsAt(c, common)).Len() == 0
		})
	})
}

func (s *Set) drop(goes func(Checkpoint) bool) {
	for _, c := range s.List() {
		if goes(c) {
			s.forget(c)
			s.remove(c.Name())
		}
	}
}

func (s *Set) dropAll() {
	s.drop(func(Checkpoint) bool { return true })
	s.bound(db.Latest)
	s.noteGapThrough(s.db.KeepableFrom().Index)
}

func (s *Set) forget(c Checkpoint) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.checkpoints = slices.DeleteFunc(s.checkpoints, func(other Checkpoint) bool { return other == c })
}

// bound keeps the checkpoints within their number, and removes the redo files that none needs or may have.
func (set *Set) bound(flushed logpos.Index) {
	if all := set.List(); len(all) > MaxCheckpoints {
		set.drop(func(c Checkpoint) bool { return c == all[MaxCheckpoints/2] })
	}
	set.mu.Lock()
	oldest, recent := flushed, flushed
	if n := len(set.checkpoints); n > 0 {
		oldest, recent = set.checkpoints[0].At.Index, set.checkpoints[max(0, n-MaxCheckpoints/2)].At.Index
	}
	var gone []string
	var oldBytes, old int64
	set.redoFiles = slices.DeleteFunc(set.redoFiles, func(s *redoFile) bool {
		if s.open || s.last.Index > recent {
			return false
		}
		if s.last.Index > oldest && oldBytes < maxOldRedoBytes && old < maxOldRedoFiles {
			oldBytes, old = oldBytes+s.bytes, old+1
			return false
		}
		gone = append(gone, redoFileName(s.after.Index))
		return true
	})
	set.mu.Unlock()
	for _, name := range gone {
		set.remove(name)
	}
}
