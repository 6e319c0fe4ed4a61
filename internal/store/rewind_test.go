package store

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/format"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/logpos"
	"holdout/internal/storage/backupfile"
	"holdout/internal/storage/datadir"
	"holdout/internal/store/checkpoint"
	"holdout/internal/store/db"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/storedir"
	"holdout/internal/wire"
)

// plan is where `holdout recover` would have some stores go.
func (r *rig) plan(stores []*running) (backupfile.Moment, map[cluster.Process]storeapi.Share) {
	r.Helper()
	all := map[cluster.Process][]storeapi.RecoverableRange{}
	for _, s := range stores {
		remains, err := s.recoveryInventory()
		if err != nil {
			r.Fatal(err)
		}
		all[s.self] = append([]storeapi.RecoverableRange{{From: remains.Floor, Through: remains.At, Partitions: remains.Partitions}}, remains.Past...)
	}
	return storeapi.Common(all)
}

// recoverFrom gives the orders, cuts the power, and starts the stores in the new era.
func (r *rig) recoverFrom(stores []*running) logpos.Index {
	r.Helper()
	end, shares := r.plan(stores)
	if shares == nil {
		r.Fatal("the stores have no position in common")
	}
	var disks []*vfs.MemFS
	for _, s := range stores {
		if share, ok := shares[s.self]; ok {
			if err := s.align(r.Context(), storeapi.Alignment{Share: share, Era: 101, To: end, Excesses: nil}); err != nil {
				r.Fatal(err)
			}
		}
		disks = append(disks, s.crash())
	}
	r.recoverAt(logpos.Position{Term: end.Term, Index: end.Index, Mark: end.Mark})
	r.restartLog(stores[0].self.Place())
	for i, s := range stores {
		stores[i] = s.restartOn(disks[i])
	}
	return end.Index
}

// restartLog puts a site's log in the cluster's present era, with nothing to feed.
func (r *rig) restartLog(site string) {
	r.log(site).network.Close()
	delete(r.logs, site)
	r.log(site).silent.Store(true)
}

// expectSiteAt checks every record that any store has, and that none is missing.
func (l *ledger) expectSiteAt(stores []*running, at logpos.Index) {
	l.Helper()
	state, lacking := l.StateAt(at), cluster.AllPartitions()
	for _, s := range stores {
		var served cluster.PartitionSet
		var keys [][]byte
		answer := &wire.Fetched{}
		for served != s.databases.Current().Served() { // it may drop what a successor has
			served = s.databases.Current().Served()
			keys = slices.DeleteFunc(slices.Concat(storetest.Universe, l.keys), func(key []byte) bool { return !served.Has(cluster.PartitionOf(cluster.KnownSecret, key)) })
			answer = s.fetch(wire.Fetch{Keys: keys})
		}
		if answer.Failure != "" || answer.At != at {
			l.Fatalf("%s answers at index %d, not %d: %s", s.self, answer.At, at, answer.Failure)
		}
		for i, key := range keys {
			got, want := answer.Values[i], state[string(key)]
			if keyspace.IsID(key) {
				got, want = counted(got, answer.Uptime), counted(want, answer.Uptime)
			}
			if string(got) != string(want) || (got == nil) != (want == nil) {
				l.Fatalf("%s has %q as %x at index %d, want %x", s.self, key, got, at, want)
			}
		}
		lacking = lacking.Without(served)
	}
	if lacking.Len() > 0 {
		l.Fatalf("no store has the partitions %v", lacking)
	}
}

// powerCut keeps some of what was not synced.
func (s *running) powerCut() *vfs.MemFS {
	left := s.memoryDisk().CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(3, 4))})
	s.crash()
	return left
}

func (l *ledger) work(steps int) logpos.Index {
	for range steps {
		l.trade(2, 10)
		l.Churn(1)
		time.Sleep(10 * time.Millisecond)
	}
	return l.Last()
}

