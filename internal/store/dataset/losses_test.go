package dataset

import (
	"slices"
	"testing"
)

func TestCommonLosses(t *testing.T) {
	of := func(fingerprints ...uint64) Losses { return Losses{fingerprints: fingerprints} }
	unknown := Losses{Unknown: true}
	for _, c := range []struct{ a, b, want Losses }{
		{of(1, 2), of(3), of()}, {of(1, 2), of(2, 3), of(2)}, {of(1), unknown, of(1)}, {of(), unknown, of()}, {unknown, unknown, unknown},
	} {
		for _, got := range []Losses{c.a.Common(c.b), c.b.Common(c.a)} {
			if got.Unknown != c.want.Unknown || !slices.Equal(got.fingerprints, c.want.fingerprints) {
				t.Errorf("%v and %v have %v in common", c.a, c.b, got)
			}
		}
	}
}
