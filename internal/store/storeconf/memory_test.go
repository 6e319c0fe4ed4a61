package storeconf

import "testing"

func TestTheSharesOfMemoryLeaveRoomForTheProgram(t *testing.T) {
	for memory := int64(256 << 20); memory <= 1<<40; memory += memory / 3 {
		b := DivideMemory(memory)
		if spent := b.Records + b.Cache + b.IDs + b.heap + programBytes; spent > memory || spent < memory*9/10 || b.Buffer > b.heap/2 {
			t.Errorf("of %d bytes, %d are spent: %+v", memory, spent, b)
		}
	}
}

// A mixed flood took the smallest store that far past its shares, even with malloc trimmed.
func TestEvenTheSmallestStoreKeepsAReserve(t *testing.T) {
	const memory, excess = 256 << 20, 24 << 20
	if b := DivideMemory(memory); b.Records+b.Cache+b.IDs+b.heap+programBytes+excess > memory {
		t.Errorf("the shares are %+v", b)
	}
}
