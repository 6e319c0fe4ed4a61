package db

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/logpos"
	"holdout/internal/store/keyspace"
)

// A tombstone for each write to an inherited partition doubles what Pebble must flush and compact, for as long as the
// store waits for its turn. Yet a chunk needs only those of the writes after its own index, and there are seldom any.
// So since format.Fourth a write-back saves one list for each partition, and a chunk that is older turns that into tombstones.
//
// Invariant: each record that the log has given Pebble, in a partition that MarksWrites, has a tombstone or is in a list
// whose index is no lower than its write's.

// addWrittenList adds the list of some paths of a partition, which the log wrote at or before an index.
func (b *batch) addWrittenList(p cluster.Partition, through logpos.Index, paths [][]byte) {
	b.scratch = b.scratch[:0]
	for _, path := range paths {
		b.scratch = codec.AppendBytes(b.scratch, path)
	}
	b.set(keyspace.WrittenListKey(p, through), b.scratch)
}

// markWritesAfter replaces the lists that may have later writes than a chunk by tombstones. It needs the committing lock.
func (d *DB) markWritesAfter(c arrivingChunk) error {
	p, after := c.partition, c.exactAt
	if !c.TouchesPebble() || !d.Partitions().Inherited.Partitions.Has(p) {
		return nil
	}
	lists, err := d.pebble.NewIter(&pebble.IterOptions{LowerBound: keyspace.WrittenListKey(p, after+1), UpperBound: keyspace.TombstoneSpan(p).High})
	if err != nil {
		return err
	}
	for ok := lists.First(); ok && err == nil; ok = lists.Next() {
		err = d.expandWrittenList(lists.Key(), codec.NewReader(lists.Value()))
	}
	return errors.Join(err, lists.Close())
}

func (d *DB) expandWrittenList(key []byte, list *codec.Reader) error {
	b := d.newBatch(2 * list.Len())
	for list.Len() > 0 {
		path := list.Bytes()
		if len(path) < keyspace.PlainHeadBytes {
			return errors.Join(Damaged("a list of the log's writes is malformed"), b.pebble.Close())
		}
		b.addTombstone(path)
	}
	_ = b.pebble.Delete(key, nil)
	return d.writeBatch(b)
}

func (b *batch) addTombstone(path []byte) {
	b.scratch = keyspace.AppendTombstone(b.scratch[:0], path)
	b.set(b.scratch, nil)
}
