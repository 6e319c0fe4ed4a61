package resident

import (
	"slices"

	"holdout/internal/engine"
	"holdout/internal/logpos"
	"holdout/internal/wire"
)

// ReadAccounts answers for those of a read's keys that are accounts which the cache knows as of exactly a position.
// The answer is what a store would say of them. It has no slots if there are none, and others has the places of all other keys, in order.
func (c *Cache) ReadAccounts(keys [][]byte, at logpos.Position) (answer *wire.Fetched, others []uint32) {
	accounts := make([]uint32, 0, len(keys))
	for place, key := range keys {
		if len(key) > 0 && key[0] == engine.NamespaceAccount {
			accounts = append(accounts, uint32(place))
		} else {
			others = append(others, uint32(place))
		}
	}
	r := reading{keys: keys, at: at, space: make([]byte, 0, usualRecordBytes*len(accounts)), others: others}
	r.answer = &wire.Fetched{Slots: accounts[:0], Values: make([][]byte, 0, len(accounts))}
	for some := range slices.Chunk(accounts, keysPerLock) {
		c.readSome(&r, some)
	}
	slices.Sort(r.others)
	return r.answer, r.others
}

// reading is a call of ReadAccounts that is under way.
type reading struct {
	keys   [][]byte
	at     logpos.Position
	answer *wire.Fetched
	others []uint32
	space  []byte // for the answer's values
}

func (c *Cache) readSome(r *reading, places []uint32) {
	var hashes [keysPerLock]uint64
	var checks [keysPerLock]uint32
	for i, place := range places {
		hashes[i], checks[i] = c.secret.Hash(r.keys[place]), uint32(engine.Hash(r.keys[place]))
	}
	c.prepareReads(r.keys, places, hashes[:])

	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.advancing || c.at.Index != r.at.Index || c.at.Term != r.at.Term || c.times.Time == 0 {
		r.others = append(r.others, places...)
		return
	}
	a := r.answer
	a.At, a.Term, a.Mark, a.Times = c.at.Index, c.at.Term, c.at.Mark, c.times
	first := len(a.Slots)
	for i, place := range places {
		record, known := c.lookUp(r.keys[place], fingerprint{hashes[i], checks[i]})
		if !known {
			r.others = append(r.others, place)
			continue
		}
		if record != nil {
			r.space = append(r.space, record...)
			record = slices.Clip(r.space[len(r.space)-len(record):])
		}
		a.Slots, a.Values = append(a.Slots, place), append(a.Values, record)
	}
	c.sample(r.keys, a.Slots[first:], a.Values[first:])
}

// sample offers some answers for a check, if that is wanted. The caller holds the lock, and the cache is not advancing.
func (c *Cache) sample(keys [][]byte, places []uint32, records [][]byte) {
	if !c.sampler.wanted.Load() {
		return
	}
	sample := Sample{At: c.at, horizon: c.horizon, records: records}
	for _, place := range places {
		sample.Keys = append(sample.Keys, keys[place])
	}
	c.sampler.offer(sample)
}
