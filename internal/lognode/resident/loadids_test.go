package resident

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/logpos"
	"holdout/internal/wire"
)

// past is the settled ids of a store, oldest first, as only their hashes and times.
type past []wire.SettledID

// newPast spreads the times at which the ids are forgotten evenly over a retention.
func newPast(ids int, retention engine.Uptime) (p past) {
	dice := rand.New(rand.NewPCG(1, 2))
	for n := range ids {
		p = append(p, wire.SettledID{Hash: dice.Uint64(), ForgetAt: retention / engine.Uptime(ids) * engine.Uptime(n+1)})
	}
	return p
}

// page has no records, or some of the ids. The store's estimate of the rest is so many times the truth.
func (p past) page(q wire.Preload, estimate float64) *wire.Preloaded {
	const idsPerPage = 1000
	page := &wire.Preloaded{At: logpos.Position{Term: 1, Index: q.At}}
	if !q.IDs {
		return page
	}
	first, _ := binary.Uvarint(q.Cursor)
	next := min(int(first)+idsPerPage, len(p))
	for _, id := range p[first:next] {
		if q.Partitions.Has(cluster.PartitionOfHash(id.Hash)) {
			page.IDs = append(page.IDs, id)
		}
	}
	if next < len(p) {
		page.Cursor = binary.AppendUvarint(nil, uint64(next))
		page.IDsLeft = uint64(estimate * float64((len(p)-next)*q.Partitions.Len()/cluster.Partitions))
	}
	return page
}

// load runs the scans that are due. It calls goOn after each page of ids, and gives a scan up if that says so.
func (p past) load(c *Cache, partitions cluster.PartitionSet, estimate float64, goOn func() bool) error {
	for s := c.BeginScan(partitions); s != nil; s = c.BeginScan(partitions) {
		done, err := false, error(nil)
		for more := true; more; more = !done && err == nil && goOn() {
			done, err = s.Take(p.page(s.Request(), estimate))
		}
		if s.Close(); !done || err != nil {
			return err
		}
	}
	return nil
}

func always() bool { return true }

// missed counts the live ids that the cache would call new.
func (p past) missed(c *Cache) (count int) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, id := range p {
		if id.ForgetAt > c.horizon && c.partitionOf(id.Hash).knowsIDs() && c.filter.intact(c.horizon) && !c.filter.mayHave(id.Hash) {
			count++
		}
	}
	return count
}

func emptyCache(t testing.TB, budget int64) *Cache {
	c := New(secret, budget)
	c.Reset(logpos.Position{Term: 1, Index: 1})
	t.Cleanup(func() { c.Reset(logpos.Position{}) })
	return c
}

// The log's ids come at the rate at which the loaded ones are forgotten, and a few of them come during the load.
func TestAFilterThatWasLoadedBesidePaymentsNeedsNoMoreRoomThanItsIDs(t *testing.T) {
	const ids, steps, retention = 40_000, 100, time.Hour
	w := newWorld(t, 1, ids*bitsPerID/8*5/4)
	paid := 0
	pay := func(count int, uptime time.Duration) {
		for range count {
			paid++
			w.run("TRANSFER id%d payer shop 1", paid)
		}
		w.release(uptime)
	}
	w.executor.RaiseRetention(retention)
	w.run("OPEN payer %d", 10*ids)
	w.run("OPEN shop 0")
	pay(0, retention) // in which the old ids have settled
	pay(1, 0)
	w.cache.Reset(w.last.Position) // the store of this test has no accounts
	old := newPast(ids, schema.ForgetAt(w.state["iid1"]))
	if err := old.load(w.cache, cluster.AllPartitions(), 1, func() bool { pay(1, 0); return true }); err != nil {
		t.Fatal(err)
	}
	for step := range steps {
		if pay(ids/steps, retention/steps); !w.cache.filter.intact(w.cache.horizon) {
			t.Fatalf("after %d%% of a retention, the filter has lost ids: %+v", step, w.cache.Status())
		}
		if missed := old.missed(w.cache); missed > 0 {
			t.Fatalf("after %d%% of a retention, %d old ids pass for new", step, missed)
		}
	}
}

func TestLoadedIDsAreKeptWhateverTheStoreEstimates(t *testing.T) {
	old := newPast(20_000, 1<<40)
	for _, estimate := range []float64{0, 0.01, 1, 1e12} {
		c := emptyCache(t, 1<<20)
		if err := old.load(c, cluster.AllPartitions(), estimate, always); err != nil {
			t.Fatal(err)
		}
		if status := c.Status(); status.IDPartitions < cluster.Partitions || old.missed(c) > 0 {
			t.Errorf("with an estimate of %g, %d ids pass for new: %+v", estimate, old.missed(c), status)
		}
	}
}

