package idceiling

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"holdout/internal/codec"
)

func TestNoKeyThatWasAddedIsAboveTheCeiling(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	var halves [2]Ceiling
	var keys [][]byte
	for i := range 20_000 {
		key := []byte("i" + strings.Repeat("p", dice.IntN(3)*dice.IntN(25)))
		for range dice.IntN(6) {
			key = append(key, []byte{0, 1, 'a', 0xff}[dice.IntN(4)])
		}
		keys = append(keys, key)
		halves[i%2].Raise(key)
	}
	var merged Ceiling
	r := codec.NewReader(halves[0].Append(nil))
	if merged.Read(r); r.Finish() != nil {
		t.Fatal(r.Err())
	}
	merged.Merge(&halves[1])
	for _, key := range keys {
		if merged.IsBelow(key) {
			t.Fatalf("%q was added, and is called new", key)
		}
	}
}

func TestIDsThatRiseAreAboveTheCeilingBesideEachOther(t *testing.T) {
	var c Ceiling
	c.Raise([]byte("izzz-by-hand"))
	for n := 1; n < 20_000; n++ {
		for _, format := range []string{"i%d", "ipay:%012x-7000-8000", "irefund:%012x-7000-8000"} {
			key := fmt.Appendf(nil, format, n)
			if !c.IsBelow(key) && n >= 10_000 {
				t.Fatalf("%q is not proved new", key)
			}
			c.Raise(key)
		}
	}
}
