package lognode

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/api/scrubapi"
	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/lognode/feed"
	"holdout/internal/logpos"
	"holdout/internal/store/checkpoint"
	"holdout/internal/store/db"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/storedir"
)

func (r *rig) storeEnvironment(store cluster.Process) storeconf.Environment {
	return storeconf.Environment{
		Secret: cluster.KnownSecret, Dir: storedir.Dir{Files: vfs.Default, Root: r.config(store).Dir},
		Budget: storeconf.DivideMemory(storeconf.MinMemoryBytes), Tuning: storeconf.DefaultTuning,
		Clock: simtest.Clock(), Log: slog.New(slog.DiscardHandler), Stop: func(err error) { r.t.Error(err) },
	}
}

// openDatabase opens that of a stopped store.
func (r *rig) openDatabase(store cluster.Process) *db.DB {
	return must(db.Open(r.storeEnvironment(store), db.AppliedState{}, nil))
}

// plantWrongRecord gives a stopped store a record that no other has, with every checksum right.
func (r *rig) plantWrongRecord(store cluster.Process, candidate func(n int) engine.Effect) {
	d := r.openDatabase(store)
	n := 0
	for !r.cluster.PartitionsOf(store).Has(cluster.PartitionOf(cluster.KnownSecret, candidate(n).Key)) {
		n++
	}
	check(d.Whitebox().Plant(candidate(n)))
	check(d.Close(true))
}

// scrubAll orders a pass once every store is in service, and returns it when nothing is left to repair.
func (r *rig) scrubAll() scrubapi.Pass {
	var leader *Server
	r.await("a log leads", func() bool {
		for _, log := range r.logs {
			if log.leadership.Load() != nil {
				leader = log
			}
		}
		return leader != nil
	})
	released := scrubWorld{leader}.Released()
	for store := range r.cluster.AllStores() {
		r.await(fmt.Sprint(store, " serves"), func() bool {
			report := leader.stores.Living()[store]
			return report.Serving && report.Applied.Index > released
		})
	}
	number := leader.scrubber.Order()
	r.await("the scrub has ended", func() bool {
		return leader.scrubber.Status().Last.Number >= number && leader.layout.Current().Ruled().Len() == 0
	})
	return leader.scrubber.Status().Last
}

// awaitOtherLeader follows the stop of dal's store, which costs dal the lead. scrubAll watches one leader, so that must be over first.
func (r *rig) awaitOtherLeader() {
	r.await("another site leads", func() bool {
		return r.logs["ash/log"].leadership.Load() != nil || r.logs["chi/log"].leadership.Load() != nil
	})
	r.await("dal has stepped down", func() bool { return r.logs["dal/log"].leadership.Load() == nil })
}

// putBackImage has a wrong record repaired, and then starts its store on the disk from before. It reports if the record is back.
// The absent stores are down until the store serves again.
func putBackImage(t *testing.T, candidate func(n int) engine.Effect, absent ...cluster.Process) error {
	const spoiled = "dal/store-0"
	r := newRigWith(t, func(*cluster.Cluster) {}, "ash", "chi", "dal")
	r.start(r.cluster.Processes()...)
	r.write(r.register(1), 1, "SET a 1")
	r.scrubAll()
	r.stop(spoiled)
	r.awaitOtherLeader()
	r.plantWrongRecord(spoiled, candidate)
	folder, image := r.config(spoiled).Dir, filepath.Join(t.TempDir(), "image")
	check(os.CopyFS(image, os.DirFS(folder)))
	r.start(spoiled)
	pass := r.scrubAll()
	r.await(fmt.Sprintf("the repair is recorded, after %+v", pass), func() bool {
		store, _ := r.logs["dal/log"].layout.Current().Store(spoiled)
		return store.Repaired.Index != 0
	})
	t.Logf("the first pass found %d differences", pass.Differing)

	before, _ := r.logs["dal/log"].stores.Last(spoiled)
	r.stop(append(absent, spoiled)...)
	check(os.RemoveAll(folder))
	check(os.Rename(image, folder))
	r.start(spoiled)
	if len(absent) > 0 {
		r.await("it has replayed its log", func() bool {
			report, _ := r.logs["dal/log"].stores.Last(spoiled)
			return report.Start != before.Start && report.Serving && report.Applied.Index >= before.Applied.Index
		})
		r.start(absent...)
	}
	if pass = r.scrubAll(); pass.Differing != 0 || pass.Copies != 3*cluster.Partitions {
		return fmt.Errorf("it serves its wrong copy again: %+v", pass)
	}
	return nil
}

func TestADiskImageFromBeforeARepairDoesNotServeItsWrongCopy(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		record := func(n int) engine.Effect { return engine.Effect{Key: storetest.Universe[n], Value: []byte("wrong")} }
		if err := putBackImage(t, record); err != nil {
			t.Error(err)
		}
	})
}

func TestADiskImageFromBeforeARepairDoesNotServeASurplusID(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		id := func(n int) engine.Effect { return storetest.LastIDEffect(1, time.Hour, fmt.Sprint("RELEASE hold", n)) }
		if err := putBackImage(t, id); err != nil {
			t.Error(err)
		}
	})
}

func TestADiskImageFromBeforeARepairIsReplacedFromAWholeLogWithoutAPeer(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		record := func(n int) engine.Effect { return engine.Effect{Key: storetest.Universe[n], Value: []byte("wrong")} }
		if err := putBackImage(t, record, "ash/store-0", "chi/store-0"); err != nil {
			t.Error(err)
		}
	})
}