func TestATrueEstimateMakesOneFullGeneration(t *testing.T) {
	old, c := newPast(20_000, 1<<40), emptyCache(t, ample)
	if err := old.load(c, cluster.AllPartitions(), 1, always); err != nil {
		t.Fatal(err)
	}
	if generations, bytes := len(c.filter.loaded[0].generations), c.Status().Bytes; generations != 1 || bytes > int64(len(old))*bitsPerID/8*17/16 {
		t.Errorf("%d ids take %d generations and %d bytes", len(old), generations, bytes)
	}
}

func TestAScanThatBreaksOffProvesNothingAndLeavesNothing(t *testing.T) {
	old, one := newPast(20_000, 1<<40), cluster.PartitionSet{1}
	for name, interrupt := range map[string]func(*Cache) (goOn bool){
		"the store fails":       func(*Cache) bool { return false },
		"the cache starts over": func(c *Cache) bool { c.Reset(c.Position()); return true },
		"a copy is ruled wrong": func(c *Cache) bool { c.Exclude(one); c.Exclude(cluster.PartitionSet{}); return true },
	} {
		for _, lastPage := range []int{1, 10, 19} {
			c, pages := emptyCache(t, 128<<10), 0
			err := old.load(c, cluster.AllPartitions(), 1, func() bool { pages++; return pages != lastPage || interrupt(c) })
			if status := c.Status(); err != nil && err != errObsolete || status.IDPartitions > 0 || status.Bytes > 0 {
				t.Errorf("%s after page %d: the scan gives %v, and the status is %+v", name, lastPage, err, status)
			}
			if err := old.load(c, cluster.AllPartitions(), 1, always); err != nil || c.Status().IDPartitions < cluster.Partitions || old.missed(c) > 0 {
				t.Errorf("%s after page %d: the next scan gives %v, and %d ids pass for new", name, lastPage, err, old.missed(c))
			}
		}
	}
}

func TestAPartitionThatIsLoadedAgainLeavesTheOthersTheirIDs(t *testing.T) {
	old, c := newPast(20_000, 1<<40), emptyCache(t, ample)
	for _, excluded := range []cluster.PartitionSet{{0b1}, {0b110}, {0b11}} {
		if err := old.load(c, cluster.AllPartitions(), 1, always); err != nil {
			t.Fatal(err)
		}
		c.Exclude(excluded)
		if status := c.Status(); status.IDPartitions != cluster.Partitions-excluded.Len() || status.IDs < int64(len(old))*9/10 || old.missed(c) > 0 {
			t.Fatalf("without %v, %d ids pass for new: %+v", excluded, old.missed(c), status)
		}
		c.Exclude(cluster.PartitionSet{})
		c.Recheck() // so that some partitions are due to be loaded, and others to be compared
	}
}

// Four stores are scanned at once, while the log's entries come, the cache starts over, and the leader reads.
func TestNoOldIDPassesForNewWhileManyScansLoad(t *testing.T) {
	for _, budget := range []int64{16 << 10, 128 << 10, ample} {
		t.Run(fmt.Sprint(budget), func(t *testing.T) {
			old, w := newPast(12_000, 1<<60), newWorld(t, 1, budget)
			id := "i" + w.pay("TRANSFER")
			w.release(0)
			settled := w.state[id]
			w.cache.Reset(w.last.Position)
			scanAll := func(meanwhile func()) {
				var scans sync.WaitGroup
				for store := range 4 {
					var partitions cluster.PartitionSet
					partitions[store] = ^uint64(0)
					scans.Go(func() {
						if err := old.load(w.cache, partitions, float64(store)/2, always); err != nil && err != errObsolete {
							t.Error(err)
						}
					})
				}
				meanwhile()
				scans.Wait()
			}
			for range 5 {
				scanAll(func() {
					for range 10 {
						effects := []engine.Effect{{Key: numberedKey('i', rand.Uint64()), Value: settled}}
						if w.cache.applyNext(effects, hashesOf(effects)); old.missed(w.cache) > 0 {
							t.Error("old ids pass for new")
						}
					}
					w.cache.Reset(w.cache.Position())
				})
			}
			scanAll(func() {})
			if status := w.cache.Status(); old.missed(w.cache) > 0 || status.Bytes > budget || (status.IDPartitions == cluster.Partitions) != (budget > 16<<10) {
				t.Errorf("%d ids pass for new: %+v", old.missed(w.cache), status)
			}
		})
	}
}

