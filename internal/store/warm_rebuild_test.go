package store

import (
	"testing"

	"holdout/internal/lab/simtest"
)

func TestARebuildFillsTheCacheAsPartitionsArrive(t *testing.T) {
	simtest.Run(t, testARebuildFillsTheCacheAsPartitionsArrive)
}

// One source has no room for another stream, so the rebuild stops part of the way through.
func testARebuildFillsTheCacheAsPartitionsArrive(t *testing.T) {
	r := newRig(t)
	r.churnSmall(200)
	sources := r.startSite("two")
	for _, s := range sources {
		s.await(r.last())
	}
	full := sources[1]
	for range cap(full.sender.slots()) {
		full.sender.slots() <- struct{}{}
	}
	r.log("one").base.Store(uint64(r.last()))
	copied := r.start("one/store-0")
	early := copied.owned().Without(full.owned())
	if early.Len() == 0 || early == copied.owned() {
		t.Fatalf("the store needs only one source for %v", copied.owned())
	}
	r.eventually("the partitions that have arrived are warm", func() bool {
		database := copied.databases.Current()
		return database != nil && database.Partitions().rebuilding && database.warmPartitions() == early
	})

	// The log must keep those records current while the rest is awaited.
	last := r.churnSmall(50)
	r.eventually("the store has followed the log", func() bool { return copied.databases.Current().applied().Index == last })
	v, err := copied.databases.Current().view(last)
	if err != nil {
		t.Fatal(err)
	}
	state, keys, known := r.stateAt(last), keysIn(early), 0
	for _, key := range keys {
		if value, ok := v.DB.whitebox().cachedIn(v, key); ok {
			if known++; string(value) != string(state[string(key)]) {
				t.Errorf("%q is cached as %q, want %q", key, value, state[string(key)])
			}
		}
	}
	if v.close(); known <= len(keys)*9/10 {
		t.Errorf("only %d of %d keys are cached", known, len(keys))
	}

	for range cap(full.sender.slots()) {
		<-full.sender.slots()
	}
	copied.awaitCached()
	copied.expectAll()
}
