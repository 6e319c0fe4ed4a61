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
	maxOldRedoBytes, maxOldSegments = 1 << 30, 256

	// A checkpoint is made after each flush if so much would be replayed, and otherwise after idleFlushes.
	checkpointAtBytes = 16 << 20
	idleFlushes       = 12
)

// past is what a database keeps in order to go back.
type past struct {
	files vfs.FS
	dir   string
	of    *replica // nil if only the files are at hand

	tending sync.Mutex // held while checkpoints are made, used or removed

	mu          sync.Mutex
	checkpoints []checkpoint // oldest first
	segments    []*segment   // likewise; they do not overlap

	// opened is where the database was opened, for as long as the segments may go on past that. See cutTail.
	opened *mark

	writer  redoWriter
	rotate  atomic.Bool // the open segment should end
	starved atomic.Bool // the room is needed
	spoilt  atomic.Bool // a partition has been found wrong, and so the checkpoints may be
}

type checkpoint struct {
	at         mark
	partitions cluster.PartitionSet // that are exact there
}

func (c checkpoint) name() string { return fmt.Sprintf("%s%020d", checkpointPrefix, c.at.Index) }

func (p *past) path(names ...string) string {
	return p.files.PathJoin(append([]string{p.dir}, names...)...)
}

func (p *past) makeDir() error {
	if err := p.files.MkdirAll(p.dir, 0o755); err != nil {
		return err
	}
	return datadir.SyncDirOn(p.files, p.files.PathDir(p.dir))
}

func (p *past) keepsPast() bool {
	return !p.of.holdings().rebuilding && !p.starved.Load()
}

// openWithPast opens the database that follows the log, with its checkpoints and its redo log.
func openWithPast(env environment, start mark, h *holdings) (*replica, error) {
	return openWithRedoLog(env, start, h, func(r *replica) redoLog { return loadPast(r) })
}

// pastOf returns the checkpoints and the redo log of a database that openWithPast has opened.
func pastOf(r *replica) *past { return r.attachedRedoLog().(*past) }

// loadPast takes up what is whole, and removes the rest. Nothing here
// is needed to serve, so no fault in it keeps the database from opening.
func loadPast(r *replica) *past {
	p, flushed := pastIn(r.shelf), r.applied()
	p.of, p.writer.written = r, flushed.Position
	for _, name := range p.scan(flushed) {
		p.remove(name)
	}
	// Release 1.0.0 leaves the past as it is, through any number of writes, repairs and forced recoveries.
	// Only a mark rules out that it ran last. The active format does not, since the store may have missed the raise.
	if _, leadsUp := p.markOfFlush(flushed.Position); p.count() > 0 && flushed.Mark == 0 && !leadsUp {
		r.log.Info("dropping checkpoints that do not lead up to the data, as after a run of release 1.0.0")
		p.dropAll()
		_ = datadir.SyncDirOn(p.files, p.dir)
	}
	if len(p.checkpoints) == 0 && p.keepsPast() {
		p.makeCheckpoint()
	}
	return p
}

// pastIn is for the files of a database that need not be open.
func pastIn(s shelf) *past { return &past{files: s.files, dir: s.files.PathJoin(s.current(), pastDir)} }

// distrust has all checkpoints dropped soon, because a partition has been found to be wrong, and they may be too.
func (p *past) distrust() { p.spoilt.Store(true) }

// discardAll drops the checkpoints and the redo log now.
func (p *past) discardAll() { p.tend(p.dropAll) }

// isStarved reports whether the checkpoints and the redo log have been given up until the disk has room.
func (p *past) isStarved() bool { return p.starved.Load() }

// scan takes up the checkpoints and segments of a database that has flushed up to a mark.
// It changes no file, and names those that are of no use.
func (p *past) scan(flushed mark) (useless []string) {
	names, _ := p.files.List(p.dir)
	slices.Sort(names)
	through := latest
	p.opened = &flushed
	for _, name := range slices.Backward(names) {
		if strings.HasPrefix(name, segmentPrefix) {
			if s := p.readSegment(name, through); s != nil { // what a crash has taken back, the next has again
				p.segments, through = slices.Insert(p.segments, 0, s), s.after.Index
				continue
			}
		} else if c, ok := p.readLabel(name); ok && c.at.Index <= flushed.Index {
			p.checkpoints = slices.Insert(p.checkpoints, 0, c)
			continue
		}
		useless = append(useless, name)
	}
	return useless
}

