package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/simdisk"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/logpos"
	"holdout/internal/store/db"
	"holdout/internal/store/storeconf"
	"holdout/internal/wire"
)

// An absence is a rig in which site one's store stops, and returns after its log has moved on. Site two has everything.
type absence struct {
	*postingRig
	sources []*running
	away    *running
	disk    *vfs.MemFS // as it was left
	ids     int
}

func newAbsence(t *testing.T) *absence {
	a := &absence{postingRig: newPostingRig(t, 50)}
	a.BeginTerm(3, 0x33)
	return a
}

// trade adds entries that each take a second, and have postings, settled ids, and writes and deletions of so many keys.
func (a *absence) trade(entries, keys int) {
	for range entries {
		a.postings.Pass(time.Second)
		effects := a.postings.Effects(5, 2)
		for range 5 {
			a.ids++
			effects = append(effects, storetest.LastIDEffect(a.postings.Times.Uptime, 0, fmt.Sprint("TRANSFER t", a.ids, " nobody else 1")))
		}
		for _, i := range a.Random.Perm(len(storetest.Universe))[:keys] {
			e := engine.Effect{Key: storetest.Universe[i]}
			if a.Random.IntN(5) > 0 {
				e.Value = fmt.Appendf(nil, "%0200x", a.Random.Uint64())
			}
			effects = append(effects, e)
		}
		a.add(effects)
	}
}

func (a *absence) leave() {
	a.sources, a.away = a.startSite("two"), a.startSite("one")[0]
	a.disk = a.away.crashAfterFlush()
}

func (a *absence) comeBack(disk vfs.FS) *running {
	for _, s := range a.sources {
		s.await(a.Last())
	}
	a.trim("one")
	return a.away.restartOn(disk)
}

// expectEqual compares the keys and postings with the history, and every kind of record with site two.
func (a *absence) expectEqual(s *running) {
	a.Helper()
	s.expectAll()
	for _, source := range a.sources {
		source.await(a.Last())
	}
	a.expectOneDigest(s, a.sources...)
	a.expectPostings([]*running{s}, a.Last())
}

// wholeCopyBytes is what an empty store of site one receives. The present one must have stopped.
func (a *absence) wholeCopyBytes() uint64 {
	s := a.comeBack(vfs.NewCrashableMem())
	a.expectEqual(s)
	defer s.crash()
	return s.Status().CopiedBytes
}

func TestAStoreThatReturnsIsSentOnlyWhatHasChanged(t *testing.T) {
	simtest.Run(t, testAStoreThatReturnsIsSentOnlyWhatHasChanged)
}

func testAStoreThatReturnsIsSentOnlyWhatHasChanged(t *testing.T) {
	a := newAbsence(t)
	a.trade(400, 20)
	a.leave()
	a.BeginTerm(4, 0x44)
	a.trade(2, 6) // a two-hundredth of the ids, of the postings and of the keys
	s := a.comeBack(a.disk)
	a.expectEqual(s)
	a.eventually("the old database is gone", func() bool { return !s.has(s.Dir.Previous()) })
	sent := s.Status().CopiedBytes
	s = s.restartOn(s.crashAfterFlush())
	a.expectEqual(s)
	s.crash()
	if whole := a.wholeCopyBytes(); sent == 0 || sent > whole*3/100 {
		t.Fatalf("it was sent %d bytes, and a whole copy has %d", sent, whole)
	}
}

