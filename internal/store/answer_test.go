package store

import (
	"testing"

	"holdout/internal/engine"
	"holdout/internal/wire"
)

func TestAHugeAnswerGoesInPiecesThatFillEverySlot(t *testing.T) {
	answer := &wire.Fetched{At: 7}
	for slot := range 40 {
		answer.Slots = append(answer.Slots, uint32(slot))
		answer.Values = append(answer.Values, make([]byte, []int{engine.MaxValueBytes, 0, 100_000, 10}[slot%4]))
	}
	if !isHuge(answer) {
		t.Fatal("ten mebibytes do not count as huge")
	}
	filled := 0
	for _, piece := range chunksOf(answer) {
		if size := len(wire.Encode(piece)); size > engine.MaxValueBytes+answerChunkBytes || piece.At != answer.At {
			t.Fatalf("a piece of %d bytes is as of %d", size, piece.At)
		}
		for i, slot := range piece.Slots {
			if int(slot) != filled || len(piece.Values[i]) != len(answer.Values[slot]) {
				t.Fatalf("slot %d came in place of %d, with %d bytes", slot, filled, len(piece.Values[i]))
			}
			filled++
		}
	}
	if filled != len(answer.Slots) {
		t.Errorf("%d slots were filled", filled)
	}
}