// loseLog cuts each store's power while the others go on, and starts them again without their log.
func (l *ledger) loseLog(stores []*running, steps func() int) {
	var disks []*vfs.MemFS
	for _, s := range stores {
		disks = append(disks, s.powerCut())
		l.work(steps())
	}
	stores[0].log.silent.Store(true)
	time.Sleep(reportEvery) // for an Apply that is under way
	for i, s := range stores {
		stores[i] = s.restartOn(disks[i])
	}
}

// It runs on the real clock, so that the power can fail in the middle of a write or a flush.
func TestStoresThatLosePowerAtAnyMomentComeToOneState(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			l, dice := newLedger(t, 2000, 100*time.Millisecond), rand.New(rand.NewPCG(seed, 0))
			l.tuning.Linger = 20 * time.Millisecond
			l.work(1)
			stores := l.startSite("three")
			for _, s := range stores {
				s.awaitFlushed(l.Last())
			}
			for range 2 {
				l.work(dice.IntN(60))
				i := dice.IntN(len(stores))
				stores[i] = stores[i].restartOn(stores[i].powerCut())
			}
			if seed%2 == 0 { // the middle store gains partitions and loses others, until the power fails
				for i, partitions := range []cluster.PartitionSet{partitionRange(0, 80), partitionRange(80, 165), partitionRange(165, 256)} {
					l.place(stores[i].self, partitions)
				}
				l.place(stores[0].self, partitionRange(0, 80), stores...)
			}
			l.work(dice.IntN(60))
			slowest := db.Latest
			for _, s := range stores {
				slowest = min(slowest, s.Status().Flushed)
			}
			l.loseLog(stores, func() int { return dice.IntN(30) })
			end := l.recoverFrom(stores)
			if seed%2 == 1 && end < slowest {
				t.Errorf("they go back to %d, though all had flushed %d", end, slowest)
			}
			l.expectSiteAt(stores, end)
		})
	}
}

// Neither store has flushed the last entries, but both had them in their redo logs.
func TestStoresGoForwardFromTheirLastFlush(t *testing.T) {
	t.Parallel()
	for _, givenUp := range []bool{false, true} {
		t.Run("", simtest.Subtest(func(t *testing.T) {
			l := newLedger(t, 500, time.Hour)
			flushed := l.work(2)
			stores := l.startSite("two")
			l.tuning.FlushEvery = 1000 * time.Hour
			for i, s := range stores {
				stores[i] = s.restartOn(s.crashAfterFlush())
			}
			last := l.work(3)
			var disks []*vfs.MemFS
			for _, s := range stores {
				l.eventually("Pebble has been given all", func() bool { return s.databases.Current().CommittedIndex() == last })
				disks = append(disks, s.crash())
			}
			if givenUp { // by a recovery from a log that had no more than the flush
				l.recoverAt(l.All()[flushed].Position)
			}
			l.restartLog("two")
			for i, s := range stores {
				if stores[i] = s.restartOn(disks[i]); stores[i].Status().Applied.Index != flushed {
					t.Fatalf("%s starts at %v, not at %d", s.self, stores[i].Status().Applied, flushed)
				}
			}
			if !givenUp {
				if end := l.recoverFrom(stores); end != last {
					t.Fatalf("they go on from %d, not %d", end, last)
				}
				l.expectSiteAt(stores, last)
			} else if end, _ := l.plan(stores); end.Index != flushed {
				t.Fatalf("they offer index %d, though all after %d was given up", end.Index, flushed)
			}
		}))
	}
}

// The old holder has dropped the partition and gone far on. The third store stands before the move.
func TestStoresGoBackToBeforeAMove(t *testing.T) {
	simtest.Run(t, testStoresGoBackToBeforeAMove)
}

