// Package earlier is the path that package expanded replaces. It is kept only for one comparison.
package earlier

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/keyhash"
	"holdout/internal/posting"
	"holdout/internal/posting/stored"
	"holdout/internal/wire"
)

// usualBytes is a little more than the encoded effects of a transfer take.
const usualBytes = 144

// Entry has the effects of one log entry. It never changes, so goroutines may share it. The zero value has none.
type Entry struct {
	times  engine.Times
	writes uint64

	explicit []engine.Effect // those that the log carries, and then the records of its blocks
	hashes   []uint64        // of their keys
	plain    int             // how many come before those records

	implied []implied
	encoded []byte       // the implied effects, one after another
	index   stored.Entry // what the entry's records in the index of statements have in common
}

// implied is an effect that follows from a posting.
type implied struct {
	hash     uint64
	posting  uint64 // the number that the index of statements gains for this account, or zero
	from, to uint32 // its part of encoded, which is empty if a later effect has the same key
}

// Expand decodes the data of a sequencer's entry. The result refers to the data.
func Expand(data []byte, secret keyhash.Secret) (*Entry, error) {
	logged, err := engine.DecodeExplicit(data)
	if err != nil {
		return nil, err
	}
	uptime := time.Duration(logged.Uptime)
	e := &Entry{times: logged.Times, writes: logged.Writes, index: stored.EntryAt(uptime), explicit: make([]engine.Effect, 0, len(logged.Effects))}
	var blocks []engine.Effect
	postings := 0
	for _, effect := range logged.Effects {
		if _, isBlock := posting.ParseKey(effect.Key); !isBlock {
			e.explicit = append(e.explicit, effect)
			continue
		}
		header, err := stored.BlockRecords(effect.Value, uptime, func(key, value []byte) { blocks = append(blocks, engine.Effect{Key: key, Value: value}) })
		if err != nil {
			return nil, fmt.Errorf("block of postings: %w", err)
		}
		postings += int(header.Count)
	}
	e.plain, e.explicit = len(e.explicit), append(e.explicit, blocks...)
	e.hashes = make([]uint64, len(e.explicit))
	for i, effect := range e.explicit {
		e.hashes[i] = cluster.KeyHash(secret, effect.Key)
	}

	e.implied, e.encoded = make([]implied, 0, 3*postings), make([]byte, 0, usualBytes*postings)
	err = logged.VisitImplied(func(key, value []byte, due engine.Time, number uint64) {
		hash, from := secret.Hash(key), len(e.encoded)
		if n := len(e.implied); n > 0 && e.implied[n-1].hash == hash && e.implied[n-1].posting == number {
			number = 0 // both accounts of a posting have one hash, and one key must not be written twice
		}
		e.encoded = engine.AppendEffect(e.encoded, key, value, due)
		e.implied = append(e.implied, implied{hash, number, uint32(from), uint32(len(e.encoded))})
	})
	if err != nil {
		return nil, err
	}
	e.dropReplaced()
	return e, nil
}

func (e *Entry) keyOf(effect *implied) []byte {
	return codec.NewReader(e.encoded[effect.from:]).Bytes()
}

// dropReplaced leaves only the last effect of each key. An explicit effect is later than any implied one.
func (e *Entry) dropReplaced() {
	if len(e.implied) == 0 {
		return
	}
	slots := make([]uint32, 4<<bits.Len(uint(len(e.implied)))) // by hash: 1 + the number of an implied effect, or 0
	mask := uint64(len(slots) - 1)
	replace := func(hash uint64, key []byte) *uint32 {
		for at := hash; ; at++ {
			slot := &slots[at&mask]
			if *slot == 0 {
				return slot
			}
			if earlier := &e.implied[*slot-1]; earlier.hash == hash && string(e.keyOf(earlier)) == string(key) {
				earlier.to = earlier.from
				return slot
			}
		}
	}
	for i := range e.implied {
		effect := &e.implied[i]
		slot := &slots[effect.hash&mask]
		if *slot != 0 {
			slot = replace(effect.hash, e.keyOf(effect))
		}
		*slot = uint32(i + 1)
	}
	for i, effect := range e.explicit[:e.plain] {
		replace(e.hashes[i], effect.Key)
	}
}

