package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/dump"
	"holdout/internal/folder"
	"holdout/internal/lab/known"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// The checkpoint that it goes back from is a copy of tables and ids that the database has since replaced.
func TestAStoreWithoutHardLinksGoesBackFromACopy(t *testing.T) {
	t.Parallel()
	l := newLedger(t, 2000, time.Hour)
	l.work(3)
	s, other := l.startOn("two/store-0", t.TempDir(), linklessDisk{vfs.NewCrashableMem()}), l.start("two/store-1")
	l.workUntilCheckpoints(s, 1)
	l.eventually("the empty one has gone", func() bool {
		other.awaitFlushed(l.add())
		return s.checkpoints()[0].at.Index > genesis
	})
	stood := l.work(2)
	behind := other.crashAfterFlush()
	s.awaitFlushed(l.work(5))
	s.replica.Load().compact(t.Context())
	ahead := s.crash()
	l.restartLog("two")
	stores := []*running{s.restartOn(linklessDisk{ahead}), other.restartOn(behind)}
	if end := l.recoverFrom(stores); end != stood {
		t.Fatalf("they go on from %d, not %d", end, stood)
	}
	l.expectSiteAt(stores, stood)
}

// tightDisk has room for what is under way, but too little to take writes.
type tightDisk struct {
	vfs.FS
	tight *atomic.Bool
}

func (d tightDisk) Unwrap() vfs.FS { return d.FS }

func (d tightDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.tight.Load() {
		return vfs.DiskUsage{TotalBytes: 500 << 30, AvailBytes: 64 << 20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 500 << 30, AvailBytes: 400 << 30}, nil
}

// startCramped starts a site whose first so many stores have given up their checkpoints. After that they
// wait for a neighbour for the given time.
func (l *ledger) startCramped(site string, cramped int, patience time.Duration) (stores []*running) {
	l.tuning.waitInStep = patience
	tight := new(atomic.Bool)
	for i, p := range l.cluster.Stores(site) {
		var disk vfs.FS = vfs.NewCrashableMem()
		if i < cramped {
			disk = tightDisk{disk, tight}
		}
		stores = append(stores, l.startOn(p, l.TempDir(), disk))
	}
	for _, s := range stores {
		s.awaitFlushed(l.last())
	}
	tight.Store(true)
	for _, s := range stores[:cramped] {
		l.eventually("it has given up its checkpoints", func() bool { return len(s.checkpoints()) == 0 })
	}
	return stores
}

func TestCrampedStoresThatLosePowerApartComeToOneState(t *testing.T) {
	t.Parallel()
	for cramped := 1; cramped <= 3; cramped++ {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			l, dice := newLedger(t, 2000, time.Hour), rand.New(rand.NewPCG(uint64(cramped), 0))
			l.work(1)
			stores := l.startCramped("three", cramped, time.Hour)
			flushed := l.work(20)
			for _, s := range stores {
				s.awaitFlushed(flushed) // so none waits for another for good
			}
			l.work(dice.IntN(30))
			slices.Reverse(stores) // those that cannot go back run on the longest
			var disks []*vfs.MemFS
			for _, s := range stores {
				s.network.Close() // or it would tell of what it logs after the cut
				disks = append(disks, s.powerCut())
				l.work(30)
			}
			l.restartLog("three")
			for i, s := range stores {
				stores[i] = s.restartOn(disks[i])
			}
			end := l.recoverFrom(stores)
			if end < flushed {
				t.Errorf("they go back to %d, though all had flushed %d", end, flushed)
			}
			l.expectSiteAt(stores, end)
		})
	}
}

// Its neighbour has crashed, and it is stopped in good order, or runs on.
func TestACrampedStoreStaysWhereItsNeighbourCanJoinIt(t *testing.T) {
	t.Parallel()
	for _, stopped := range []bool{false, true} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			l := newLedger(t, 500, time.Hour)
			l.work(1)
			stores := l.startCramped("two", 2, time.Hour)
			stood := l.work(2)
			behind := stores[1].crashAfterFlush()
			stores[0].await(l.work(30))
			l.restartLog("two")
			if stopped {
				if err := stores[0].stop(); err != nil {
					t.Fatal(err)
				}
				stores[0] = stores[0].restartOn(stores[0].shelf.files)
			}
			stores[1] = stores[1].restartOn(behind)
			if end := l.recoverFrom(stores); end != stood {
				t.Fatalf("they go on from %d, not %d", end, stood)
			}
			l.expectSiteAt(stores, stood)
		})
	}
}