func testStoresGoBackToBeforeAMove(t *testing.T) {
	l := newLedger(t, 2000, time.Hour)
	l.tuning.Linger = 20 * time.Millisecond
	before := l.work(5)
	stores := l.startSite("three")
	disks := []*vfs.MemFS{nil, nil, stores[2].crashAfterFlush()}
	l.work(5)
	l.place(stores[0].self, stores[0].owned().Without(partitionRange(0, 3)))
	l.place(stores[1].self, stores[1].owned().Union(partitionRange(0, 3)), stores[:2]...)
	stores[1].awaitPlaced()
	stores[0].awaitPlaced()
	l.work(30)
	disks[0], disks[1] = stores[0].crashAfterFlush(), stores[1].crashAfterFlush()
	l.log("three").silent.Store(true)
	for i, s := range stores {
		stores[i] = s.restartOn(disks[i])
	}
	if end := l.recoverFrom(stores); end != before {
		t.Fatalf("they go on from %d, not %d", end, before)
	}
	l.expectSiteAt(stores, before)
}

// The old holder stands before the move, and hears of its successor only after it has been given its order.
func TestAPartitionThatIsHandedOnDuringARecoveryIsNotLost(t *testing.T) {
	simtest.Run(t, testAPartitionThatIsHandedOnDuringARecoveryIsNotLost)
}

func testAPartitionThatIsHandedOnDuringARecoveryIsNotLost(t *testing.T) {
	l := newLedger(t, 500, time.Hour)
	stood := l.work(2)
	stores := l.startSite("two")
	s, leaving := stores[0], partitionRange(0, 3)
	for _, s := range stores {
		s.awaitFlushed(stood)
	}
	l.log("two").silent.Store(true)
	end, shares := l.plan(stores)
	stores[1].crash()
	l.place(s.self, s.owned().Without(leaving), s)
	if err := s.align(t.Context(), storeapi.Alignment{Share: shares[s.self], Era: 101, To: end, Excesses: nil}); err != nil {
		t.Fatal(err)
	}
	d := s.databases.Current()
	d.Amend(func(parts *db.PartitionState) { parts.Drop(leaving, stood) })
	if err := errors.Join(d.Whitebox().Seal(), d.Whitebox().Pebble().Flush()); err != nil {
		t.Fatal(err)
	}
	disk := s.crash()
	l.recoverAt(logpos.Position{Term: end.Term, Index: end.Index})
	if lost := leaving.Without(s.restartOn(disk).databases.Current().Served()); lost.Len() > 0 {
		t.Fatalf("the era begins without the partitions %v", lost)
	}
}

func (s *running) checkpoints() []checkpoint.Checkpoint {
	return checkpoint.Of(s.databases.Current()).List()
}

// workUntilCheckpoints goes on until a store has made so many more. It hastens them as the writes of a busy cluster would.
func (l *ledger) workUntilCheckpoints(s *running, n int) {
	for range n {
		from, set := l.Last(), checkpoint.Of(s.databases.Current())
		s.awaitFlushed(l.work(2))
		l.eventually("there is another checkpoint", func() bool {
			set.MakeNow()
			all := set.List()
			return all[len(all)-1].At.Index > from
		})
	}
}

