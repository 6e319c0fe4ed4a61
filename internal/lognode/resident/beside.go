package resident

import (
	"iter"
	"sync"

	"holdout/internal/engine"
)

// Half of an entry's time goes to accounts that already have a slot in which their new record fits. Such a write changes
// nothing but its slot. So for a large entry a second goroutine makes those, while the first writes all that is no account.
//
// Invariant: until the second goroutine has finished, the first changes no table of accounts. It then writes the accounts that were left over.
//
// Invariant: the effects of one key are written in their order, since an effect is left over if an earlier one of its key may have been.

// leastEffectsBeside take about 300 µs, which is worth waking a thread for.
const leastEffectsBeside = 2048

func isAccount(key []byte) bool { return len(key) > 0 && key[0] == engine.NamespaceAccount }

// writeBeside is writeAll on two goroutines.
func (c *Cache) writeBeside(effects []engine.Effect, hashes []uint64, reuse *Sample) {
	var accounts overwriter
	var beside sync.WaitGroup
	beside.Go(func() {
		for effects, hashes := range chunksOf(effects, hashes, true) {
			accounts.overwrite(c, effects, hashes)
		}
	})
	for effects, hashes := range chunksOf(effects, hashes, false) {
		c.writeAll(effects, hashes, reuse)
	}
	c.unlocked(beside.Wait)
	c.copyDebt = max(c.copyDebt-accounts.written*slotsPerWrite, 0)
	c.writeAll(accounts.left, accounts.leftHashes, reuse)
}

// chunksOf yields either the effects of accounts or all the others, with their hashes, up to keysPerLock at a time.
func chunksOf(effects []engine.Effect, hashes []uint64, accounts bool) iter.Seq2[[]engine.Effect, []uint64] {
	return func(yield func([]engine.Effect, []uint64) bool) {
		var picked [keysPerLock]engine.Effect
		var pickedHashes [keysPerLock]uint64
		n := 0
		for i := range effects {
			if isAccount(effects[i].Key) == accounts {
				picked[n], pickedHashes[n] = effects[i], hashes[i]
				n++
			}
			if n == keysPerLock || i == len(effects)-1 {
				if !yield(picked[:n], pickedHashes[:n]) {
					return
				}
				n = 0
			}
		}
	}
}

// overwriter is the second goroutine's state.
type overwriter struct {
	written    int
	left       []engine.Effect
	leftHashes []uint64
	mayBeLeft  [4096]bool // by the low bits of the hash
}

// overwrite takes the cache's lock only for the writes themselves.
func (o *overwriter) overwrite(c *Cache, effects []engine.Effect, hashes []uint64) {
	var prints [keysPerLock]fingerprint
	var hints [keysPerLock]int
	c.prepareWrites(effects, hashes, prints[:], hints[:])
	var tables [keysPerLock]*table // nil for an effect that is left over
	for i := range effects {
		p, record, left := c.partitionOf(hashes[i]), effects[i].Value, &o.mayBeLeft[hashes[i]%uint64(len(o.mayBeLeft))]
		at, found := p.accounts.findAt(hints[i], prints[i])
		if *left = *left || !found || !p.accounts.takesInPlace(at, record) || p.changed != nil; *left {
			o.left, o.leftHashes = append(o.left, effects[i]), append(o.leftHashes, hashes[i])
		} else {
			tables[i], hints[i] = &p.accounts, at
			o.written++
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, t := range tables[:len(effects)] {
		if t != nil {
			t.set(hints[i], prints[i], effects[i].Value)
		}
	}
}