// markOfFlush finds a flush that was made beside this past: each ends where a run of the redo log does.
func (p *past) markOfFlush(flushed voting.Position) (m mark, found bool) {
	for _, s := range p.segments {
		if s.after.Index < flushed.Index && flushed.Index <= s.last.Index {
			if head := p.readSegment(segmentName(s.after.Index), flushed.Index); head != nil {
				m = head.last
			}
			return m, m.Position == flushed
		}
	}
	for _, c := range p.checkpoints {
		if c.at.Position == flushed {
			return c.at, true
		}
	}
	return mark{}, false
}

// cutTail gives up what the redo log had beyond the flush at which the database was opened. A recovery can go
// forward into that. But once the store has gone on, or is in another era, it may be of another history.
func (p *past) cutTail() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.opened == nil {
		return
	}
	p.segments = slices.DeleteFunc(p.segments, func(s *segment) bool {
		if s.after.Index >= p.opened.Index {
			p.remove(segmentName(s.after.Index))
			return true
		}
		if s.last.Index > p.opened.Index {
			s.last = *p.opened
		}
		return false
	})
	p.opened = nil
}

func (p *past) readLabel(name string) (checkpoint, bool) {
	label, _ := datadir.ReadFileOn(p.files, p.path(name, labelFile))
	in := codec.NewReader(checked(label))
	c := checkpoint{readMark(in), cluster.ReadPartitionSet(in)}
	return c, in.Finish() == nil && c.name() == name
}

// remove leaves to the next start what it cannot remove.
func (p *past) remove(name string) {
	if strings.HasPrefix(name, checkpointPrefix) && p.files.Remove(p.path(name, labelFile)) == nil {
		_ = datadir.SyncDirOn(p.files, p.path(name))
	}
	_ = p.files.RemoveAll(p.path(name))
}

// makeCheckpoint links what the last flush left, unless another flush comes in between.
func (p *past) makeCheckpoint() {
	r := p.of
	d, err := r.readDurable()
	if err != nil || d.holdings == nil || d.holdings.rebuilding || r.roomLeft() < 4*leastFree {
		return
	}
	c := checkpoint{d.mark, d.holdings.readable(d.mark.Index).Intersect(r.holdings().heldIn(d.holdings))}
	if all := p.list(); len(all) > 0 && all[len(all)-1].at.Index >= c.at.Index {
		return
	}
	var after durableState
	if err = p.makeDir(); err == nil {
		err = r.link(p.path(c.name()))
	}
	if err == nil {
		after, err = r.readDurable()
	}
	whole := err == nil && after.equal(d)
	if whole {
		dir := p.path(c.name())
		err = r.verifyLinked(dir, c.at, func(name string) bool { return p.newestHas(dir, name) })
	}
	if whole && err == nil {
		err = datadir.WriteFileOn(p.files, p.path(c.name(), labelFile), withChecksum(c.partitions.Append(c.at.append(nil))))
	}
	if err != nil {
		r.log.Warn("no checkpoint could be made; should the site crash and lose its log, its stores may be of no use", "why", err)
	}
	if err != nil || !whole {
		if p.remove(c.name()); damage.Is(err) {
			p.patrolUnlinkedFiles()
		}
		return
	}
	p.rotate.Store(true)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.checkpoints = append(p.checkpoints, c)
}

func (p *past) list() []checkpoint {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.checkpoints)
}

// count is of the checkpoints and the segments.
func (p *past) count() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.checkpoints) + len(p.segments)
}

