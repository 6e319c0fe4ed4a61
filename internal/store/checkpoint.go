package store

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/storage/backupfile"
	"holdout/internal/storage/datadir"
	"holdout/internal/store/damage"
	"holdout/internal/voting"
)

// Each store flushes at its own pace, so a crash leaves a site's stores at different positions, and
// only the log leads from those to one. In case the log's disk is lost too, a store keeps its recent
// past: checkpoints, which are hard links to what a flush left, and a redo log of what followed.
// A site's only store does so too, because its last flush may be 30 s old, and its redo log only 2 to 3 s.
//
// Invariant: a checkpoint goes only once the site's stores have said that their disks can all come
// to one index, and a later checkpoint gives as much there. So there always is such an index. No store
// waits for another, and none has to flush at a certain time.
//
// The exceptions bound the disk's use, and can make a recovery refuse but never err: maxCheckpoints,
// maxOldRedoBytes, and a disk whose room is needed, as reserve.go says.

const (
	checkpointPrefix = "checkpoint-"
	labelFile        = "label" // written last, and removed first

	// While a neighbour is down none can go. The older half then stays, for where that
	// neighbour stands, and the newer half moves on, for when it has caught up.
	maxCheckpoints = 8
	// The older half keeps so much of the redo log.
	maxOldRedoBytes, maxOldRedoFiles = 1 << 30, 256

	// A checkpoint is made after each flush if so much would be replayed, and otherwise after idleFlushes.
	checkpointAtBytes = 16 << 20
	idleFlushes       = 12
)

// Set is what a database keeps in order to go back.
type Set struct {
	files vfs.FS
	dir   string
	db    *DB // nil if only the files are at hand

	maintaining sync.Mutex // held while checkpoints are made, used or removed

	mu          sync.Mutex
	checkpoints []checkpoint // oldest first
	redoFiles   []*redoFile  // likewise; they do not overlap

	// opened is where the database was opened, for as long as the segments may go on past that. See cutTail.
	opened *AppliedState

	writer     redoWriter
	rotate     atomic.Bool // the open segment should end
	outOfSpace atomic.Bool // the room is needed
	distrusted atomic.Bool // a partition has been found wrong, and so the checkpoints may be
}

type checkpoint struct {
	at         AppliedState
	partitions cluster.PartitionSet // that are exact there
}

func (c checkpoint) name() string { return fmt.Sprintf("%s%020d", checkpointPrefix, c.at.Index) }

func (s *Set) path(names ...string) string {
	return s.files.PathJoin(append([]string{s.dir}, names...)...)
}

func (s *Set) makeDir() error {
	if err := s.files.MkdirAll(s.dir, 0o755); err != nil {
		return err
	}
	return datadir.SyncDirOn(s.files, s.files.PathDir(s.dir))
}

func (s *Set) isKept() bool {
	return !s.db.Partitions().rebuilding && !s.outOfSpace.Load()
}

// OpenDB opens the database that follows the log, with its checkpoints and its redo log.
func OpenDB(env Environment, start AppliedState, parts *PartitionState) (*DB, error) {
	return OpenWithRedoLog(env, start, parts, func(d *DB) redoLog { return loadSet(d) })
}

// Of returns the checkpoints and the redo log of a database that OpenDB has opened.
func Of(d *DB) *Set { return d.attachedRedoLog().(*Set) }

// loadSet takes up what is whole, and removes the rest. Nothing here
// is needed to serve, so no fault in it keeps the database from opening.
func loadSet(d *DB) *Set {
	s, flushed := setIn(d.Dir), d.applied()
	s.db, s.writer.written = d, flushed.Position
	for _, name := range s.scan(flushed) {
		s.remove(name)
	}
	// Release 1.0.0 leaves the past as it is, through any number of writes, repairs and forced recoveries.
	// Only a mark rules out that it ran last. The active format does not, since the store may have missed the raise.
	if _, leadsUp := s.stateOfFlush(flushed.Position); s.count() > 0 && flushed.Mark == 0 && !leadsUp {
		d.log.Info("dropping checkpoints that do not lead up to the data, as after a run of release 1.0.0")
		s.dropAll()
		_ = datadir.SyncDirOn(s.files, s.dir)
	}
	if len(s.checkpoints) == 0 && s.isKept() {
		s.makeCheckpoint()
	}
	return s
}

