package store

import (
	"fmt"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
)

func TestARebuildFillsTheCacheAsPartitionsArrive(t *testing.T) {
	simtest.Run(t, testARebuildFillsTheCacheAsPartitionsArrive)
}

// One source has no room for another stream, so the rebuild stops part of the way through.
func testARebuildFillsTheCacheAsPartitionsArrive(t *testing.T) {
	r := newRig(t)
	r.ChurnSmall(200)
	sources := r.startSite("two")
	for _, s := range sources {
		s.await(r.Last())
	}
	full := sources[1]
	for range cap(full.sender.Slots()) {
		full.sender.Slots() <- struct{}{}
	}
	r.log("one").base.Store(uint64(r.Last()))
	copied := r.start("one/store-0")
	early := copied.owned().Without(full.owned())
	if early.Len() == 0 || early == copied.owned() {
		t.Fatalf("the store needs only one source for %v", copied.owned())
	}
	r.eventually("the partitions that have arrived are warm", func() bool {
		database := copied.databases.Current()
		return database != nil && database.Partitions().Rebuilding && database.WarmPartitions() == early
	})

	// The log must keep those records current while the rest is awaited.
	last := r.ChurnSmall(50)
	r.eventually("the store has followed the log", func() bool { return copied.databases.Current().Applied().Index == last })
	v, err := copied.databases.Current().View(last)
	if err != nil {
		t.Fatal(err)
	}
	state, keys, known := r.StateAt(last), storetest.KeysIn(early), 0
	for _, key := range keys {
		if value, ok := v.DB.Whitebox().CachedIn(v, key); ok {
			if known++; string(value) != string(state[string(key)]) {
				t.Errorf("%q is cached as %q, want %q", key, value, state[string(key)])
			}
		}
	}
	if v.Close(); known <= len(keys)*9/10 {
		t.Errorf("only %d of %d keys are cached", known, len(keys))
	}

	for range cap(full.sender.Slots()) {
		<-full.sender.Slots()
	}
	copied.awaitCached()
	copied.expectAll()
}

// The accounts are small, so the cache gets them from the comparison: by difference if few have changed, and else in whole ranges.
func TestACatchUpCachesExactlyTheAccountsThatExist(t *testing.T) {
	var accounts [][]byte
	for i := 0; len(accounts) < 1000; i++ {
		if key := fmt.Appendf(nil, "%ccrowd-%07d", engine.NamespaceAccount, i); cluster.PartitionOf(cluster.KnownSecret, key) == 0 {
			accounts = append(accounts, key)
		}
	}
	for _, changed := range []int{20, 900} {
		t.Run(fmt.Sprint(changed), func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				a := newAbsence(t)
				a.tuning.CompareRecords = 300
				a.meddle(0, func([]byte) verdict { time.Sleep(time.Millisecond); return forward })
				change := func(count int) {
					var effects []engine.Effect
					for n, i := range a.Random.Perm(len(accounts))[:count] {
						if effects = append(effects, engine.Effect{Key: accounts[i]}); n%4 > 0 {
							effects[n].Value = fmt.Appendf(nil, "%040x", a.Random.Uint64())
						}
					}
					a.add(effects)
				}
				change(len(accounts))
				a.leave()
				change(changed)
				s := a.comeBack(a.disk)
				for back := a.Last(); s.Status().Applied.Index < back || !s.Status().Serving; time.Sleep(20 * time.Millisecond) {
					change(2)
				}
				s.await(a.Last())
				d := s.databases.Current()
				a.eventually("the cache is filled", func() bool { return d.WarmPartitions() == s.owned() })
				v, err := d.View(a.Last())
				if err != nil {
					t.Fatal(err)
				}
				defer v.Close()
				state, known := a.StateAt(a.Last()), 0
				for _, key := range accounts {
					if value, ok := d.Whitebox().CachedIn(v, key); ok {
						if known++; string(value) != string(state[string(key)]) {
							t.Errorf("%q is cached as %q, want %q", key, value, state[string(key)])
						}
					}
				}
				if exist := len(accounts) * 3 / 4; known < exist*9/10 {
					t.Errorf("only %d of %d accounts are cached", known, len(accounts))
				}
			})
		})
	}
}
