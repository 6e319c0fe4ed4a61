package db

import (
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/reach"
	"holdout/internal/engine/schema"
	"holdout/internal/store/keyspace"
)

// PassOverDisputed has the searches for what is due leave out all that the leader cannot expire while some partitions are
// disputed. Such records stay at the head of the index, where they would fill every answer. Each is read only once in a dispute.
func (d *DB) PassOverDisputed(disputed cluster.PartitionSet) {
	d.expiry.mu.RLock() // every search comes here first, and must not wait for a slice of another
	changed := d.expiry.disputed != disputed
	if d.expiry.mu.RUnlock(); changed {
		d.expiry.mu.Lock()
		defer d.expiry.mu.Unlock()
		d.expiry.disputed, d.expiry.cleanBefore = disputed, [queues][]byte{}
	}
}

// isHeldUp applies the leader's own test of whether the expiry of a record needs a disputed partition.
func (p *expiryScan) isHeldUp(path []byte, r Record) bool {
	if p.disputed.Len() == 0 {
		return false
	}
	key := keyspace.KeyOfPath(path)
	var hold engine.View
	if keyspace.IsID(key) && schema.Sound(key, r.Value) {
		hold = oneRecord(r.Value)
	}
	return reach.Touches(engine.Sweep([][]byte{key}), p.disputed.KeysIn(p.replica.Secret), hold)
}

// oneRecord is the view of a command that has a single key.
type oneRecord []byte

func (r oneRecord) Lookup([]byte) ([]byte, bool) { return r, true }
