package db

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/store/damage"
	"holdout/internal/store/lsm"
	"holdout/internal/store/storeconf"
)

// Damage usually touches a few blocks, and leaves most partitions whole. So a damaged database that no peer can
// replace is salvaged: it is read through, and offers its whole partitions to peers and to the store's own rebuild.
//
// Invariant: a database that may be damaged offers only the partitions that it has read to the end, and only as of
// what a crash would leave. Peers give up their own data because of an offer.

// Salvage is what a database can offer, also once it has been set aside and opened again.
type Salvage struct {
	At    AppliedState
	Sound cluster.PartitionSet
}

// IsDamaged tells damage from the other reasons to quarantine a database, which leave nothing to trust.
func (d *DB) IsDamaged() bool { return errors.Is(d.Quarantined(), ErrDamaged) }

// StartSalvage reads every partition, once and in the background.
func (d *DB) StartSalvage() {
	if d.salvaging.Swap(true) {
		return
	}
	go func() {
		if !d.users.TryRLock() {
			return
		}
		defer d.users.RUnlock()
		state, err := d.readDurableOfDamaged()
		if err != nil || state.Partitions == nil {
			return
		}
		had := state.Partitions.Readable(state.Applied.Index)
		sound := Filter(had, func(p cluster.Partition) bool { return d.closing.Err() == nil && d.readsThrough(p) })
		if d.closing.Err() == nil {
			d.Log.Info("has read through a database that is out of service", "sound_partitions", sound.Len(), "of", had.Len())
			d.salvage.Store(&Salvage{state.Applied, sound})
		}
	}()
}

func (d *DB) readsThrough(p cluster.Partition) bool {
	v, err := d.View(Latest)
	if err != nil {
		return false
	}
	defer v.Close()
	return v.Has(p) && v.ThrottledScan(d.closing, 0).Partition(p, func([]byte, Record) error { return nil }) == nil
}

// CheckSendable is why a partition must not be sent, if it must not.
func (d *DB) CheckSendable(p cluster.Partition) error {
	if s := d.salvage.Load(); s != nil && s.Sound.Has(p) && d.IsDamaged() {
		return nil
	}
	return d.Quarantined()
}

// Salvaged is what StartSalvage has found, or nil if it has not finished.
func (d *DB) Salvaged() *Salvage { return d.salvage.Load() }

// OpenCorrupt opens a database that Open has refused, as when a file is missing or cut short. It is
// quarantined from the start, and nothing in it changes. A read fails where it needs what is gone.
func OpenCorrupt(env storeconf.Environment) (*DB, error) {
	d, err := openWith(env, true, func(d *DB) error {
		state, err := d.readDurableOfDamaged()
		if err != nil {
			return err
		}
		d.buffer.StartAt(state.Applied)
		d.amended.Store(state.Partitions)
		d.durable.Store(state.Partitions)
		return d.openFiles(state)
	})
	if err != nil {
		return nil, err
	}
	d.quarantineReason.CompareAndSwap(nil, new(Damaged("it does not open")))
	close(d.written)
	close(d.cleanedUp)
	close(d.tended)
	close(d.summed)
	return d, nil
}

// openCorruptPebble does without the tables that are not what the MANIFEST describes.
// Such a file may be another table, whose checksums hold, so none of it may be read.
func (d *DB) openCorruptPebble(options *pebble.Options) error {
	refused := map[string]error{}
	options.FS = withoutTables{options.FS, refused}
	if err := d.openForReading(options); err != nil {
		return err
	}
	tables := lsm.TablesOfManifest(d.pebble)
	for i, err := range lsm.EachTable(tables, d.tableFiles().CompareWithManifest) {
		if errors.Is(err, lsm.ErrOtherBounds) || err != nil && !damage.Is(err) { // a wrong MANIFEST would hide records that the tables have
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

// readDurableOfDamaged is ReadDurable with the spares. In a corrupt database all is durable, so it can use Get, which
// stops at the newest table that has the key, where an iterator would need the older ones too.
func (d *DB) readDurableOfDamaged() (DurableState, error) {
	read := func(get recordGetter) (DurableState, error) { return readState(d.getOrSpare(get)) }
	if !d.corrupt {
		return d.readDurableWith(read)
	}
	state, err := read(func(key []byte) ([]byte, bool, error) {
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
