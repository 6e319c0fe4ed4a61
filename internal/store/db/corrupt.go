package db

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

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
func (d *DB) readDurableOfDamaged() (DurableState, error) {
	if !d.corrupt {
		return d.ReadDurable()
	}
	state, err := readState(func(key []byte) ([]byte, bool, error) {
		value, closer, err := d.pebble.Get(key)
		if errors.Is(err, pebble.ErrNotFound) {
			return nil, false, nil
		} else if err != nil {
			return nil, false, err
		}
		value = bytes.Clone(value)
		return value, true, closer.Close()
	})
	if err == nil && state.Partitions == nil {
		err = pebble.ErrNotFound
	}
	return state, err
}