// The log goes on meanwhile, so its writes race with the difference. One partition has several ranges, of which one is
// nearly unchanged, one is gone, and one has grown.
func TestACatchUpIsExactHoweverMuchHasChanged(t *testing.T) {
	var crowd [][]byte
	for i := 0; len(crowd) < 1200; i++ {
		if key := fmt.Appendf(nil, "%ccrowd-%07d", engine.NamespaceAccount, i); cluster.PartitionOf(cluster.KnownSecret, key) == 0 {
			crowd = append(crowd, key)
		}
	}
	setAll := func(keys [][]byte, value []byte) (effects []engine.Effect) {
		for _, key := range keys {
			effects = append(effects, engine.Effect{Key: key, Value: value})
		}
		return effects
	}
	for _, keys := range []int{1, 40, 1000} {
		t.Run(fmt.Sprint(keys), func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				a := newAbsence(t)
				a.tuning.CompareRecords = 100
				a.meddle(0, func([]byte) verdict { time.Sleep(time.Millisecond); return forward })
				a.trade(20, 200)
				a.add(setAll(crowd[:600], []byte("opened")))
				a.leave()
				a.add(slices.Concat(setAll(crowd[99:101], []byte{}), setAll(crowd[190:420], nil), setAll(crowd[600:], []byte("new"))))
				a.postings.Pass(time.Hour - 20*time.Second) // so half of the old ids and postings lapse
				a.trade(10, keys)
				s := a.comeBack(a.disk)
				for back := a.Last(); s.Status().Applied.Index < back || !s.Status().Serving; time.Sleep(20 * time.Millisecond) {
					a.trade(1, 40)
				}
				a.expectEqual(s)
				if copies := s.Status().Copies; copies != 1 {
					t.Fatalf("it began %d times", copies)
				}
			})
		})
	}
}

func TestADifferenceFromASourceThatIsBehindUndoesNothingThatTheLogHasDone(t *testing.T) {
	simtest.Run(t, testADifferenceFromASourceThatIsBehindUndoesNothingThatTheLogHasDone)
}

func testADifferenceFromASourceThatIsBehindUndoesNothingThatTheLogHasDone(t *testing.T) {
	a := newAbsence(t)
	a.trade(10, 200)
	a.leave()
	left := a.Last()
	a.trade(2, 20)
	a.log("two").end.Store(uint64(a.Last()))
	free := a.occupySources()
	s := a.comeBack(a.disk)
	a.trade(3, 100)
	a.eventually("the later writes are on its disk", func() bool { return s.report().Needs == a.Last() })
	if status := s.Status(); !status.ByDifference || status.Serving {
		t.Fatalf("%+v", status)
	}
	if offered, err := s.recoveryInventory(); err != nil || offered.At.Index != left {
		t.Fatalf("a store that has not caught up offers a recovery %+v, and not its previous database at index %d: %v", offered.At, left, err)
	}
	free()
	s.expectAll()
	a.log("two").end.Store(uint64(db.Latest))
	a.expectEqual(s)
}

func TestACatchUpSurvivesAPowerCutAtAnyStep(t *testing.T) {
	simtest.Run(t, testACatchUpSurvivesAPowerCutAtAnyStep)
}

func testACatchUpSurvivesAPowerCutAtAnyStep(t *testing.T) {
	a := newAbsence(t)
	slow := a.meddle(0, func([]byte) verdict { time.Sleep(3 * time.Millisecond); return forward })
	a.trade(10, 100)
	a.leave()
	left := a.Last()
	a.trade(5, 30)

	// Power is cut before each rename, which is how every step takes effect, and before every so many other changes.
	disk, random := simdisk.Wrap(a.disk), rand.New(rand.NewPCG(3, 4))
	var mu sync.Mutex
	var cuts []*vfs.MemFS
	var changes atomic.Int64
	s := a.comeBack(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename && !strings.Contains(disk.PathBase(op.Path), ".") || op.Kind == errorfs.OpFileSync && changes.Add(1)%3 == 0 {
			mu.Lock()
			defer mu.Unlock()
			cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(cuts) % 3), RNG: random}))
		}
		return nil
	})))
	for back := a.Last(); s.Status().Flushed < back || s.has(s.Dir.Previous()); time.Sleep(50 * time.Millisecond) {
		a.trade(1, 30)
	}
	if err := s.stop(); err != nil {
		t.Fatal(err)
	}
	slow.healed.Store(true)
	t.Log(len(cuts), "power cuts")
	for i, cut := range cuts {
		if i == len(cuts)/2 { // the later ones find that the log has moved on once more
			a.trade(3, 30)
			a.trim("one")
		}
		// What a forced recovery would be offered must be exact.
		server := a.openOn(s.self, s.dir, cut)
		if d, err := server.databases.Serving(); err == nil && d.Applied().Index > db.Genesis {
			a.expectExactAlone(d, left)
		}
		again := a.run(server)
		a.expectEqual(again)
		again.crash()
	}
}