// loggedAhead leaves a cramped store's disk, and that of a neighbour which has logged as much, but flushed only up to stood.
func (l *ledger) loggedAhead() (stores []*running, disks []*vfs.MemFS, stood voting.Index) {
	l.work(1)
	stores, stood = l.startCramped("two", 1, time.Hour), l.last()
	usual, disk := l.tuning, stores[1].crashAfterFlush()
	l.tuning.flushEvery = 1000 * time.Hour
	stores[1], l.tuning = stores[1].restartOn(disk), usual
	l.work(10)
	return stores, []*vfs.MemFS{stores[0].crashAfterFlush(), stores[1].crash()}, stood
}

// The neighbour restarts, is fed a little of what it had logged, and crashes again.
func (l *ledger) restartBesideACrampedStore() []*running {
	stores, disks, stood := l.loggedAhead()
	for _, end := range []voting.Index{stood + 1, stood + 3} {
		l.restartLog("two") // so that no Apply is under way
		l.log("two").end.Store(uint64(end))
		l.log("two").silent.Store(false)
		s := stores[1].restartOn(disks[1])
		l.eventually("it has flushed", func() bool { return s.replica.Load().flushedIndex() >= end })
		disks[1] = s.crash()
	}
	l.restartLog("two")
	return []*running{stores[0].restartOn(disks[0]), stores[1].restartOn(disks[1])}
}

func TestARestartKeepsWhatACrampedNeighbourCountsOn(t *testing.T) {
	t.Parallel()
	l := newLedger(t, 500, time.Hour)
	l.mark = 7
	stores := l.restartBesideACrampedStore()
	if end := l.recoverFrom(stores); end != l.last() {
		t.Fatalf("they go on from %d, not %d", end, l.last())
	}
	l.expectSiteAt(stores, l.last())
}

// Entries have no marks before the format is raised.
func TestARestartKeepsWhatACrampedNeighbourCountsOnBeforeTheRaise(t *testing.T) {
	t.Parallel()
	l := newLedger(t, 500, time.Hour)
	var seen error
	if _, shares := l.plan(l.restartBesideACrampedStore()); shares == nil {
		seen = errors.New("two intact stores have no position in common")
	}
	known.Bug(t, "no-common-position", "no position in common", seen)
}

// What a restart has found in the redo log stays only as far as it is whole, and of the history that is fed.
func TestTheEndOfARedoLogIsKeptOnlyAsFarAsItIsRight(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*ledger, *running, *vfs.MemFS, voting.Index){
		"it is all right": func(*ledger, *running, *vfs.MemFS, voting.Index) {},
		"the history forks": func(l *ledger, _ *running, _ *vfs.MemFS, stood voting.Index) {
			l.mu.Lock()
			defer l.mu.Unlock()
			for i := int(stood) + 2; i < len(l.entries); i++ {
				l.entries[i].Position.Term, l.entries[i].Position.Mark = 3, 8
			}
			l.term, l.mark = 3, 8
		},
		"its last run is torn": func(l *ledger, s *running, disk *vfs.MemFS, _ voting.Index) {
			dir := disk.PathJoin(s.shelf.current(), pastDir)
			names, _ := disk.List(dir)
			path := disk.PathJoin(dir, slices.Max(names))
			b, err := folder.ReadFileOn(disk, path)
			if err != nil {
				l.Fatal(err)
			}
			b[len(b)-1]++
			if err := folder.WriteFileOn(disk, path, b); err != nil {
				l.Fatal(err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLedger(t, 500, time.Hour)
			l.mark = 7
			stores, disks, stood := l.loggedAhead()
			l.restartLog("two") // so that no Apply is under way
			change(l, stores[1], disks[1], stood)
			l.log("two").silent.Store(false)
			l.work(1)
			s := stores[1].restartOn(disks[1])
			s.awaitFlushed(l.last())
			p, at := &s.replica.Load().past, stood
			p.tending.Lock()
			defer p.tending.Unlock()
			for _, segment := range p.chain(checkpoint{at: mark{Position: l.entries[stood].Position}}) {
				if err := p.replay(segment, at, latest, func(e *wire.Applied) error {
					if at++; e.Position != l.entries[at].Position {
						t.Errorf("it has %+v for %+v", e.Position, l.entries[at].Position)
					}
					return nil
				}); err != nil {
					t.Fatal(err)
				}
			}
			if at != l.last() {
				t.Errorf("it leads to %d, not %d", at, l.last())
			}
		})
	}
}