// Records is an entry without its postings, and the hash of each effect's key.
type Records struct {
	wire.Applied
	Hashes []uint64
}

// ReadRecords fills in r, but for its position, and uses its slices again. The keys and values are the entry's own.
func (e *Entry) ReadRecords(r *Records) {
	effects, hashes := append(r.Effects[:0], e.explicit[:e.plain]...), append(r.Hashes[:0], e.hashes[:e.plain]...)
	for i := range e.implied {
		if effect := &e.implied[i]; effect.from < effect.to {
			effects, hashes = append(effects, engine.Effect{}), append(hashes, effect.hash)
			engine.ReadEffect(codec.NewReader(e.encoded[effect.from:]), &effects[len(effects)-1])
		}
	}
	*r = Records{wire.Applied{Times: e.times, Writes: e.writes, Effects: effects}, hashes}
}

// Cut gives the entry for sending to a store, with only the effects in some partitions, and without its position.
func (e *Entry) Cut(wanted cluster.PartitionSet) wire.Applied {
	part := wire.Applied{Times: e.times, Writes: e.writes}
	for i, hash := range e.hashes {
		if wanted.Has(cluster.PartitionOfHash(hash)) {
			part.Effects = append(part.Effects, e.explicit[i])
		}
	}
	if len(e.implied) == 0 {
		return part
	}
	var isWanted [cluster.Partitions]uint8 // a number and not a condition, since the processor could not foresee that
	for p := range wanted.All() {
		isWanted[p] = 1
	}
	chosen, count := make([]uint32, len(e.implied)), 0
	for i := range e.implied {
		chosen[count] = uint32(i)
		count += int(isWanted[cluster.PartitionOfHash(e.implied[i].hash)])
	}
	if count > 0 {
		share := newShare(e, chosen[:count])
		part.Effects = append(part.Effects, engine.ReadEffects(codec.NewReader(share.Append(codec.AppendUint(nil, share.count))))...)
	}
	return part
}

// share is one store's part of the implied effects, and of the index of statements.
type share struct {
	entry       *Entry
	chosen      []uint32 // numbers of implied effects
	count, size int
	indexValue  []byte
}

func newShare(e *Entry, chosen []uint32) *share {
	s := &share{entry: e, chosen: chosen, indexValue: e.index.AppendValue(nil)}
	indexBytes := len(engine.AppendEffect(nil, e.index.AppendKey(nil), s.indexValue, 0))
	for _, number := range chosen {
		effect := &e.implied[number]
		if effect.from < effect.to {
			s.count, s.size = s.count+1, s.size+int(effect.to-effect.from)
		}
		if effect.posting != 0 {
			s.count, s.size = s.count+1, s.size+indexBytes
		}
	}
	return s
}

// Count implements engine.EncodedEffects.
func (s *share) Count() int { return s.count }

// Size implements engine.EncodedEffects.
func (s *share) Size() int { return s.size }

// Append implements engine.EncodedEffects.
func (s *share) Append(b []byte) []byte {
	e := s.entry
	b = slices.Grow(b, s.size)
	for _, number := range s.chosen {
		b = append(b, e.encoded[e.implied[number].from:e.implied[number].to]...)
	}
	index, key := e.index, make([]byte, 0, 32)
	for _, number := range s.chosen {
		if effect := &e.implied[number]; effect.posting != 0 {
			index.Account, index.Number = effect.hash, effect.posting
			b = engine.AppendEffect(b, index.AppendKey(key), s.indexValue, 0)
		}
	}
	return b
}
