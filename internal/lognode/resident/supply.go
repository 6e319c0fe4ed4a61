package resident

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/logpos"
)

// usualRecordBytes is the room that is made for each key's record at first.
const usualRecordBytes = 16

// Supply implements sequencer.Resident. While an entry is being applied, a record may be as of
// that entry or of the one before. Both are released, so either will do.
func (c *Cache) Supply(records *engine.Table, numbers []uint32, from logpos.Index, term logpos.Term) (others []uint32) {
	others = numbers[:0]
	for some := range slices.Chunk(numbers, keysPerLock) {
		others = c.supplySome(records, some, from, term, others)
	}
	c.hits.Add(uint64(len(numbers) - len(others)))
	c.misses.Add(uint64(len(others)))
	return others
}

func (c *Cache) supplySome(records *engine.Table, numbers []uint32, from logpos.Index, term logpos.Term, others []uint32) []uint32 {
	keys, checks := records.Keys(), records.Hashes()
	var hashes [keysPerLock]uint64
	for i, number := range numbers {
		hashes[i] = records.KeyedHash(number, c.secret)
	}
	space := make([]byte, 0, usualRecordBytes*len(numbers))
	var hints [keysPerLock]int
	c.prepareReads(keys, numbers, hashes[:], hints[:])

	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.at.Index == 0 || c.at.Index < from || c.latestTerm > term {
		return append(others, numbers...)
	}
	sample, sampling := Sample{At: c.at, horizon: c.horizon}, c.sampler.wanted.Load() && !c.advancing
	for i, number := range numbers {
		record, known := c.lookUp(keys[number], fingerprint{hashes[i], uint32(checks[number])}, hints[i])
		if !known {
			others = append(others, number)
			continue
		}
		if record != nil {
			space = append(space, record...)
			record = slices.Clip(space[len(space)-len(record):])
		}
		records.Set(number, record)
		if sampling {
			sample.Keys, sample.records = append(sample.Keys, keys[number]), append(sample.records, record)
		}
	}
	if offer(c.sampler.samples, sample) {
		c.sampler.wanted.Store(c.sampler.always.Load())
	}
	return others
}

// prepareReads loads the memory that the lookups of some keys will read. That is most of their time, and the log's writes need not wait for it.
func (c *Cache) prepareReads(keys [][]byte, numbers []uint32, hashes []uint64, hints []int) {
	c.prefetching.RLock()
	defer c.prefetching.RUnlock()
	var lines prefetcher
	c.mu.RLock()
	for i, number := range numbers {
		c.prefetch(keys[number], hashes[i], &lines)
	}
	c.mu.RUnlock()
	lines.flush()
	c.mu.RLock()
	for i, number := range numbers {
		hints[i] = c.locate(keys[number], hashes[i], &lines)
	}
	c.mu.RUnlock()
	lines.flush()
}

// lookUp gives a record that is valid while the lock is held. It is nil for a key that is known to be absent.
func (c *Cache) lookUp(key []byte, f fingerprint, hint int) (record []byte, known bool) {
	p := c.partitionOf(f.hash)
	t := p.tableOf(key)
	if t == nil {
		return nil, c.ended.provesAbsent(key, f.hash) && !c.excluded.Has(cluster.PartitionOfHash(f.hash))
	}
	if i, found := t.findAt(hint, f); found {
		record = t.record(i)
		return record, record != nil
	}
	if key[0] == engine.NamespaceID {
		if p.knowsID(key) && c.filter.provesNew(key, f.hash, c.horizon) {
			return nil, true
		}
		return c.expired.find(f, c.horizon)
	}
	return nil, t.complete
}

// maxSamples is how many may wait to be checked. Further ones are dropped.
const maxSamples = 256

// Sample is some answers that the leader was given, for comparing with what a store has at exactly that position.
type Sample struct {
	At      logpos.Position
	Keys    [][]byte
	records [][]byte // nil in one from Reuses
	horizon engine.Uptime
}

// Compare is an error unless the store's record for key number i means the same as the cache's answer.
func (s Sample) Compare(i int, stored []byte) error {
	if s.Keys[i][0] == engine.NamespaceID && schema.IsForgotten(stored, s.horizon) {
		stored = nil
	}
	if s.records == nil {
		if stored != nil {
			return fmt.Errorf("%w: the leader took the id %.64q for new right after %v, and so may have paid twice", ErrMismatch, s.Keys[i][1:], s.At)
		}
		return nil
	}
	if (stored == nil) != (s.records[i] == nil) || !bytes.Equal(stored, s.records[i]) {
		return mismatch(s.Keys[i], s.records[i], stored)
	}
	return nil
}

func mismatch(key, cached, stored []byte) error {
	describe := func(record []byte) string {
		if record == nil {
			return "no record"
		}
		return fmt.Sprintf("%.64x", record)
	}
	return fmt.Errorf("%w: for the key %.64q the log has %s, and the store has %s", ErrMismatch, key, describe(cached), describe(stored))
}

type sampler struct {
	wanted, always atomic.Bool
	samples        chan Sample
}

// offer reports whether the sample has any keys. It drops the sample if too many wait.
func offer(to chan<- Sample, sample Sample) bool {
	if len(sample.Keys) == 0 {
		return false
	}
	select {
	case to <- sample:
	default:
	}
	return true
}

// Samples delivers what WantSample has asked for.
func (c *Cache) Samples() <-chan Sample { return c.sampler.samples }

// WantSample makes a Sample of the next answers that the leader is given, or of all from now on.
func (c *Cache) WantSample(always bool) {
	c.sampler.always.Store(always)
	c.sampler.wanted.Store(true)
}