func TestAStoreThatIsDownForLongCostsBoundedRoomAndCanStillBeJoined(t *testing.T) {
	t.Parallel()
	for _, returns := range []bool{false, true} {
		t.Run("", simtest.Subtest(func(t *testing.T) {
			l := newLedger(t, 2000, time.Hour)
			stood := l.work(5)
			stores := l.startSite("two")
			disk := stores[1].crashAfterFlush()
			l.workUntilCheckpoints(stores[0], checkpoint.MaxCheckpoints+3)
			s := checkpoint.Of(stores[0].databases.Current())
			l.eventually("they are within their number", func() bool {
				names, _ := stores[0].Dir.Files.List(s.Path())
				return len(storedir.WithPrefix(names, checkpoint.CheckpointPrefix)) <= checkpoint.MaxCheckpoints
			})
			if !returns {
				left := stores[0].crash()
				l.log("two").silent.Store(true)
				stores[0], stores[1] = stores[0].restartOn(left), stores[1].restartOn(disk)
				if end := l.recoverFrom(stores); end != stood {
					t.Fatalf("they go on from %d, not %d", end, stood)
				}
				l.expectSiteAt(stores, stood)
				return
			}
			stores[1].restartOn(disk)
			l.eventually("all but the last checkpoint, and the redo log before it, have gone", func() bool {
				names, _ := stores[0].Dir.Files.List(s.Path())
				return len(storedir.WithPrefix(names, checkpoint.CheckpointPrefix)) == 1 && len(storedir.WithPrefix(names, checkpoint.RedoPrefix)) <= 2
			})
		}))
	}
}

// Whichever file of its past is damaged, a store serves, and goes back exactly or not at all.
func TestADamagedPastIsNeverUsed(t *testing.T) {
	simtest.Run(t, testADamagedPastIsNeverUsed)
}

func testADamagedPastIsNeverUsed(t *testing.T) {
	l := newLedger(t, 500, time.Hour)
	l.work(2)
	stores := l.startSite("two")
	l.workUntilCheckpoints(stores[0], 1)
	stood := l.work(2)
	behind := stores[1].crashAfterFlush()
	l.work(2)
	ahead, set := stores[0].crashAfterFlush(), checkpoint.Of(stores[0].databases.Current())
	l.log("two").silent.Store(true)
	var victims []string
	names, _ := ahead.List(set.Path())
	for _, name := range names {
		if strings.HasPrefix(name, checkpoint.RedoPrefix) {
			victims = append(victims, set.Path(name))
			continue
		}
		inside, _ := ahead.List(set.Path(name))
		for _, file := range append(storedir.WithPrefix(inside, db.ManifestPrefix), storedir.WithPrefix(inside, checkpoint.LabelFile)...) {
			victims = append(victims, set.Path(name, file))
		}
	}
	before, refused := l.cluster, 0
	for _, victim := range victims {
		disk := ahead.CrashClone(vfs.CrashCloneCfg{})
		content, err := datadir.ReadFileOn(disk, victim)
		if len(content) == 0 {
			continue
		}
		content[len(content)/3] ^= 1
		if err := errors.Join(err, datadir.WriteFileOn(disk, victim, content)); err != nil {
			t.Fatal(err)
		}
		l.cluster = before
		l.restartLog("two")
		stores[0], stores[1] = stores[0].restartOn(disk), stores[1].restartOn(behind.CrashClone(vfs.CrashCloneCfg{}))
		stores[0].expectStateAt(l.Last())
		end, shares := l.plan(stores)
		for tries := 0; shares != nil && stores[0].align(t.Context(), storeapi.Alignment{Share: shares[stores[0].self], Era: 101, To: end, Excesses: nil}) != nil; tries++ {
			if end, shares = l.plan(stores); tries > checkpoint.MaxCheckpoints {
				t.Fatalf("with %s damaged it plans again and again what it cannot do", victim)
			}
		}
		if shares == nil || end.Index < stood {
			refused++
		}
		if shares != nil && end.Index > db.Genesis {
			l.expectSiteAt(stores, l.recoverFrom(stores))
		}
		for _, s := range stores {
			s.crash()
			os.Remove(filepath.Join(s.dir, "layout.json")) // which has the era
		}
	}
	if refused == 0 {
		t.Errorf("no damage to %q mattered", victims)
	}
}

// An order changes nothing before its era, and the database that it replaces is kept.
func TestAStoreGoesBackOnlyInTheEraThatItWasOrderedFor(t *testing.T) {
	simtest.Run(t, testAStoreGoesBackOnlyInTheEraThatItWasOrderedFor)
}

