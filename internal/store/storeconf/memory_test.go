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