// setIn is for the files of a database that need not be open.
func setIn(s Dir) *Set {
	return &Set{files: s.files, dir: s.files.PathJoin(s.current(), CheckpointsDir)}
}

// distrust has all checkpoints dropped soon, because a partition has been found to be wrong, and they may be too.
func (s *Set) distrust() { s.distrusted.Store(true) }

// discardAll drops the checkpoints and the redo log now.
func (s *Set) discardAll() { s.maintain(s.dropAll) }

// IsOutOfSpace reports whether the checkpoints and the redo log have been given up until the disk has room.
func (s *Set) IsOutOfSpace() bool { return s.outOfSpace.Load() }

// scan takes up the checkpoints and segments of a database that has flushed up to a mark.
// It changes no file, and names those that are of no use.
func (set *Set) scan(flushed AppliedState) (useless []string) {
	names, _ := set.files.List(set.dir)
	slices.Sort(names)
	through := latest
	set.opened = &flushed
	for _, name := range slices.Backward(names) {
		if strings.HasPrefix(name, redoPrefix) {
			if s := set.readRedoFile(name, through); s != nil { // what a crash has taken back, the next has again
				set.redoFiles, through = slices.Insert(set.redoFiles, 0, s), s.after.Index
				continue
			}
		} else if c, ok := set.readLabel(name); ok && c.at.Index <= flushed.Index {
			set.checkpoints = slices.Insert(set.checkpoints, 0, c)
			continue
		}
		useless = append(useless, name)
	}
	return useless
}

// stateOfFlush finds a flush that was made beside this past: each ends where a run of the redo log does.
func (set *Set) stateOfFlush(flushed voting.Position) (state AppliedState, found bool) {
	for _, s := range set.redoFiles {
		if s.after.Index < flushed.Index && flushed.Index <= s.last.Index {
			if head := set.readRedoFile(redoFileName(s.after.Index), flushed.Index); head != nil {
				state = head.last
			}
			return state, state.Position == flushed
		}
	}
	for _, c := range set.checkpoints {
		if c.at.Position == flushed {
			return c.at, true
		}
	}
	return AppliedState{}, false
}

// cutTail gives up what the redo log had beyond the flush at which the database was opened. A recovery can go
// forward into that. But once the store has gone on, or is in another era, it may be of another history.
func (set *Set) cutTail() {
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
	set.opened = nil
}

func (s *Set) readLabel(name string) (checkpoint, bool) {
	label, _ := datadir.ReadFileOn(s.files, s.path(name, labelFile))
	in := codec.NewReader(checked(label))
	c := checkpoint{readAppliedState(in), cluster.ReadPartitionSet(in)}
	return c, in.Finish() == nil && c.name() == name
}

// remove leaves to the next start what it cannot remove.
func (s *Set) remove(name string) {
	if strings.HasPrefix(name, checkpointPrefix) && s.files.Remove(s.path(name, labelFile)) == nil {
		_ = datadir.SyncDirOn(s.files, s.path(name))
	}
	_ = s.files.RemoveAll(s.path(name))
}

// makeCheckpoint links what the last flush left, unless another flush comes in between.
func (s *Set) makeCheckpoint() {
	database := s.db
	d, err := database.readDurable()
	if err != nil || d.Partitions == nil || d.Partitions.rebuilding || database.freeSpace() < 4*leastFree {
		return
	}
	c := checkpoint{d.applied, d.Partitions.readable(d.applied.Index).Intersect(database.Partitions().heldIn(d.Partitions))}
	if all := s.list(); len(all) > 0 && all[len(all)-1].at.Index >= c.at.Index {
		return
	}
	var after durableState
	if err = s.makeDir(); err == nil {
		err = database.link(s.path(c.name()))
	}
	if err == nil {
		after, err = database.readDurable()
	}
	whole := err == nil && after.equal(d)
	if whole {
		dir := s.path(c.name())
		err = database.verifyLinked(dir, c.at, func(name string) bool { return s.newestHas(dir, name) })
	}
	if whole && err == nil {
		err = datadir.WriteFileOn(s.files, s.path(c.name(), labelFile), withChecksum(c.partitions.Append(c.at.append(nil))))
	}
	if err != nil {
		database.log.Warn("no checkpoint could be made; should the site crash and lose its log, its stores may be of no use", "why", err)
	}
	if err != nil || !whole {
		if s.remove(c.name()); damage.Is(err) {
			s.verifyUnlinkedFiles()
		}
		return
	}
	s.rotate.Store(true)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.checkpoints = append(s.checkpoints, c)
}

