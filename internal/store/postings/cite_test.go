package postings

import (
	"math"
	"slices"
	"testing"

	"holdout/internal/posting"
	"holdout/internal/posting/stored"
)

// cursorsByCommand gives, for each posting of some blocks, the cursors of its command.
func cursorsByCommand(blocks ...[]byte) map[uint64][]posting.Cursor {
	commands, cursors := map[uint64][]posting.Cursor{}, []posting.Cursor(nil)
	var d posting.Decoder
	for _, block := range blocks {
		for d.Reset(block); d.Next(); {
			if d.Posting.StartsCommand {
				cursors = nil
			}
			cursors = append(cursors, d.Posting.Cursor)
			for _, c := range cursors {
				commands[c.Number] = cursors
			}
		}
	}
	return commands
}

func TestABlockIsReadOnceForAllWhoCiteIt(t *testing.T) {
	r := newRig(t, 1, 1)
	r.history.Multi = true
	var blocks [][]byte
	for i := range 6 {
		if r.grow(300, 4); i == 3 { // the others stay in memory
			r.appendAll()
			r.seal()
		}
		b, _ := stored.ParseBlock(r.records[i].Key, r.records[i].Value)
		blocks = append(blocks, b.Data)
	}
	snapshot, want := r.Snapshot().(Snapshot), cursorsByCommand(blocks...)
	defer snapshot.Close()
	for _, stride := range []uint64{1, 7, 100} {
		reader, total := snapshot.Reader(r.buffered, r.history.Times), 0
		for number := uint64(1); number <= r.history.Times.Postings; number += stride {
			for range 2 {
				value, readBytes, err := reader.Cite(stored.AppendCitationKey(nil, number, math.MaxInt32))
				r.must(err)
				c, _ := stored.ParseCitation(value)
				if got := cursorsByCommand(c.Command); !slices.Equal(got[number], want[number]) || len(got) != len(want[number]) {
					t.Fatalf("posting %d gave the command %v, want %v", number, got, want[number])
				}
				total += readBytes
			}
		}
		if once := len(slices.Concat(blocks...)); total != once {
			t.Errorf("citing one posting in %d read %d bytes, and the blocks have %d", stride, total, once)
		}
	}
}
