package store

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/sstable"

	"holdout/internal/store/damage"
)

// table is the file of one of Pebble's tables, as the MANIFEST describes it.
type table struct {
	name  string
	bytes uint64
}

// tablesOfManifest is for a database that is open only for reading. Pebble's SSTables
// would fail as a whole if one file were missing.
func (r *replica) tablesOfManifest() (tables []table) {
	for _, level := range r.db.DebugCurrentVersion().Levels {
		for t := range level.All() {
			tables = append(tables, table{name: t.TableBacking.DiskFileNum.String() + ".sst", bytes: t.TableBacking.Size})
		}
	}
	return tables
}

// checkSize stands in for Pebble's own check, whose error does not say that it is damage, or of which table.
func (r *replica) checkSize(t table) error {
	info, err := r.files.Stat(r.files.PathJoin(r.shelf.current(), t.name))
	if err == nil && uint64(info.Size()) != t.bytes {
		return damage.Errorf("%s has %d bytes, and was written with %d", t.name, info.Size(), t.bytes)
	}
	return err
}

// readTable opens a table's file, past Pebble's caches.
func (r *replica) readTable(name string, read func(*sstable.Reader) error) error {
	file, err := r.files.Open(r.files.PathJoin(r.shelf.current(), name))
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
