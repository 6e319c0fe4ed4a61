package db

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/codec"
	"holdout/internal/store/damage"
	"holdout/internal/store/storeconf"
)

// OpenCorrupt opens a database that Open has refused, as when a file is missing or cut short. It is
// quarantined from the start, and nothing in it changes. A read fails where it needs what is gone.
func OpenCorrupt(env storeconf.Environment) (*DB, error) {
	database, err := openWith(env, true, func(database *DB) error {
		d, err := database.readDurableOfDamaged()
		if err != nil {
			return err
		}
		database.buffer.floor, database.buffer.applied = d.Applied, d.Applied
		database.amended.Store(d.Partitions)
		database.durable.Store(d.Partitions)
		return database.openArchives(d.manifests)
	})
	if err != nil {
		return nil, err
	}
	database.quarantineReason.CompareAndSwap(nil, new(Damaged("it does not open")))
	close(database.written)
	close(database.cleanedUp)
	return database, nil
}

// openCorruptPebble does without the tables that are not what the MANIFEST describes.
// Such a file may be another table, whose checksums hold, so none of it may be read.
func (d *DB) openCorruptPebble(options *pebble.Options) error {
	refused := map[string]error{}
	options.FS = withoutTables{options.FS, refused}
	if err := d.openForReading(options); err != nil {
		return err
	}
	tables := d.tablesOfManifest()
	for i, err := range eachTable(tables, d.compareWithManifest) {
		if errors.Is(err, errOtherBounds) || err != nil && !damage.Is(err) { // a wrong MANIFEST would hide records that the tables have
			return errors.Join(err, d.pebble.Close())
		}
		refused[tables[i].Name] = err
	}
	return nil
}

// withoutTables refuses to open some tables, each for its own reason.
type withoutTables struct {
	vfs.FS
	refused map[string]error
}

func (w withoutTables) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if why := w.refused[w.PathBase(path)]; why != nil {
		return nil, why
	}
	return w.FS.Open(path, options...)
}

// readDurableOfDamaged is ReadDurable. In a corrupt database all is durable, so it can use Get, which
// stops at the newest table that has the key, where an iterator would need the older ones too.
func (database *DB) readDurableOfDamaged() (d DurableState, err error) {
	if !database.corrupt {
		return database.ReadDurable()
	}
	read := func(key []byte, decode func(*codec.Reader)) error {
		value, closer, err := database.pebble.Get(key)
		if err != nil {
			return err
		}
		in := codec.NewReader(value)
		decode(in)
		return errors.Join(in.Finish(), closer.Close())
	}
	for i := range datasets {
		// A dataset has no manifest until something of it has been sealed.
		if failure := read(manifestKey(i), func(in *codec.Reader) { d.manifests[i] = bytes.Clone(in.Rest()) }); !errors.Is(failure, pebble.ErrNotFound) {
			err = errors.Join(err, failure)
		}
	}
	return d, errors.Join(err,
		read(appliedKey, func(in *codec.Reader) { d.Applied = ReadAppliedState(in) }),
		read(partitionsKey, func(in *codec.Reader) { d.Partitions = readPartitionState(in) }))
}
