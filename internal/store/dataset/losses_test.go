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

func TestAnOldIDDoesNotStandInForALostOneWithItsFingerprint(t *testing.T) {
	const old, later = 7<<ignoredBits | 1, 7<<ignoredBits | 2
	inherited := []uint64{old}
	if !Lost([]uint64{old}).Without(inherited).None() {
		t.Error("an inherited id counts as lost")
	}
	if Lost([]uint64{old, later}).Without(inherited).None() || Lost([]uint64{later}).With([]uint64{old}).Without(inherited).None() {
		t.Error("the later id does not count as lost")
	}
}
