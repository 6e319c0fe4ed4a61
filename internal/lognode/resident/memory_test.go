package resident

import (
	"bytes"
	"testing"
)

func TestALargerTableTakesOverThePagesOfAnOutgrownOneAndFindsThemCleared(t *testing.T) {
	var a allocator
	defer func() { a.spare.free() }()
	for _, step := range []struct {
		bytes     int
		takesOver bool
	}{
		{hugePageBytes + 4000, false}, {hugePageBytes + 9000, true}, {2 * hugePageBytes, true}, {2 * hugePageBytes, true},
		{hugePageBytes, false}, {5 * hugePageBytes, false}, {leastMappedBytes, false}, {6 * hugePageBytes, true},
	} {
		spare := a.spare.mapping
		m := a.allocate(step.bytes)
		if tookOver := m.mapping == spare; tookOver != step.takesOver {
			t.Errorf("%d bytes took over the spare: %v", step.bytes, tookOver)
		}
		if len(m.bytes) != step.bytes || bytes.Count(m.bytes, []byte{0}) != step.bytes {
			t.Fatalf("it has given %d bytes for %d, or some are not zero", len(m.bytes), step.bytes)
		}
		copy(m.bytes, bytes.Repeat([]byte{1}, step.bytes))
		a.keep(m)
	}
}
