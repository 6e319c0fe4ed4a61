package store

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/db"
	"holdout/internal/store/storeconf"
	"holdout/internal/wire"
)

func TestAnExactReadGetsOldVersions(t *testing.T) {
	simtest.Run(t, testAnExactReadGetsOldVersions)
}

func testAnExactReadGetsOldVersions(t *testing.T) {
	r := newRig(t)
	r.tuning.KeepVersions = time.Hour
	s := r.start("one/store-0")
	last := r.Churn(100)
	s.await(last)
	for at := db.Genesis; at <= last; at += 7 {
		answer := s.fetch(wire.Fetch{At: at, Exact: true, Keys: storetest.Universe})
		if err := r.Mismatch(storetest.Universe, answer); err != nil || answer.At != at {
			t.Fatalf("asked at %d, answered at %d: %v", at, answer.At, err)
		}
	}
}

func TestAReadWaitsForAStoreThatIsBehind(t *testing.T) {
	simtest.Run(t, testAReadWaitsForAStoreThatIsBehind)
}

func testAReadWaitsForAStoreThatIsBehind(t *testing.T) {
	r := newRig(t)
	r.tuning.FetchWait, r.tuning.KeepVersions = time.Hour, time.Hour
	s := r.start("one/store-0")
	at := r.Churn(5) + 3
	pending := s.ask(wire.Fetch{At: at, Exact: true, Keys: storetest.Universe[:2], Slots: []uint32{9, 4}})
	r.eventually("the read waits", func() bool {
		s.waiting.mu.Lock()
		defer s.waiting.mu.Unlock()
		return len(s.waiting.fetches) == 1
	})
	r.Churn(10)
	answer := <-pending
	if err := r.Mismatch(storetest.Universe[:2], answer); err != nil || answer.At != at || !slices.Equal(answer.Slots, []uint32{9, 4}) {
		t.Fatalf("%+v: %v", answer, err)
	}
}

func TestReadsThatCannotBeAnsweredFail(t *testing.T) {
	simtest.Run(t, testReadsThatCannotBeAnsweredFail)
}

func testReadsThatCannotBeAnsweredFail(t *testing.T) {
	r := newRig(t)
	r.tuning.FetchWait = 20 * time.Millisecond
	s := r.start("two/store-0")
	last := r.Churn(10)
	s.awaitFlushed(last)
	mine := storetest.KeysIn(s.owned())
	for want, f := range map[string]wire.Fetch{
		"behind":       {At: last + 1, Keys: mine},
		"not at":       {At: last - 1, Exact: true, Keys: mine},
		"does not own": {At: last, Keys: storetest.Universe},
		"partition 25": {At: last, Scan: &wire.Scan{From: cluster.Partition(255).FirstHash()}},
	} {
		if answer := s.fetch(f); !strings.Contains(answer.Failure, want) {
			t.Errorf("want %q, got %q", want, answer.Failure)
		}
	}
	if err := r.Mismatch(mine, s.fetch(wire.Fetch{At: last, Exact: true, Keys: mine})); err != nil {
		t.Errorf("with an empty window: %v", err)
	}
}

// The window is far too small for this load, so layers move to Pebble under the
// readers' feet. An answer may fail then, but never shows another position.
// It runs on the real clock, so that reads overlap the work of the writer.
func TestReadsAreExactOrFailWhileTheWindowMoves(t *testing.T) {
	r := newRig(t)
	r.cluster.Settings.StoreMemoryBytes = storeconf.MinMemoryBytes
	r.tuning.KeepVersions = time.Hour
	s := r.start("one/store-0")
	var answered, failed atomic.Int64
	var readers sync.WaitGroup
	done := func() bool { return answered.Load() >= 100 && failed.Load() >= 5 || t.Failed() }
	for range 4 {
		readers.Go(func() {
			for !done() {
				at := r.Last() - rand.N(min(r.Last(), 150))
				answer := s.fetch(wire.Fetch{At: at, Exact: true, Keys: storetest.Universe})
				if answer.Failure != "" {
					failed.Add(1)
				} else if err := r.Mismatch(storetest.Universe, answer); err != nil || answer.At != at {
					t.Errorf("asked at %d, answered at %d: %v", at, answer.At, err)
				} else if at > 200 {
					answered.Add(1)
				}
			}
		})
	}
	r.workUntil("enough reads were tried", func() bool {
		s.send(r.Apply(r.Last(), r.Churn(2)))
		s.await(r.Last())
		if used, limit := s.databases.Current().Whitebox().BufferBytes(); used > limit*3/2 {
			t.Errorf("the window has %d bytes of %d", used, limit)
		}
		return done()
	})
	readers.Wait()
}

