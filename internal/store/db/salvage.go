package db

import (
	"errors"

	"holdout/internal/cluster"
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
func (database *DB) StartSalvage() {
	if database.salvaging.Swap(true) {
		return
	}
	go func() {
		if !database.users.TryRLock() {
			return
		}
		defer database.users.RUnlock()
		d, err := database.readDurableOfDamaged()
		if err != nil || d.Partitions == nil {
			return
		}
		had := d.Partitions.Readable(d.Applied.Index)
		sound := Filter(had, func(p cluster.Partition) bool { return database.closing.Err() == nil && database.readsThrough(p) })
		if database.closing.Err() == nil {
			database.Log.Info("has read through a database that is out of service", "sound_partitions", sound.Len(), "of", had.Len())
			database.salvage.Store(&Salvage{d.Applied, sound})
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
