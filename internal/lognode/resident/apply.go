package resident

import (
	"bytes"
	"fmt"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/keyset"
	"holdout/internal/engine/schema"
	"holdout/internal/wire"
)

// Apply takes the released entry that follows the cache's position, with the cluster.KeyHash of each effect's key.
// Only the goroutine that calls Reset may call it.
func (c *Cache) Apply(e *wire.Applied, hashes []uint64) {
	defer c.change()()
	if c.at.Index == 0 || e.Position.Index != c.at.Index+1 {
		panic(fmt.Sprintf("resident: the cache is at %v, and was given the entry at %v", c.at, e.Position))
	}
	c.advancing, c.latestTerm = true, e.Position.Term
	reuse := Sample{At: c.at, horizon: e.Horizon()}
	var prints [keysPerLock]fingerprint
	var hints [keysPerLock]int
	for effects := range slices.Chunk(e.Effects, keysPerLock) {
		c.unlocked(func() {
			c.prepareWrites(effects, hashes, prints[:], hints[:])
			for i := range effects {
				if c.mayReuseID(effects[i].Key, prints[i]) {
					reuse.Keys = append(reuse.Keys, bytes.Clone(effects[i].Key))
				}
			}
		})
		hashes = hashes[len(effects):]
		for i := range effects {
			c.write(effects[i].Key, prints[i], hints[i], effects[i].Value)
		}
	}
	c.moveTo(e.Position)
	c.ended.follow(&e.Times)
	offer(c.reuses, reuse)
	c.horizon = max(c.horizon, e.Horizon()) // the voting core's entries have none
	c.dropForgotten(c.horizon)
}

// mayReuseID reports whether an effect is the first to write an id, though the filter seems to have that id.
func (c *Cache) mayReuseID(key []byte, f fingerprint) bool {
	p := c.partitionOf(f.hash)
	if len(key) == 0 || key[0] != engine.NamespaceID || !p.holds.complete || !c.filter.covers(key, c.horizon) || !c.filter.mayHave(f.hash) {
		return false
	}
	_, isOpenHold := p.holds.find(f)
	return !isOpenHold
}

// Reuses delivers the ids that an entry has taken for new, and that the filter seemed to have. A store must
// have no record of them at the sample's position. Nearly all are the filter's false positives.
//
// So every log checks every id against its own filter, and a leader whose filter has lost one is found out by the others.
func (c *Cache) Reuses() <-chan Sample { return c.reuses }

// prepareWrites gives the keys' fingerprints and likely slots, and loads the memory that their writes will change.
func (c *Cache) prepareWrites(effects []engine.Effect, hashes []uint64, prints []fingerprint, hints []int) {
	var lines prefetcher
	for i := range effects {
		prints[i] = fingerprint{hashes[i], uint32(keyset.Hash(effects[i].Key))}
		c.prefetch(effects[i].Key, prints[i].hash, &lines)
	}
	lines.flush()
	for i := range effects {
		hints[i] = c.locate(effects[i].Key, prints[i].hash, &lines)
	}
	lines.flush()
}

// prefetch is for all that the cache has of a key.
func (c *Cache) prefetch(key []byte, hash uint64, lines *prefetcher) {
	t := c.partitionOf(hash).tableOf(key)
	if t == nil {
		return
	}
	switch t.prefetch(hash, lines); {
	case key[0] != engine.NamespaceID:
	case c.filter.covers(key, c.horizon):
		c.filter.prefetch(hash, lines)
	default:
		c.filter.prefetchFrom(len(c.filter.generations)-1, hash, lines) // to which it will be added
	}
}

// locate is the second round, once the lines of prefetch have been loaded. It gives a hint for table.findAt.
func (c *Cache) locate(key []byte, hash uint64, lines *prefetcher) (hint int) {
	if t := c.partitionOf(hash).tableOf(key); t != nil {
		return t.locate(hash, lines)
	}
	return noHint
}

// write applies one effect. A hold that is settled enters the filter before it leaves its table, since the leader may look in between.
func (c *Cache) write(key []byte, f fingerprint, hint int, record []byte) {
	p := c.partitionOf(f.hash)
	t := p.tableOf(key)
	if t == nil {
		c.ended.note(key, f.hash)
		return
	}
	if key[0] == engine.NamespaceID {
		c.expired.note(f, record, !c.excluded.Has(cluster.PartitionOfHash(f.hash)))
		if forgetAt := schema.ForgetAt(record); forgetAt != 0 {
			c.addID(f.hash, forgetAt)
			c.filter.newest().ceiling.Raise(key)
			record = nil
		}
	}
	if p.changed != nil {
		p.changed[f] = struct{}{}
	}
	if record == nil {
		c.remove(t, f)
	} else if !c.excluded.Has(cluster.PartitionOfHash(f.hash)) {
		c.putAt(p, t, hint, f, record, true)
	}
}
