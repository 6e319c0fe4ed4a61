package sequencer

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"holdout/internal/engine"
)

// Each write's value is its number, so a map can tell which should be left.
func TestVersionsAgreeWithAMapAsTheyGrowAndShrink(t *testing.T) {
	var v versions
	var last, dropped int
	twin, random := map[string]int{}, rand.New(rand.NewPCG(1, 2))
	someKey := func() []byte { return fmt.Append(nil, random.IntN(1<<random.IntN(16))) }
	for _, keep := range []int{0, 10, 30_000, 100, 3000, 0} {
		for range 40_000 {
			key := someKey()
			last++
			v.pushAll([]engine.Effect{{Key: key, Value: fmt.Append(nil, last)}})
			twin[string(key)] = last
			excess := min(max(0, v.len()-keep), 3)
			v.drop(excess)
			dropped += excess

			key = someKey()
			v.warm([]uint64{0, engine.Hash(key)})
			got, want := v.latest(key, engine.Hash(key)), twin[string(key)]
			if (got != nil) != (want > dropped) || got != nil && string(got.Value) != fmt.Sprint(want) {
				t.Fatalf("with %d to %d left, %s is %+v; it was last written at %d", dropped+1, last, key, got, want)
			}
		}
	}
	if len(v.ring) != minVersions {
		t.Errorf("empty again, it keeps room for %d", len(v.ring))
	}
}