// A follower feeds its stores only now and then, so each request for a later position would wait for that.
// The store of this test stays at that position, so its pages have ever more records that the log has overwritten.
func TestAllPagesOfAPartitionAskForOnePosition(t *testing.T) {
	w := newWorld(t, 1, ample)
	for range 100 {
		w.open()
	}
	w.release(0)
	w.cache.Reset(w.last.Position)
	s := w.cache.BeginScan(used)
	defer s.Close()
	stale := *w
	stale.state = maps.Clone(w.state)
	var asked []logpos.Index
	for done, err := false, error(nil); !done; {
		request := s.Request()
		page := stale.page(request, 10)
		asked = append(asked, request.At)
		for range 10 {
			w.pay("TRANSFER")
		}
		w.release(0)
		if done, err = s.Take(page); err != nil {
			t.Fatal(err)
		}
	}
	if w.verify(); len(asked) < 3 || len(slices.Compact(asked)) > 1 {
		t.Errorf("the pages asked for %v", asked)
	}
}

// BenchmarkLoadIDs loads -ids of them, with a scan for each store and no network.
func BenchmarkLoadIDs(b *testing.B) {
	const idsPerPage = 40_000
	for _, stores := range []int{1, 2, 8} {
		b.Run(fmt.Sprint(stores, " stores"), func(b *testing.B) {
			for b.Loop() {
				c := emptyCache(b, 4*int64(*benchIDs))
				var scans sync.WaitGroup
				for store := range stores {
					scans.Go(func() {
						var partitions cluster.PartitionSet
						for p := store; p < cluster.Partitions; p += stores {
							partitions.Add(cluster.Partition(p))
						}
						s := c.BeginScan(partitions)
						for ; !s.Request().IDs; s = c.BeginScan(partitions) {
							_, _ = s.Take(&wire.Preloaded{At: c.Position()})
							s.Close()
						}
						defer s.Close()
						page := &wire.Preloaded{At: c.Position(), Cursor: []byte{1}, IDs: make([]wire.SettledID, idsPerPage)}
						for left := *benchIDs / stores; left > 0; left -= idsPerPage {
							for i := range page.IDs {
								page.IDs[i] = wire.SettledID{Hash: rand.Uint64(), ForgetAt: 1}
							}
							page.IDsLeft = uint64(left)
							_, _ = s.Take(page)
						}
					})
				}
				scans.Wait()
				c.Reset(logpos.Position{})
			}
			b.ReportMetric(float64(b.N**benchIDs)/b.Elapsed().Seconds()/1e6, "million/s")
		})
	}
}

// BenchmarkLoadAccounts loads -accounts of them from eight stores, likewise.
func BenchmarkLoadAccounts(b *testing.B) {
	const stores, recordsPerPage = 8, 32 << 10
	_, account, _ := filled(b, 0, 0)
	var records [cluster.Partitions][]engine.Effect
	for n := range uint64(*benchAccounts) {
		key := numberedKey('a', n)
		p := cluster.PartitionOf(secret, key)
		records[p] = append(records[p], engine.Effect{Key: key, Value: account})
	}
	for p := range records { // a page lies in one piece
		for i := range records[p] {
			records[p][i].Key = slices.Clone(records[p][i].Key)
		}
	}
	for b.Loop() {
		c := emptyCache(b, 100*int64(*benchAccounts))
		var scans sync.WaitGroup
		for store := range stores {
			scans.Go(func() {
				for p := store; p < cluster.Partitions; p += stores {
					var partition cluster.PartitionSet
					partition.Add(cluster.Partition(p))
					s := c.BeginScan(partition)
					for page := range slices.Chunk(records[p], recordsPerPage) {
						if _, err := s.Take(&wire.Preloaded{At: c.Position(), Records: page, Cursor: page[0].Key}); err != nil {
							b.Error(err)
						}
					}
					_, _ = s.Take(&wire.Preloaded{At: c.Position()})
					s.Close()
				}
			})
		}
		scans.Wait()
		c.Reset(logpos.Position{})
	}
	b.ReportMetric(float64(b.N**benchAccounts)/b.Elapsed().Seconds()/1e6, "million/s")
}