func testAStoreGoesBackOnlyInTheEraThatItWasOrderedFor(t *testing.T) {
	l := newLedger(t, 500, time.Hour)
	stood := l.work(2)
	stores := l.startSite("two")
	behind := stores[1].crashAfterFlush()
	l.work(2)
	ahead := stores[0].crashAfterFlush()
	l.log("two").silent.Store(true)
	s := stores[0].restartOn(ahead)
	end, shares := l.plan([]*running{s, stores[1].restartOn(behind)})
	other := end
	other.Writes++
	if s.align(t.Context(), storeapi.Alignment{Share: shares[s.self], Era: 102, To: other, Excesses: nil}) == nil {
		t.Fatal("it goes back to a position of another history")
	}
	if err := s.align(t.Context(), storeapi.Alignment{Share: shares[s.self], Era: 102, To: end, Excesses: nil}); err != nil {
		t.Fatal(err)
	}
	s = s.restartOn(s.crash())
	s.expectStateAt(l.Last())
	left := s.crash()

	halfway := left.CrashClone(vfs.CrashCloneCfg{}) // the power fails between the two renames
	if _, err := (storedir.Dir{Files: halfway, Root: s.dir}).KeepForOperator(time.Unix(0, 0)); err != nil {
		t.Fatal(err)
	}
	l.recoverOn("two", logpos.Position{Term: end.Term, Index: end.Index})
	l.restartLog("two")
	for _, disk := range []*vfs.MemFS{left, halfway} {
		for range 2 {
			s = s.restartOn(disk)
			s.expectStateAt(stood)
			if names, _ := disk.List(s.dir); len(storedir.WithPrefix(names, "lost-")) != 1 || len(storedir.WithPrefix(names, storedir.StagingPrefix)) != 0 {
				t.Fatalf("its folder has %q", names)
			}
			disk = s.crash()
		}
	}
}

// A key that expired in what is given up is there again, and must expire again.
func TestWhatIsDueAtTheCommonPositionIsDueAgain(t *testing.T) {
	simtest.Run(t, testWhatIsDueAtTheCommonPositionIsDueAgain)
}

func testWhatIsDueAtTheCommonPositionIsDueAgain(t *testing.T) {
	l := newLedger(t, 0, time.Hour)
	stores := l.startSite("two")
	key := storetest.KeysIn(stores[0].owned())[0]
	l.Add(engine.Effect{Key: key, Value: []byte{}, Due: storetest.TimeAt(3)})
	behind := stores[1].crashAfterFlush()
	l.Add(engine.Effect{Key: key})
	l.Add()
	ahead := stores[0].crashAfterFlush()
	l.log("two").silent.Store(true)
	stores[0], stores[1] = stores[0].restartOn(ahead), stores[1].restartOn(behind)
	l.expectSiteAt(stores, l.recoverFrom(stores))
	var due [][]byte
	stores[0].databases.Current().FindExpired(wire.Nominate{Partitions: cluster.AllPartitions(), Until: storetest.TimeAt(4), Limit: 10}, func(keys [][]byte) { due = append(due, keys...) })
	if len(due) != 1 || string(due[0]) != string(key) {
		t.Fatalf("%q is due, want %q", due, key)
	}
}

func TestANearlyFullStoreGivesUpItsPastOnlyWhileItsLogFeedsIt(t *testing.T) {
	simtest.Run(t, testANearlyFullStoreGivesUpItsPastOnlyWhileItsLogFeedsIt)
}