// chain is the segments that lead on from a checkpoint without a gap.
func (p *past) chain(c checkpoint) (chain []extent) {
	p.mu.Lock()
	defer p.mu.Unlock()
	at := c.at.Position
	for _, s := range p.segments {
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

// reachesOf says where a checkpoint leads. Partitions that were dropped on the way do not get as far.
func (p *past) reachesOf(c checkpoint) (reaches []Reach) {
	reach := Reach{From: c.at.Index, Through: c.at.moment(0), Partitions: c.partitions}
	for _, s := range p.chain(c) {
		if reach.Partitions.Without(s.fed).Len() > 0 {
			reaches = append(reaches, reach)
		}
		reach.Through, reach.Partitions = s.last.moment(0), reach.Partitions.Intersect(s.fed)
	}
	return append(reaches, reach)
}

// partitionsAt is what a checkpoint can give as of an index.
func (p *past) partitionsAt(c checkpoint, at voting.Index) cluster.PartitionSet {
	for _, reach := range p.reachesOf(c) {
		if reach.Has(at) {
			return reach.Partitions
		}
	}
	return cluster.PartitionSet{}
}

func (p *past) reaches() (all []Reach) {
	for _, c := range p.list() {
		all = append(all, p.reachesOf(c)...)
	}
	return all
}

// durableReaches is those that a crash would leave, by their indexes alone.
func (p *past) durableReaches() []Reach {
	flushed, reaches := p.of.flushedIndex(), p.reaches()
	for i := range reaches {
		reaches[i].Through = backupfile.Moment{Index: min(flushed, reaches[i].Through.Index)}
	}
	return reaches
}

// tend does nothing while the replica closes, or a recovery is using its past.
func (p *past) tend(do func()) {
	p.of.whileOpen(func() {
		if p.tending.TryLock() {
			defer p.tending.Unlock()
			do()
		}
	})
}

func (p *past) checkpointIsDue(since time.Duration, cramped bool) bool {
	r := p.of
	all := p.list()
	if since < r.tuning.flushEvery || len(all) == 0 {
		return since >= r.tuning.flushEvery
	}
	newest, flushed := all[len(all)-1], r.flushedIndex()
	var redoBytes int64
	for _, s := range p.chain(newest) {
		redoBytes += s.bytes
	}
	outdated := p.partitionsAt(newest, flushed) != r.durableHoldings().readable(flushed) || newest.partitions != r.served()
	return flushed > newest.at.Index && (outdated || cramped || redoBytes >= checkpointAtBytes || since >= idleFlushes*r.tuning.flushEvery)
}

// dropBefore drops each checkpoint that gives no more at the common index than a later one.
// While there are few, that one must also be early enough for the slowest neighbour.
func (p *past) dropBefore(common, slowest voting.Index) {
	all := p.list()
	if slowest = min(common, slowest); len(all) >= maxCheckpoints/2 {
		slowest = common
	}
	p.drop(func(old checkpoint) bool {
		gives := p.partitionsAt(old, common)
		return slices.ContainsFunc(all, func(c checkpoint) bool {
			return old.at.Index < c.at.Index && c.at.Index <= slowest && gives.Without(p.partitionsAt(c, common)).Len() == 0
		})
	})
}

func (p *past) drop(goes func(checkpoint) bool) {
	for _, c := range p.list() {
		if goes(c) {
			p.forget(c)
			p.remove(c.name())
		}
	}
}

func (p *past) dropAll() {
	p.drop(func(checkpoint) bool { return true })
	p.bound(latest)
}

func (p *past) forget(c checkpoint) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.checkpoints = slices.DeleteFunc(p.checkpoints, func(other checkpoint) bool { return other == c })
}

// bound keeps the checkpoints within their number, and removes the segments that none needs or may have.
func (p *past) bound(flushed voting.Index) {
	if all := p.list(); len(all) > maxCheckpoints {
		p.drop(func(c checkpoint) bool { return c == all[maxCheckpoints/2] })
	}
	p.mu.Lock()
	oldest, recent := flushed, flushed
	if n := len(p.checkpoints); n > 0 {
		oldest, recent = p.checkpoints[0].at.Index, p.checkpoints[max(0, n-maxCheckpoints/2)].at.Index
	}
	var gone []string
	var oldBytes, old int64
	p.segments = slices.DeleteFunc(p.segments, func(s *segment) bool {
		if s.open || s.last.Index > recent {
			return false
		}
		if s.last.Index > oldest && oldBytes < maxOldRedoBytes && old < maxOldSegments {
			oldBytes, old = oldBytes+s.bytes, old+1
			return false
		}
		gone = append(gone, segmentName(s.after.Index))
		return true
	})
	p.mu.Unlock()
	for _, name := range gone {
		p.remove(name)
	}
}
