package store

import (
	"errors"

	"holdout/internal/cluster"
)

// Damage is in a few blocks, and leaves most partitions whole. So a damaged database that nobody
// can replace is read through, and supplies those: to peers, and to the store's own rebuild.
//
// Invariant: a database that may be damaged offers only what it has read to the end, and as of what a
// crash would leave. Peers give up their own data on the strength of an offer.

// Salvage is what a database can supply, also once it has been set aside and opened again.
type Salvage struct {
	at    AppliedState
	sound cluster.PartitionSet
}

// isDamaged tells damage from the other reasons to condemn a replica, which leave nothing to trust.
func (d *DB) isDamaged() bool { return errors.Is(d.quarantined(), errDamaged) }

// startSalvage reads every partition, once and in the background.
func (database *DB) startSalvage() {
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
		had := d.Partitions.readable(d.applied.Index)
		sound := Filter(had, func(p cluster.Partition) bool { return database.closing.Err() == nil && database.readsThrough(p) })
		if database.closing.Err() == nil {
			database.log.Info("has read through a database that is out of service", "sound_partitions", sound.Len(), "of", had.Len())
			database.salvage.Store(&Salvage{d.applied, sound})
		}
	}()
}

func (d *DB) readsThrough(p cluster.Partition) bool {
	v, err := d.view(latest)
	if err != nil {
		return false
	}
	defer v.close()
	return v.has(p) && v.ThrottledScan(d.closing, 0).partition(p, func([]byte, record) error { return nil }) == nil
}

// checkSendable is why a partition must not be sent, if it must not.
func (d *DB) checkSendable(p cluster.Partition) error {
	if s := d.salvage.Load(); s != nil && s.sound.Has(p) && d.isDamaged() {
		return nil
	}
	return d.quarantined()
}

// salvaged is what sift has found, or nil if it has not finished.
func (d *DB) salvaged() *Salvage { return d.salvage.Load() }