func testANearlyFullStoreGivesUpItsPastOnlyWhileItsLogFeedsIt(t *testing.T) {
	r, dir := newRig(t), t.TempDir()
	disk := newSmallDisk(dir, 1<<30)
	s := r.startOn("two/store-0", dir, disk)
	s.awaitFlushed(r.Churn(50))
	r.log("two").silent.Store(true)
	r.eventually("it misses its log", func() bool { return s.applier.logSilence() > 10*r.tuning.KeepVersions })
	disk.capacity.Store(0)
	r.eventually("it knows", func() bool { return s.databases.Current().IsDiskFull() })
	if time.Sleep(2 * checkpoint.LowSpaceFlushes * r.tuning.FlushEvery); len(s.checkpoints()) == 0 {
		t.Fatal("it has given up what a recovery may be about to need")
	}
	r.log("two").silent.Store(false)
	set := checkpoint.Of(s.databases.Current())
	r.eventually("it has made room", func() bool { names, _ := disk.List(set.Path()); return len(names) == 0 })
	disk.capacity.Store(1 << 30)
	r.eventually("it keeps its past again", func() bool {
		if s.Status().Applied.Index == r.Last() {
			r.Add()
		}
		reaches := set.Ranges()
		return len(reaches) > 0 && reaches[len(reaches)-1].Through.Index > reaches[len(reaches)-1].From
	})
	s.expectAll()
}

// It runs on the real clock, so that the power can fail in the middle of a write or a flush.
func TestStoresThatCrashApartComeToOneStateBeforeAnUpgradeIsFinished(t *testing.T) {
	t.Parallel()
	l := newLedger(t, 2000, 100*time.Millisecond)
	l.cluster.Format = format.Oldest
	l.work(1)
	stores := l.startSite("three")
	for _, s := range stores {
		s.awaitFlushed(l.Last())
		l.eventually("it offers a past", func() bool { return stores[0].reachesOf(s) != nil })
	}
	l.work(30)
	l.loseLog(stores, func() int { return 30 })
	l.expectSiteAt(stores, l.recoverFrom(stores))
}

// The log is lost after a roll-back to release 1.0.0, and this release is installed to recover. It must not go back to the roll-back.
func TestAPastThatTheFirstReleaseLeftBehindIsDropped(t *testing.T) {
	l := newLedger(t, 2000, 100*time.Millisecond)
	l.cluster.Format = format.Oldest
	l.work(1)
	stores := l.startSite("two")
	for _, s := range stores {
		s.awaitFlushed(l.Last())
		l.eventually("it offers a past", func() bool { return stores[0].reachesOf(s) != nil })
	}
	// That release keeps no past, and does not touch the one that it finds.
	swapPast := func(s *running, leaves, comes string) *vfs.MemFS {
		dir, disk := checkpoint.Of(s.databases.Current()).Path(), s.crash()
		if err := disk.MkdirAll(disk.PathJoin(s.dir, comes), 0o755); err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(disk.Rename(dir, disk.PathJoin(s.dir, leaves)), disk.Rename(disk.PathJoin(s.dir, comes), dir)); err != nil {
			t.Fatal(err)
		}
		return disk
	}
	for i, s := range stores {
		stores[i] = s.restartOn(swapPast(s, "left", "none"))
	}
	var disks []*vfs.MemFS
	since := l.work(5)
	for _, s := range stores {
		s.awaitFlushed(l.Last())
		disks = append(disks, swapPast(s, "never", "left"))
		l.work(5)
	}
	stores[0].log.silent.Store(true)
	time.Sleep(reportEvery) // for an Apply that is under way
	for i, s := range stores {
		stores[i] = s.restartOn(disks[i])
	}
	if end, shares := l.plan(stores); shares != nil && end.Index < since {
		t.Errorf("a recovery goes back to index %d, though every store has flushed %d", end.Index, since)
	}
	for _, s := range stores {
		if all := checkpoint.Of(s.databases.Current()).List(); len(all) != 1 || all[0].At.Index < since {
			t.Errorf("%s has the checkpoints %v, and not one of its present data", s.self, all)
		}
	}
}

func (s *running) reachesOf(peer *running) []storeapi.RecoverableRange {
	return slices.Collect(s.peers.AskAll(s.log.Context(), []cluster.Process{peer.self}, 0))[0].Ranges
}
