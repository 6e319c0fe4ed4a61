package writeback

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestListsThatAreSortedAheadComeOutInOrder(t *testing.T) {
	const shards, leastRecordBytes = 8, 10
	lists, want, random := New(shards), map[string]string{}, rand.New(rand.NewPCG(1, 2))
	for n := range 2 * shards * leastBytesAhead / leastRecordBytes {
		shard := random.Uint32N(shards)
		key, value := fmt.Sprintf("%d:%05d", shard, random.IntN(5000)), fmt.Sprint(n)
		lists.Append(shard, []byte(key), []byte(value))
		want[key] = value
	}
	var keys []string
	for key, value := range lists.Sorted(func(uint32) bool { return true }) {
		if keys = append(keys, string(key)); string(value) != want[string(key)] {
			t.Fatalf("%s has the value %s, want %s", key, value, want[string(key)])
		}
	}
	if !slices.Equal(keys, slices.Sorted(maps.Keys(want))) {
		t.Errorf("%d keys came out of %d, or not in order", len(keys), len(want))
	}
}
