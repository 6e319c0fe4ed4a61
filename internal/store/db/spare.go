package db

import (
	"bytes"
	"slices"

	"holdout/internal/codec"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/lsm"
	"holdout/internal/store/mvcc"
)

// Without its position, its partitions' state and its manifests a damaged database can supply nothing. They take several blocks
// of a table. So each batch that writes one of those records also writes a spare, which lies in another block.
//
// Invariant: a spare is read only if all spares are as new as the receipt. An earlier binary leaves them as they are, and every
// write-back of this one renews them all.

// A spacer is as long as a block of Pebble's, so it ends the block that it is in. It takes next to no room once that is compressed.
var spacer = make([]byte, lsm.BlockBytes)

// setSpare also keeps the spares out of the blocks of their originals, and those out of the blocks of the partitions.
func (b *batch) setSpare(key, value []byte) {
	if _ = b.pebble.Set(keyspace.SpareKey(key), value, nil); bytes.Equal(key, keyspace.AppliedKey) {
		for _, at := range keyspace.SpacerKeys {
			b.set(at, spacer)
		}
	}
}

// hasSpare reports whether a key is one of those that readState reads.
func hasSpare(key []byte) bool {
	return len(key) > 0 && key[0] == keyspace.AppliedKey[0] && slices.ContainsFunc(stateKeys, func(k []byte) bool { return bytes.Equal(k, key) })
}

var stateKeys = func() [][]byte {
	keys := [][]byte{keyspace.AppliedKey, keyspace.PartitionsKey, keyspace.AccountFilesKey}
	for i := range datasets {
		keys = append(keys, manifestKey(i))
	}
	return keys
}()

// getOrSpare reads a record of the state. If that fails, it gives the first error unless there is a spare to trust.
func (d *DB) getOrSpare(get recordGetter) recordGetter {
	return func(key []byte) ([]byte, bool, error) {
		value, found, err := get(key)
		if err == nil || !d.sparesAreCurrent(get) {
			return value, found, err
		}
		if value, found, failure := get(keyspace.SpareKey(key)); failure == nil {
			return value, found, nil
		}
		return nil, false, err
	}
}

// sparesAreCurrent is false for an unfinished database, which has no position in its receipt to compare with.
func (d *DB) sparesAreCurrent(get recordGetter) bool {
	value, found, err := get(keyspace.SpareKey(keyspace.AppliedKey))
	if receipt, _ := d.Dir.Receipt(d.Dir.Current()); found && err == nil && receipt.Index > Genesis {
		in := codec.NewReader(value)
		spare := mvcc.ReadAppliedState(in)
		return in.Finish() == nil && (spare.Position == receipt || spare.Index > receipt.Index)
	}
	return false
}

// A recordGetter reads one of a database's own records.
type recordGetter func(key []byte) (value []byte, found bool, err error)