func TestValuesOverTheLimit(t *testing.T) {
	simtest.Run(t, testValuesOverTheLimit)
}

func testValuesOverTheLimit(t *testing.T) {
	r := newRig(t)
	s := r.start("one/store-0")
	s.await(r.Add(engine.Effect{Key: storetest.Universe[0], Value: make([]byte, engine.MaxValueBytes)}))
	if answer := s.fetch(wire.Fetch{Keys: slices.Repeat(storetest.Universe[:1], 100)}); !answer.TooLarge || answer.Values != nil {
		t.Fatalf("got %d values", len(answer.Values))
	}
}

func TestScanListsClientKeysInHashOrder(t *testing.T) {
	simtest.Run(t, testScanListsClientKeysInHashOrder)
}

func testScanListsClientKeysInHashOrder(t *testing.T) {
	r := newRig(t)
	r.Churn(100)
	stores := r.startSite("two")
	r.tuning.KeepVersions = time.Hour
	for i, s := range stores { // some records in Pebble, and some in the window
		stores[i] = s.restartOn(s.crashAfterFlush())
	}
	at := r.Churn(30)
	r.Churn(30)

	var want, got [][]byte
	state := r.StateAt(at)
	for _, key := range storetest.Universe {
		if key[0] == engine.NamespaceKey && state[string(key)] != nil {
			want = append(want, key)
		}
	}
	slices.SortFunc(want, func(a, b []byte) int { return cmp.Compare(cluster.KnownSecret.Hash(a), cluster.KnownSecret.Hash(b)) })
	for from := uint64(0); ; {
		s := stores[cluster.PartitionOfHash(from).StoreNumber(len(stores))]
		s.await(r.Last())
		answer := s.fetch(wire.Fetch{At: at, Exact: true, Scan: &wire.Scan{From: from, Limit: 97}})
		if err := r.Mismatch(answer.Keys, answer); err != nil || len(answer.Keys) > 97 {
			t.Fatalf("%d keys: %v", len(answer.Keys), err)
		}
		if got, from = append(got, answer.Keys...), answer.Next; from == 0 {
			break
		}
	}
	if !slices.EqualFunc(got, want, bytes.Equal) {
		t.Fatalf("scanned %d keys, want %d in hash order", len(got), len(want))
	}
}

func TestEveryAccountIsListedOnceByAStoreThatRemembersItsCursorsAndByOneThatDoesNot(t *testing.T) {
	simtest.Run(t, testEveryAccountIsListedOnce)
}

func testEveryAccountIsListedOnce(t *testing.T) {
	r := newRig(t)
	r.Churn(100)
	stores := r.startSite("two")
	for i, s := range stores { // some records in Pebble, and some in memory
		stores[i] = s.restartOn(s.crashAfterFlush())
	}
	at := r.Churn(30)
	var want, got []string
	for key, value := range r.StateAt(at) {
		if key[0] == engine.NamespaceAccount && value != nil {
			want = append(want, key)
		}
	}
	for from, pages := uint64(0), 0; ; pages++ {
		n := cluster.PartitionOfHash(from).StoreNumber(len(stores))
		if pages%100 == 50 {
			stores[n] = stores[n].restartOn(stores[n].crashAfterFlush())
		}
		stores[n].await(at)
		limit := 1 + pages%4
		answer := stores[n].fetch(wire.Fetch{At: at, Scan: &wire.Scan{From: from, Limit: limit, Accounts: true}})
		if err := r.Mismatch(answer.Keys, answer); err != nil || len(answer.Keys) > limit || answer.Next%(1<<wire.ScanSlackBits) != 0 {
			t.Fatalf("%d accounts, up to %x: %v", len(answer.Keys), answer.Next, err)
		}
		for _, key := range answer.Keys {
			got = append(got, string(key))
		}
		if from = answer.Next; from == 0 {
			break
		}
	}
	if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		t.Fatalf("%d accounts were listed, and there are %d", len(got), len(want))
	}
	madeUp := stores[0].fetch(wire.Fetch{At: at, Scan: &wire.Scan{From: 12345 << wire.ScanSlackBits, Limit: 1, Accounts: true}})
	if string(madeUp.Keys[0]) != got[0] {
		t.Errorf("a cursor that no page has ended at gives %q, and not the first of its partition", madeUp.Keys)
	}
}