// A forced recovery prefers a database that calls itself whole to the previous one, so a crash must leave it whole.
func TestARebuildEndsOnlyOnceTheDiskHasReachedItsCopies(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		a := newAbsence(t)
		a.meddle(0, func([]byte) verdict { time.Sleep(3 * time.Millisecond); return forward })
		a.trade(10, 100)
		a.leave()
		left := a.Last()
		a.trade(5, 30)
		a.tuning.KeepVersions = storeconf.DefaultTuning.KeepVersions
		s := a.comeBack(a.disk)
		var durable db.DurableState
		for durable.Applied.Index <= left || durable.Partitions.Rebuilding {
			a.trade(1, 1)
			time.Sleep(20 * time.Millisecond)
			if d := s.databases.Current(); d != nil {
				d.WhileOpen(func() { durable, _ = d.ReadDurable() })
			}
		}
		if whole := durable.Partitions.Readable(durable.Applied.Index); whole != cluster.AllPartitions() {
			t.Errorf("the rebuild has ended on the disk at %v, where only %d partitions are exact", durable.Applied.Position, whole.Len())
		}
	})
}

// expectExactAlone checks a database against the history at its own position, which must be at least some index.
func (a *absence) expectExactAlone(d *db.DB, atLeast logpos.Index) {
	a.Helper()
	v, err := d.ViewHolding(db.Latest, cluster.AllPartitions())
	if err != nil || v.At.Index < atLeast {
		a.Fatalf("the database is at %v: %v", d.Applied().Position, err)
	}
	defer v.Close()
	state := a.StateAt(v.At.Index)
	for _, key := range storetest.Universe {
		if r, err := v.Record(key); err != nil || string(r.Value) != string(state[string(key)]) {
			a.Fatalf("%q at index %d is %q, want %q: %v", key, v.At.Index, r.Value, state[string(key)], err)
		}
	}
}

func TestAnOldDiskOfAnotherHistoryIsNotInherited(t *testing.T) {
	simtest.Run(t, testAnOldDiskOfAnotherHistoryIsNotInherited)
}

// Two leaders have had term 4. Only the comparison of the histories can find the other one's id, which is older than the disk.
func testAnOldDiskOfAnotherHistoryIsNotInherited(t *testing.T) {
	a := newAbsence(t)
	a.trade(10, 100)
	fork := a.Last()
	a.BeginTerm(4, 0xbad)
	a.add([]engine.Effect{storetest.LastIDEffect(a.postings.Times.Uptime, 0, "TRANSFER phantom nobody else 1")})
	a.away = a.startSite("one")[0]
	disk := a.away.crashAfterFlush()

	a.Mu.Lock()
	a.Entries = slices.Clone(a.Entries)
	a.Entries[fork+1].Position.Mark, a.Entries[fork+1].Effects, a.Mark = 0x44, nil, 0x44
	a.Mu.Unlock()
	a.BeginTerm(5, 0x55)
	a.trade(5, 10)
	a.sources = a.startSite("two")
	a.expectEqual(a.comeBack(disk))
}

func TestADamagedOldDiskIsReplacedBeforeTheStoreServes(t *testing.T) {
	for _, part := range []string{".sst", ".records", "postings-", "statements-"} {
		t.Run(part, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				a := newAbsence(t)
				a.trade(200, 10)
				a.leave()
				a.trade(3, 10)
				spoilLargest(t, a.disk, a.away.Dir.Current(), part)
				s := a.comeBack(a.disk)
				s.await(a.Last())
				if err := s.databases.Current().VerifyFiles(t.Context(), func(string) bool { return true }); err != nil {
					t.Fatalf("it serves, but %v", err)
				}
				a.expectEqual(s)
			})
		})
	}
}

