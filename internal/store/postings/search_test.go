package postings

import "testing"

func TestSearchAheadFindsEveryPlaceAndReadsOnlyWhatItHasAnnounced(t *testing.T) {
	for n := range 200 {
		for want := range n + 1 {
			announced := make([]bool, n)
			got := searchAhead(n, func(i int) { announced[i] = true }, func(i int) bool {
				if !announced[i] {
					t.Fatalf("place %d of %d was read without being announced", i, n)
				}
				return i >= want
			})
			if got != want {
				t.Fatalf("found %d of %d, want %d", got, n, want)
			}
		}
	}
}
