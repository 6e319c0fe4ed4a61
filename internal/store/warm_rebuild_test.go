package store

import (
	"testing"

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
