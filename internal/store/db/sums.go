package db

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/cluster"
	"holdout/internal/store/keyspace"
)

// A database saves the sums of its datasets, so that a comparison with another store need not read them again.
//
// Invariant: sums reach Pebble only in a batch that has the manifests of the archives. So no crash, checkpoint or heir
// has the sum of a record that it lacks, or keeps a sum that a later record has made void.

// unsavedSums has the records for the next such batch, with nil for a deletion. It is used under the committing lock.
type unsavedSums map[string][]byte

func (u unsavedSums) moveTo(own []keyValue) []keyValue {
	for key, value := range u {
		own = append(own, keyValue{[]byte(key), value})
	}
	clear(u)
	return own
}

func postingSumsKey(p cluster.Partition) string {
	return string(append(slices.Clone(keyspace.PostingSumsPrefix), byte(p)))
}

// PostingSums returns what was last saved for a partition's postings and its index of statements, or nil.
// It returns nil too if the partition has been dropped since the view was opened.
func (v *View) PostingSums(p cluster.Partition) (saved []byte, err error) {
	d := v.DB
	d.committing.Lock()
	defer d.committing.Unlock()
	if !v.stillHolds(p) {
		return nil, nil
	}
	if unsaved, ok := d.unsavedSums[postingSumsKey(p)]; ok {
		return unsaved, nil
	}
	value, closer, err := d.pebble.Get([]byte(postingSumsKey(p)))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, d.Check(err)
	}
	defer closer.Close()
	return bytes.Clone(value), nil
}

// SavePostingSums takes sums of what the view has in its archives.
func (v *View) SavePostingSums(p cluster.Partition, sums []byte) {
	v.DB.committing.Lock()
	defer v.DB.committing.Unlock()
	if v.stillHolds(p) {
		v.DB.unsavedSums[postingSumsKey(p)] = sums
	}
}

func (v *View) stillHolds(p cluster.Partition) bool {
	return v.DB.Partitions().HeldIn(v.Partitions).Has(p)
}

// voidPostingSums needs the committing lock.
func (d *DB) voidPostingSums(p cluster.Partition) { d.unsavedSums[postingSumsKey(p)] = nil }

// voidSumsBefore precedes the ingestion of a chunk. Only an inherited partition can have sums, and those end at its position.
// So they stay, unless the chunk has earlier postings, or the position is of another era and counts for nothing.
func (d *DB) voidSumsBefore(p cluster.Partition, c Chunk) {
	in := d.Partitions().Inherited
	if !in.Partitions.Has(p) {
		return
	}
	touched := in.From.Postings == 0
	for _, r := range slices.Concat(c.archived[PostingBlocks], c.archived[StatementIndex]) {
		touched = touched || !MayFollow(r.Key, r.Value, in.From.Times)
	}
	if touched {
		d.voidPostingSums(p)
	}
}
