package db

import (
	"encoding/binary"
	"slices"

	"holdout/internal/codec"
	"holdout/internal/logpos"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/mvcc"
)

// A store's lineage is the last position that it applied in each term before its current one.
//
// Two stores can have equal counts of writes and yet different writes, if old disks once elected a leader.
// A log tells those apart while it sends them entries. Once the log is lost, only their lineages can prove that
// one store has passed through the position at which the other stands.
//
// The end of a term is written in the same batch as the first applied state after it, and never changed, so what is
// on the disk is true of the data beside it, in a checkpoint too. A lineage may have gaps: it began anew at
// a whole copy in release 1.2.0, and release 1.1.0 neither reads nor adds to it. A gap only means that less can be proved.

// termEndPrefix is followed by the position's index, in big-endian order.
const termEndPrefix = "mterm"

// reportedTerms bounds the lineage in a survey's answer.
const reportedTerms = 4096

// termEnds lists the terms that end as a store goes from one position through some later ones.
func termEnds(from logpos.Position, marks []AppliedState) (ends []logpos.Position) {
	for _, state := range marks {
		if state.Index <= from.Index {
			continue
		}
		if state.Term != from.Term && from.Index > 0 {
			ends = append(ends, from)
		}
		from = state.Position
	}
	return ends
}

// termEndRecord is how Pebble keeps the end of a term.
func termEndRecord(end logpos.Position) keyValue {
	return keyValue{binary.BigEndian.AppendUint64([]byte(termEndPrefix), uint64(end.Index)), logpos.AppendPosition(nil, end)}
}

// setTermEnds writes those ends of terms that are before an index.
func (b *batch) setTermEnds(ends []logpos.Position, before logpos.Index) {
	for _, end := range ends {
		if end.Index < before {
			r := termEndRecord(end)
			b.set(r.key, r.value)
		}
	}
}

// AdoptLineage gives a new database the lineage of a peer that has passed through its position. Nothing may have been applied yet.
func (d *DB) AdoptLineage(ends []logpos.Position) error {
	if len(ends) == 0 {
		return nil
	}
	b := d.newBatch(0)
	b.setTermEnds(ends, d.Applied().Index)
	if err := d.commit(b, true); err != nil {
		return err
	}
	return d.pebble.Flush()
}

// Lineage lists the latest terms first. It leaves out what cannot be read, since the store may be needed all the same.
func (v *View) Lineage() []logpos.Position {
	var ends []logpos.Position
	if v.disk.pebble.SeekGE(keyspace.AppliedKey) && slices.Equal(v.disk.pebble.Key(), keyspace.AppliedKey) {
		from := mvcc.ReadAppliedState(codec.NewReader(v.disk.pebble.Value())).Position
		if v.unwritten.through.Index > from.Index {
			from, ends = v.unwritten.through.Position, v.unwritten.termEnds
		}
		ends = slices.Concat(ends, termEnds(from, v.buffered.States()))
		slices.Reverse(ends)
	}
	v.disk.pebble.SetBounds([]byte(termEndPrefix), []byte(termEndPrefix+"\xff"))
	defer v.disk.pebble.SetBounds(nil, nil)
	for ok := v.disk.pebble.Last(); ok && len(ends) < reportedTerms; ok = v.disk.pebble.Prev() {
		in := codec.NewReader(v.disk.pebble.Value())
		if end := logpos.ReadPosition(in); in.Finish() == nil {
			ends = append(ends, end)
		}
	}
	return ends
}