// spoilLargest changes a byte near the start of the largest file whose name has a part.
func spoilLargest(t *testing.T, disk *vfs.MemFS, dir, part string) {
	names, _ := disk.List(dir)
	var path string
	var largest int64
	for _, name := range names {
		if info, err := disk.Stat(disk.PathJoin(dir, name)); err == nil && strings.Contains(name, part) && info.Size() > largest {
			path, largest = disk.PathJoin(dir, name), info.Size()
		}
	}
	content, err := disk.UnsafeGetFileDataBuffer(path)
	if err != nil {
		t.Fatal(err)
	}
	content[100] ^= 1
}

func TestACatchUpFollowsALayoutThatHasChangedMeanwhile(t *testing.T) {
	simtest.Run(t, testACatchUpFollowsALayoutThatHasChangedMeanwhile)
}

func testACatchUpFollowsALayoutThatHasChangedMeanwhile(t *testing.T) {
	a := newAbsence(t)
	a.trade(50, 100)
	whole, stores := a.startSite("one")[0], a.startSite("two")
	disk := stores[0].crashAfterFlush()
	a.trade(2, 10)
	whole.await(a.Last())
	stores[1].await(a.Last())
	a.place(stores[0].self, partitionRange(10, 138), whole, stores[1])
	a.trim("two")
	s := stores[0].restartOn(disk)
	s.awaitPlaced()
	s.expectAll()
	a.expectOneDigest(whole, s)
	if sent, keyBytes := s.Status().CopiedBytes, uint64(200*len(storetest.KeysIn(s.owned()))); sent > keyBytes/4 {
		t.Fatalf("it was sent %d bytes for 10 new partitions of 128", sent)
	}
}

func TestAHoldThatEndedMeanwhileIsGoneAndAnInheritedOneStillExpires(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		a := newAbsence(t)
		due := a.postings.Times.Time + engine.Time(time.Minute)
		kept, ended, added := idEffect(1, due, true), idEffect(2, due, true), idEffect(3, due, true)
		a.add([]engine.Effect{kept, ended})
		a.trade(5, 100)
		a.leave()
		a.add([]engine.Effect{{Key: ended.Key}, added})
		a.trade(1, 1)
		s := a.comeBack(a.disk)
		a.expectEqual(s)
		s.expectNominees(due, kept, added)
		if got := s.fetch(wire.Fetch{At: a.Last(), Keys: [][]byte{ended.Key}}); got.Values[0] != nil {
			t.Fatalf("the hold that ended is still %q", got.Values[0])
		}
	})
}

func TestOfTwoSitesThatReturnOneFinishesFirstAndSuppliesTheOther(t *testing.T) {
	simtest.Run(t, testOfTwoSitesThatReturnOneFinishesFirstAndSuppliesTheOther)
}

func testOfTwoSitesThatReturnOneFinishesFirstAndSuppliesTheOther(t *testing.T) {
	r := newRig(t)
	r.cluster.MoveRate, r.tuning.CopyRetry = 50_000, 200*time.Millisecond // a busy source keeps to that rate, so a copy takes 10 s
	r.Churn(200)
	last := r.startSite("one")[0]
	sites := map[string][]*running{}
	for _, site := range []string{"two", "three"} {
		r.trim(site)
		for _, p := range r.cluster.Stores(site) {
			sites[site] = append(sites[site], r.start(p))
		}
	}
	missing := func(site string) (partitions int) {
		for _, s := range sites[site] {
			status := s.Status()
			if partitions += status.Missing; status.Copies == 0 {
				partitions += status.Partitions
			}
		}
		return partitions
	}
	waited := false
	r.eventually("a site has everything", func() bool {
		last.fetchedAt.Store(int64(last.Clock.Monotonic()))
		waited = waited || sites["two"][0].Status().WaitingBehind == "three"
		return missing("two") == 0 || missing("three") == 0
	})
	if lacking := missing("two"); lacking < cluster.Partitions*3/4 || !waited {
		t.Fatalf("site two lacks only %d partitions when the first has finished; it said that it was waiting: %v", lacking, waited)
	}
	last.crash()
	for _, s := range slices.Concat(sites["three"], sites["two"]) {
		s.expectAll()
	}
}