func (s *Set) list() []checkpoint {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.checkpoints)
}

// count is of the checkpoints and the segments.
func (s *Set) count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.checkpoints) + len(s.redoFiles)
}

// chain is the segments that lead on from a checkpoint without a gap.
func (set *Set) chain(c checkpoint) (chain []extent) {
	set.mu.Lock()
	defer set.mu.Unlock()
	at := c.at.Position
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
func (set *Set) rangesOf(c checkpoint) (reaches []Reach) {
	reach := Reach{From: c.at.Index, Through: c.at.moment(0), Partitions: c.partitions}
	for _, s := range set.chain(c) {
		if reach.Partitions.Without(s.followed).Len() > 0 {
			reaches = append(reaches, reach)
		}
		reach.Through, reach.Partitions = s.last.moment(0), reach.Partitions.Intersect(s.followed)
	}
	return append(reaches, reach)
}

// partitionsAt is what a checkpoint can give as of an index.
func (s *Set) partitionsAt(c checkpoint, at voting.Index) cluster.PartitionSet {
	for _, reach := range s.rangesOf(c) {
		if reach.Has(at) {
			return reach.Partitions
		}
	}
	return cluster.PartitionSet{}
}

func (s *Set) ranges() (all []Reach) {
	for _, c := range s.list() {
		all = append(all, s.rangesOf(c)...)
	}
	return all
}

// durableRanges is those that a crash would leave, by their indexes alone.
func (s *Set) durableRanges() []Reach {
	flushed, reaches := s.db.flushedIndex(), s.ranges()
	for i := range reaches {
		reaches[i].Through = backupfile.Moment{Index: min(flushed, reaches[i].Through.Index)}
	}
	return reaches
}

// maintain does nothing while the replica closes, or a recovery is using its past.
func (s *Set) maintain(do func()) {
	s.db.whileOpen(func() {
		if s.maintaining.TryLock() {
			defer s.maintaining.Unlock()
			do()
		}
	})
}

func (set *Set) checkpointIsDue(since time.Duration, cramped bool) bool {
	d := set.db
	all := set.list()
	if since < d.tuning.flushEvery || len(all) == 0 {
		return since >= d.tuning.flushEvery
	}
	newest, flushed := all[len(all)-1], d.flushedIndex()
	var redoBytes int64
	for _, s := range set.chain(newest) {
		redoBytes += s.bytes
	}
	outdated := set.partitionsAt(newest, flushed) != d.DurablePartitions().readable(flushed) || newest.partitions != d.served()
	return flushed > newest.at.Index && (outdated || cramped || redoBytes >= checkpointAtBytes || since >= idleFlushes*d.tuning.flushEvery)
}

// dropBefore drops each checkpoint that gives no more at the common index than a later one.
// While there are few, that one must also be early enough for the slowest neighbour.
func (s *Set) dropBefore(common, slowest voting.Index) {
	all := s.list()
	if slowest = min(common, slowest); len(all) >= maxCheckpoints/2 {
		slowest = common
	}
	s.drop(func(old checkpoint) bool {
		gives := s.partitionsAt(old, common)
		return slices.ContainsFunc(all, func(c checkpoint) bool {
			return old.at.Index < c.at.Index && c.at.Index <= slowest && gives.Without(s.partitionsAt(c, common)).Len() == 0
		})
	})
}

func (s *Set) drop(goes func(checkpoint) bool) {
	for _, c := range s.list() {
		if goes(c) {
			s.forget(c)
			s.remove(c.name())
		}
	}
}

func (s *Set) dropAll() {
	s.drop(func(checkpoint) bool { return true })
	s.bound(latest)
}

func (s *Set) forget(c checkpoint) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.checkpoints = slices.DeleteFunc(s.checkpoints, func(other checkpoint) bool { return other == c })
}

// bound keeps the checkpoints within their number, and removes the segments that none needs or may have.
func (set *Set) bound(flushed voting.Index) {
	if all := set.list(); len(all) > maxCheckpoints {
		set.drop(func(c checkpoint) bool { return c == all[maxCheckpoints/2] })
	}
	set.mu.Lock()
	oldest, recent := flushed, flushed
	if n := len(set.checkpoints); n > 0 {
		oldest, recent = set.checkpoints[0].at.Index, set.checkpoints[max(0, n-maxCheckpoints/2)].at.Index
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