// noRedoDisk has no room for another segment.
type noRedoDisk struct{ vfs.FS }

func (d noRedoDisk) Unwrap() vfs.FS { return d.FS }

func (d noRedoDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(d.PathBase(name), segmentPrefix) {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(name, category)
}

// The end that was given up is still in its file, and no later segment shows where it was cut.
func TestAnEndThatWasGivenUpDoesNotComeBackOverAGap(t *testing.T) {
	t.Parallel()
	l := newLedger(t, 500, time.Hour)
	l.mark = 7
	stores, disks, stood := l.loggedAhead()
	l.restartLog("two") // so that no Apply is under way
	l.mu.Lock()
	for i := int(stood) + 2; i < len(l.entries); i++ {
		l.entries[i].Position.Term, l.entries[i].Position.Mark = 3, 8
	}
	l.mu.Unlock()
	l.log("two").end.Store(uint64(stood + 5))
	l.log("two").silent.Store(false)
	s := stores[1].restartOn(noRedoDisk{disks[1]})
	l.eventually("it has flushed", func() bool { return s.replica.Load().flushedIndex() >= stood+5 })
	p := &s.restartOn(s.crash()).replica.Load().past
	p.tending.Lock()
	defer p.tending.Unlock()
	for _, reach := range p.reaches() {
		if at := reach.Through; at.Term != l.entries[at.Index].Position.Term {
			t.Errorf("the checkpoint at %d leads to index %d of term %d, which was given up", reach.From, at.Index, at.Term)
		}
	}
}

// To make room, the store must overwrite the only state that it had in common with a neighbour that is down.
func TestACrampedStoreThatHasGoneOnWithoutItsNeighbourCanBeRecovered(t *testing.T) {
	t.Parallel()
	l := newLedger(t, 500, time.Hour)
	l.work(1)
	stores := l.startCramped("two", 1, 300*time.Millisecond)
	behind := stores[1].crashAfterFlush()
	l.work(2)
	ahead := stores[0].crashAfterFlush()
	l.log("two").silent.Store(true)
	var seen error
	if _, shares := l.plan([]*running{stores[0].restartOn(ahead), stores[1].restartOn(behind)}); shares == nil {
		seen = errors.New("two intact stores have no position in common")
	}
	known.Bug(t, "no-common-position", "no position in common", seen)
}

// A neighbour that has caught up may drop its old checkpoints for a pledged index, and crash before this store hears of that.
func TestNoBoundTakesWhatWasPledged(t *testing.T) {
	p := &past{files: vfs.NewMem()}
	at := func(i int) mark { return mark{Position: voting.Position{Term: 2, Index: voting.Index(i)}} }
	const pledged = 48
	for i := range 100 {
		p.checkpoints = append(p.checkpoints, checkpoint{at(i), cluster.AllPartitions()})
		p.segments = append(p.segments, &segment{extent: extent{at(i).Position, at(i + 1), cluster.AllPartitions(), segmentBytes}})
		if p.bound(at(i + 1).Index); i == pledged+1 {
			p.pledge(pledged)
		}
	}
	neighbour := []Reach{{pledged, dump.Moment{Index: pledged}, partitionRange(0, 128)}}
	own := p.reaches()
	for i := range own {
		own[i].Partitions = partitionRange(128, 256)
	}
	if _, shares := Common(map[cluster.Process][]Reach{"a": own, "b": neighbour}); shares == nil || len(p.checkpoints) > 2*maxCheckpoints {
		t.Fatalf("it reaches %+v", p.reaches())
	}
}

func TestNoCheckpointGoesForAnIndexThatANeighbourHasNotPledged(t *testing.T) {
	t.Parallel()
	l := newLedger(t, 500, time.Hour)
	l.work(2)
	asking := l.start("two/store-0")
	silent := l.openOn("two/store-1", t.TempDir(), vfs.NewCrashableMem())
	silent.tuning.flushEvery = 1000 * time.Hour // the server's own, so it flushes, but never asks
	l.run(silent).awaitFlushed(l.work(2))
	asking.awaitFlushed(l.last())
	if common, _, _ := asking.siteReach(t.Context(), asking.replica.Load()); common > genesis {
		t.Fatalf("it counts on index %d", common)
	}
}
