package digest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/wire"
)

type fetched map[string][]byte

func (f fetched) Lookup(key []byte) ([]byte, bool) { return f[string(key)], true }

const now = engine.Uptime(10 * time.Hour)

// settle makes ids that are remembered for an hour from a time.
func settle(t testing.TB, prefix string, count int, at engine.Uptime) []engine.Effect {
	x := engine.NewExecutor(fetched{}, engine.Entry{Times: engine.Times{Uptime: at}}, time.Hour, cluster.KnownSecret)
	for i := range count {
		command, err := engine.Parse(bytes.Fields(fmt.Appendf(nil, "RELEASE %s%d", prefix, i)))
		if err != nil {
			t.Fatal(err)
		}
		x.Run(command)
	}
	return x.Finish().Effects
}

func roomy(t testing.TB) Scratch {
	return Scratch{vfs.Default, filepath.Join(t.TempDir(), "scratch"), func() bool { return true }}
}

func sum(t testing.TB, runHashes int, lists ...[]engine.Effect) wire.Sums {
	records := slices.Concat(lists...)
	rand.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
	s := New(cluster.KnownSecret, engine.Times{Uptime: now}, roomy(t), func() error { return nil })
	defer s.Close()
	s.settled.runHashes = runHashes
	for _, r := range records {
		if err := s.Add(r.Key, r.Value, r.Due); err != nil {
			t.Fatal(err)
		}
	}
	sums, err := s.Sum()
	if err != nil {
		t.Fatal(err)
	}
	return sums
}

func TestOnlyTheMeaningCounts(t *testing.T) {
	live, lapsed := settle(t, "live", 1000, now), settle(t, "old", 300, now-engine.Uptime(2*time.Hour))
	rest := []engine.Effect{{Key: []byte("aalice"), Value: []byte("1")}, {Key: []byte("kname"), Value: []byte("v"), Due: 5}}
	want := sum(t, defaultRunHashes, live, rest)
	if want[wire.SettledIDs].Count != 1000 || want[wire.Accounts].Count != 1 || want[wire.Keys].Count != 1 {
		t.Fatalf("counted %v", want)
	}
	for _, runHashes := range []int{defaultRunHashes, 1000, 37, 1} {
		if got := sum(t, runHashes, live, rest, lapsed, live[:500], live[:7]); got != want {
			t.Errorf("in runs of %d, repeats or lapsed ids changed the digest from %v to %v", runHashes, want, got)
		}
		for what, other := range map[string][]engine.Effect{
			"a missing id":             slices.Concat(live[1:], rest),
			"a repeat for another id":  slices.Concat(live[1:], live[1:2], rest),
			"an id with two outcomes":  slices.Concat(live, settle(t, "live", 1, now+engine.Uptime(time.Minute)), rest),
			"another balance":          slices.Concat(live, rest[1:], []engine.Effect{{Key: rest[0].Key, Value: []byte("2")}}),
			"a key that never expires": slices.Concat(live, rest[:1], []engine.Effect{{Key: rest[1].Key, Value: rest[1].Value}}),
		} {
			if sum(t, runHashes, other) == want {
				t.Errorf("in runs of %d, %s went unnoticed", runHashes, what)
			}
		}
	}
}

func TestIDsHaveTheSameSumWithoutAScratchFile(t *testing.T) {
	live := settle(t, "live", 1000, now)
	records := slices.Concat(live, settle(t, "old", 300, now-engine.Uptime(2*time.Hour)), live[:500])
	ids := IDs{Secret: cluster.KnownSecret, Horizon: now, Scratch: Scratch{HasRoom: func() bool { return false }}, GoOn: func() error { return nil }}
	ids.Walk = func(visit func(key, value []byte) bool) error {
		for _, r := range records {
			if !visit(r.Key, r.Value) {
				break
			}
		}
		return nil
	}
	want := sum(t, defaultRunHashes, live)[wire.SettledIDs]
	for _, perPass := range []uint64{idsPerPass, 1000, 37} {
		if got, err := ids.sum(10, perPass); got != want || err != nil {
			t.Errorf("in passes of %d the sum is %v, %v; want %v", perPass, got, err, want)
		}
	}
}

// BenchmarkSettledID includes the id's share of sorting and merging.
func BenchmarkSettledID(b *testing.B) {
	id := settle(b, "01234567890123456789012345678901", 1, now)[0]
	s := New(cluster.KnownSecret, engine.Times{Uptime: now}, roomy(b), func() error { return nil })
	defer s.Close()
	for i := range b.N {
		id.Key[1], id.Key[2], id.Key[3], id.Key[4] = byte(i), byte(i>>8), byte(i>>16), byte(i>>24)
		s.Add(id.Key, id.Value, 0)
	}
	if sums, err := s.Sum(); err != nil || sums[wire.SettledIDs].Count != uint64(b.N) {
		b.Fatal(sums, err)
	}
}
