package transfer

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestASketchGivesTheExactDifferenceOrNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, size := range []int{0, 1, 2, 10, 100, 3000} {
		const trials = 100
		drained := map[bool]int{}
		for trial := range 2 * trials {
			fits := trial%2 == 0
			s := newSketch(cellsFor(float64(size)))
			if !fits {
				s = newSketch(max(cellsPerHash, size))
			}
			want := make([]uint64, size)
			for i := range want {
				common := random.Uint64()
				want[i] = random.Uint64()
				s.toggle(common)
				s.toggle(want[i])
				s.toggle(common)
			}
			s, err := decodeSketch(s.encode())
			if err != nil {
				t.Fatal(err)
			}
			if got, ok := s.drain(); ok {
				slices.Sort(got)
				slices.Sort(want)
				if drained[fits]++; !slices.Equal(got, want) {
					t.Fatalf("a sketch of %d cells gave %d hashes for a difference of %d", len(s), len(got), size)
				}
			}
		}
		if drained[true] < trials*9/10 || size >= 100 && drained[false] > 0 {
			t.Errorf("of %d differences of %d, %d came out of a sketch that fits, and %d out of one that is too small", trials, size, drained[true], drained[false])
		}
	}
}

func TestAMalformedSketchIsGivenUp(t *testing.T) {
	s := newSketch(minCells)
	s.toggle(7)
	s[s.cellOf(7, 0)] = cell{} // taking the hash out of the other cells puts it back into this one
	if hashes, ok := s.drain(); ok {
		t.Errorf("it gave %v", hashes)
	}
	for _, size := range []int{0, 1, cellBytes} {
		if _, err := decodeSketch(make([]byte, size)); err == nil {
			t.Errorf("%d bytes were taken for a sketch", size)
		}
	}
}
