package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/store/ids"
	"holdout/internal/store/sums"
)

// Pebble and the archive reach their files through package sums, which opens none that another database wrote.

func (r *replica) openSums() {
	files, dir := r.shelf.files, r.shelf.current()
	isTable := func(name string) bool { return strings.HasSuffix(name, ".sst") }
	listed := func(name string) bool { return isTable(name) || ids.MayLackSalt(name, r.salted != nil && r.salted()) }
	r.sums = sums.Open(files, dir, listed, func(name string, bytes int64) bool {
		if !isTable(name) {
			return ids.SoundWithoutSalt(files, dir, name, bytes)
		}
		return r.readTable(files, name, (*sstable.Reader).ValidateBlockChecksums) == nil
	})
	r.pacer.FS = r.sums
}

// adoptFiles does not keep a store from starting on a full disk. The next table saves the list.
func (r *replica) adoptFiles() {
	files := r.settled.Unsalted()
	levels, _ := r.db.SSTables()
	for _, t := range slices.Concat(levels...) {
		if info, err := r.sums.Stat(r.sums.PathJoin(r.shelf.current(), nameOfTable(t))); err == nil {
			files[nameOfTable(t)] = info.Size()
		}
	}
	if err := r.sums.Adopt(files); err != nil {
		r.log.Warn("the list of the store's own files could not be saved", "why", err)
	}
}

func nameOfTable(t pebble.SSTableInfo) string { return t.BackingSSTNum.String() + ".sst" }

func (r *replica) readTable(files vfs.FS, name string, read func(*sstable.Reader) error) error {
	file, err := files.Open(files.PathJoin(r.shelf.current(), name))
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, r.tableOptions)
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(read(reader), reader.Close())
}

var errOtherBounds = errors.New("does not begin and end where Pebble's MANIFEST says, so one of the two is another store's")

// checkFiles comes while Pebble is open only for reading.
func (r *replica) checkFiles() (err error) {
	var kept uint64
	if value, closer, err := r.db.Get(ownerKey); err == nil {
		kept, _ = binary.Uvarint(value)
		_ = closer.Close()
	}
	if err = r.checkTables(); err == nil {
		r.owner, err = r.sums.Claim(kept)
	}
	return err
}

// checkTables finds those that are another database's, and a MANIFEST that is: Pebble compares only their sizes.
// Other damage is left to whoever reads it.
func (r *replica) checkTables() error {
	levels, err := r.db.SSTables()
	for _, t := range slices.Concat(levels...) {
		if info, err := r.sums.Stat(r.sums.PathJoin(r.shelf.current(), nameOfTable(t))); err != nil || uint64(info.Size()) != t.Size && !t.Virtual {
			continue // Pebble refuses it
		}
		why := r.readTable(r.sums, nameOfTable(t), func(reader *sstable.Reader) error { return checkBounds(reader, t) })
		if errors.Is(why, errOtherBounds) || errors.Is(why, sums.ErrForeign) && !r.wreck { // a wreck does without such a table
			return damaged(why)
		}
	}
	return err
}

// checkBounds passes over a bound that a deletion of a range has set.
func checkBounds(reader *sstable.Reader, t pebble.SSTableInfo) error {
	it, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	differs := func(key, bound pebble.InternalKey) bool {
		return !t.Virtual && bound.Kind() != pebble.InternalKeyKindRangeDelete && (key.Trailer != bound.Trailer || string(key.UserKey) != string(bound.UserKey))
	}
	first := it.First()
	other := first != nil && differs(first.K, t.Smallest)
	if last := it.Last(); other || last != nil && differs(last.K, t.Largest) {
		err = fmt.Errorf("%s %w", nameOfTable(t), errOtherBounds)
	}
	return errors.Join(err, it.Close())
}
