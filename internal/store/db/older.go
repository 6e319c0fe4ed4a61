package db

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/store/accountfiles"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/lsm"
)

// A store that follows the log from some index needs no record that was written after it. So a damaged copy
// may leave out the tables, and the runs of accounts, that hold only such records, and with them their bad blocks.
//
// Each batch writes the applied state, so the tables have earlier states too. Take one that is at or after the index,
// and in which the partition was already whole. Whatever has a sequence number from that of the next state on is of a later batch.

// WalkWithoutLaterTables is WalkRange for a reader who has all the writes after an index from the log, and for whom
// those prevail. It may visit outdated records of the keys that those writes touch, or leave such keys out.
func (v *View) WalkWithoutLaterTables(r Range, since logpos.Index, reached func(place []byte), visit func(key []byte, r Record) bool) error {
	s, err := r.span()
	if err != nil {
		return err
	}
	later := accountfiles.Epoch{Era: v.At.Term.Era(), Index: since}
	seek := func(files *accountfiles.Snapshot, p cluster.Partition, from []byte) *accountfiles.Cursor {
		return files.SeekWithout(later, p, from)
	}
	inPebble := v.withoutLaterTables(r.Partition, since)
	err = walkOver(v.changesInMemory(s), func(visit visitor) error { return v.disk.walkWith(inPebble, seek, s, visit) }, rangeVisitor(reached, visit))
	if err != nil {
		return Damaged(err)
	}
	return nil
}

// withoutLaterTables returns a way to walk Pebble. That is the view's own if no table can be left out, or if
// the partition has been converted since the view was opened, so that the tables may lack its accounts.
func (v *View) withoutLaterTables(p cluster.Partition, since logpos.Index) func(span, visitor) error {
	tables := lsm.TablesOfManifest(v.DB.pebble)
	later, found := v.firstLaterSeq(tables, p, since)
	for i, files := range v.DB.accounts.each {
		found = found && files.Converted().Has(p) == v.disk.accounts[i].Converted().Has(p)
	}
	if !found {
		return func(s span, visit visitor) error { return walkPebble(v.disk.pebble, s, visit) }
	}
	tables = slices.DeleteFunc(tables, func(t lsm.DescribedTable) bool { return t.SmallestSeqNum >= later })
	return func(s span, visit visitor) error {
		var undecoded error
		err := v.DB.tableFiles().Merge(tables, s.Low, s.High, func(path []byte, version lsm.Version) bool {
			var record Record
			record, undecoded = keyspace.DecodeRecord(version.Value)
			return undecoded == nil && visit(path, record)
		})
		return cmp.Or(err, undecoded)
	}
}

// firstLaterSeq returns a sequence number from which on every write to a partition is one of the log's after an index.
func (v *View) firstLaterSeq(tables []lsm.DescribedTable, p cluster.Partition, since logpos.Index) (seq pebble.SeqNum, found bool) {
	type numberedState struct {
		DurableState
		seq pebble.SeqNum
	}
	var states []numberedState
	for _, t := range tables {
		var seq pebble.SeqNum
		state, _ := readState(func(key []byte) ([]byte, bool, error) {
			version, found := v.DB.tableFiles().Find(t, key)
			if bytes.Equal(key, keyspace.AppliedKey) {
				seq = version.Seq
			}
			return version.Value, found, nil
		})
		if state.Partitions != nil {
			states = append(states, numberedState{state, seq})
		}
	}
	slices.SortFunc(states, func(a, b numberedState) int { return cmp.Compare(a.seq, b.seq) })
	first := slices.IndexFunc(states, func(s numberedState) bool {
		return s.Applied.Index >= since && s.Applied.Term.Era() == v.At.Term.Era() && s.Partitions.has(p, s.Applied.Index) &&
			s.Partitions.Incarnation[p] == v.Partitions.Incarnation[p] && s.Partitions.Since[p] == v.Partitions.Since[p]
	})
	if first < 0 || first+1 == len(states) {
		return 0, false
	}
	return states[first+1].seq, states[first+1].seq > states[first].seq
}
