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

// sifted is what a database can supply, also once it has been set aside and opened again.
type sifted struct {
	at    mark
	sound cluster.PartitionSet
}

// isDamaged tells damage from the other reasons to condemn a replica, which leave nothing to trust.
func (r *replica) isDamaged() bool { return errors.Is(r.condemned(), errDamaged) }

// sift reads every partition, once and in the background.
func (r *replica) sift() {
	if r.sifting.Swap(true) {
		return
	}
	go func() {
		if !r.users.TryRLock() {
			return
		}
		defer r.users.RUnlock()
		d, err := r.readDurableOfDamaged()
		if err != nil || d.holdings == nil {
			return
		}
		had := d.holdings.readable(d.mark.Index)
		sound := where(had, func(p cluster.Partition) bool { return r.closing.Err() == nil && r.readsThrough(p) })
		if r.closing.Err() == nil {
			r.log.Info("has read through a database that is out of service", "sound_partitions", sound.Len(), "of", had.Len())
			r.sifted.Store(&sifted{d.mark, sound})
		}
	}()
}

func (r *replica) readsThrough(p cluster.Partition) bool {
	v, err := r.view(latest)
	if err != nil {
		return false
	}
	defer v.close()
	return v.has(p) && v.stroll(r.closing, 0).through(p, func([]byte, record) error { return nil }) == nil
}

// withholds is why a partition must not be sent, if it must not.
func (r *replica) withholds(p cluster.Partition) error {
	if s := r.sifted.Load(); s != nil && s.sound.Has(p) && r.isDamaged() {
		return nil
	}
	return r.condemned()
}

// siftResult is what sift has found, or nil if it has not finished.
func (r *replica) siftResult() *sifted { return r.sifted.Load() }
