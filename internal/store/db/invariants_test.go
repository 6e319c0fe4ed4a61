package db

import (
	"holdout/internal/logpos"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/wire"
)

func TestABrokenInvariantPanicsBeforeAnythingIsWritten(t *testing.T) {
	add := func(d *DB, term logpos.Term, index logpos.Index) {
		d.Whitebox().AddToBuffer(0, &wire.Applied{Position: logpos.Position{Term: term, Index: index}})
	}
	for name, mistake := range map[string]func(*DB){
		"a gap in the entries":      func(d *DB) { add(d, 2, 3) },
		"a term that falls":         func(d *DB) { add(d, 1, 2) },
		"a partition in two states": func(d *DB) { d.Amend(func(s *PartitionState) { s.BeginArrival(Only(7), 1) }) },
		"a segment that is skipped": func(d *DB) {
			d.buffer.Retire(0, d.buffer.Seal(0, 0, true).Last().Index, true)
			d.buffer.Drop()
			add(d, 2, 2)
			_ = d.Whitebox().WriteOldest()
		},
	} {
		t.Run(name, func(t *testing.T) {
			d, err := openOnly(t, vfs.NewMem())
			must(t, err)
			defer d.Close(false)
			d.Whitebox().StopWriter()
			add(d, 2, 1)
			defer func() {
				if recover() == nil || d.CommittedIndex() != 0 || d.Partitions().Arriving.Len() > 0 {
					t.Error("it was accepted")
				}
			}()
			mistake(d)
		})
	}
}