func TestARepairedStoreReplaysItsWholeLogWithoutAPeer(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const repaired = "dal/store-0"
		r := newRigWith(t, func(*cluster.Cluster) {}, "ash", "chi", "dal")
		r.start(r.cluster.Processes()...)
		stream := r.register(1)
		const valueBytes = 64 << 10
		for n := range uint64((feed.Window + 2) * feed.MaxApplyBytes / valueBytes) { // so that the store reports in mid-replay
			r.write(stream, n+1, fmt.Sprintf("SET a %0*d", valueBytes, n))
		}
		r.scrubAll()
		r.stop(repaired)
		r.awaitOtherLeader()
		r.plantWrongRecord(repaired, func(n int) engine.Effect { return engine.Effect{Key: storetest.Universe[n], Value: []byte("wrong")} })
		r.start(repaired)
		r.scrubAll()
		log := r.logs["dal/log"]
		var repair logpos.Index
		r.await("the repair is recorded", func() bool {
			store, _ := log.layout.Current().Store(repaired)
			repair = store.Repaired.Index
			return repair != 0
		})
		before, _ := log.stores.Last(repaired)

		r.stop("ash/store-0", "chi/store-0", repaired)
		check(os.RemoveAll(r.config(repaired).Dir))
		r.start(repaired)
		r.await("it has replayed its log", func() bool {
			report, _ := log.stores.Last(repaired)
			return report.Start != before.Start && report.Serving && report.Applied.Index >= repair
		})
	})
}

// The store's disk is as a replay would leave it on its way to the repair, and has then lost its tables.
func TestARepairedStoreThatIsDamagedInMidReplayBeginsAgainWithoutAPeer(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const repaired = "dal/store-0"
		r := newRigWith(t, func(*cluster.Cluster) {}, "ash", "chi", "dal")
		r.start(r.cluster.Processes()...)
		r.write(r.register(1), 1, "SET a 1")
		r.scrubAll()
		r.stop(repaired)
		r.awaitOtherLeader()
		folder, halfway := r.config(repaired).Dir, filepath.Join(t.TempDir(), "halfway")
		check(os.CopyFS(halfway, os.DirFS(folder)))
		r.plantWrongRecord(repaired, func(n int) engine.Effect { return engine.Effect{Key: storetest.Universe[n], Value: []byte("wrong")} })
		r.start(repaired)
		r.scrubAll()
		log := r.logs["dal/log"]
		r.await("the repair is recorded", func() bool { return log.layout.Current().LastRepair(repaired).Index != 0 })
		repair := log.layout.Current().LastRepair(repaired).Index
		before, _ := log.stores.Last(repaired)

		r.stop("ash/store-0", "chi/store-0", repaired)
		check(os.RemoveAll(folder))
		check(os.Rename(halfway, folder))
		d := r.openDatabase(repaired)
		d.Amend(func(parts *db.PartitionState) { parts.BegunAfter = repair })
		check(d.Close(true))
		for _, table := range must(filepath.Glob(filepath.Join(d.Dir.Current(), "*.sst"))) {
			check(os.Truncate(table, 0))
		}
		check(os.RemoveAll(filepath.Join(d.Dir.Current(), storedir.CheckpointsDir)))
		r.start(repaired)
		r.await("it has replayed its log", func() bool {
			report, _ := log.stores.Last(repaired)
			return report.Start != before.Start && report.Serving && report.Applied.Index >= repair
		})
	})
}

// The store's neighbour is down, so a recovery of its site would go back to that very checkpoint.
func TestADecisionBarsAWrongCopyThatALiveStoreKeepsOnlyInACheckpoint(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRigWith(t, func(c *cluster.Cluster) { c.Sites[2].Copies = 2; c.Sites[2].Deal() }, "ash", "chi", "dal", "sea")
		r.start(r.cluster.Processes()...)
		r.write(r.register(1), 1, "SET a 1")
		r.scrubAll()
		wrong := engine.Effect{Key: storetest.KeysIn(r.cluster.PartitionsOf("sea/store-0"))[0], Value: []byte("wrong")}
		p := cluster.PartitionOf(cluster.KnownSecret, wrong.Key)

		r.await("dal is to keep one copy", func() bool {
			for _, log := range r.logs {
				if changed, _ := log.requests.ChangeLayout(t.Context(), planner.Change{Site: "dal", Copies: 1}); changed.Layout != nil {
					return true
				}
			}
			return false
		})
		log, dropper, neighbour := r.logs["dal/log"], cluster.Process("dal/store-0"), cluster.Process("dal/store-1")
		r.await("one store is to drop the partition", func() bool {
			dropper, neighbour = neighbour, dropper
			return !log.layout.Current().PartitionsOf(dropper).Has(p)
		})
		r.stop(neighbour)
		r.await("it has done so", func() bool {
			report, _ := log.stores.Last(dropper)
			return !report.Feed.Has(p)
		})

		r.stop("sea/store-0")
		r.plantWrongRecord("sea/store-0", func(int) engine.Effect { return wrong })
		r.start("sea/store-0")
		r.await("the wrong copy has lost", func() bool {
			for _, log := range r.logs {
				if status := log.scrubber.Status(); log.leadership.Load() != nil && status.Last.Number == status.Begun {
					log.scrubber.Order()
				}
			}
			return log.layout.Current().Ruled().Has(p)
		})
		r.await("only the neighbour is suspect", func() bool {
			return slices.Equal(log.layout.Current().RulingOn(p).Suspects, []cluster.Process{neighbour})
		})
		r.stop(dropper)
		d := must(checkpoint.OpenDB(r.storeEnvironment(dropper), db.AppliedState{}, nil))
		defer d.Close(false)
		for _, past := range checkpoint.Of(d).Ranges() {
			if past.Partitions.Has(p) {
				t.Errorf("the store is not suspect, but its checkpoint at index %d has a copy that may be the loser's twin", past.From)
			}
		}
	})
}
