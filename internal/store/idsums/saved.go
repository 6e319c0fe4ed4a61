package idsums

import (
	"encoding/binary"
	"errors"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/wire"
)

// The sums are saved as records: a head with an empty key, and one for each span.

// A spanKey names the record of a span.
type spanKey struct {
	partition cluster.Partition
	earliest  engine.Uptime
}

const spanKeyBytes = 1 + 4

var errMalformed = errors.New("the saved sums of the ids are malformed")

func (s *Sums) touch(p cluster.Partition, changed *span) {
	s.unsaved[spanKey{p, changed.earliest}] = struct{}{}
}

// Save gives the records that have changed since the last call, with a nil value for one that is gone.
// They must become durable together, and no sooner than the blocks of the last snapshot that the sums were given.
func (s *Sums) Save(put func(key, value []byte)) {
	if s.unsavedHead {
		b := codec.AppendInt(codec.AppendUint(codec.AppendUint(nil, s.first), s.next), s.turn)
		for p := range s.partitions {
			b = codec.AppendUint(b, s.partitions[p].first+1) // that of a dropped one takes one byte this way
		}
		put(nil, s.ceiling.AppendSparse(b))
	}
	for changed := range s.unsaved {
		var b []byte
		if some := s.partitions[changed.partition].spans.after(changed.earliest - 1); len(some) > 0 && some[0].earliest == changed.earliest {
			b = some[0].append(nil)
		}
		put(binary.BigEndian.AppendUint32([]byte{byte(changed.partition)}, uint32(changed.earliest/second)), b)
	}
	s.unsavedHead = false
	clear(s.unsaved)
}

// Load takes the saved records, in the order of their keys. After an error the caller goes on to the last one, and then calls Reset.
func (s *Sums) Load(key, value []byte) error {
	r := codec.NewReader(value)
	if len(key) == 0 {
		s.first, s.next, s.turn = r.Uint(), r.Uint(), engine.Uptime(r.Int())
		for p := range s.partitions {
			s.partitions[p].first = r.Uint() - 1
		}
		s.ceiling.ReadSparse(r)
		return r.Finish()
	}
	if len(key) != spanKeyBytes {
		return errMalformed
	}
	of := spanKey{cluster.Partition(key[0]), engine.Uptime(binary.BigEndian.Uint32(key[1:])) * second}
	all, one := &s.partitions[of.partition].spans, readSpan(r)
	overlaps := len(all.list) > 0 && all.list[len(all.list)-1].latest >= one.earliest
	if r.Finish() != nil || one.earliest != of.earliest || overlaps || len(one.blocks) == 0 || one.blocks[len(one.blocks)-1].end > s.next {
		s.unsaved[of] = struct{}{}
		return errMalformed
	}
	all.list, s.hasVoid = append(all.list, one), s.hasVoid || one.void
	return nil
}

const second = engine.Uptime(time.Second) // ids lapse at whole seconds

func (s *span) append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(b, uint64(s.earliest/second)), uint64((s.latest-s.earliest)/second))
	b = codec.AppendBool(codec.AppendUint(codec.AppendUint(b, s.sum.Count), s.sum.Hash), s.void)
	b = codec.AppendUint(b, len(s.blocks))
	for _, e := range s.blocks {
		b = codec.AppendUint(codec.AppendUint(b, e.first), e.end-e.first)
	}
	return b
}

func readSpan(r *codec.Reader) *span {
	s := &span{earliest: engine.Uptime(r.Uint()) * second}
	s.latest = s.earliest + engine.Uptime(r.Uint())*second
	s.sum, s.void = wire.Sum{Count: r.Uint(), Hash: r.Uint()}, r.Bool()
	for range min(r.Uint(), maxExtents) {
		first := r.Uint()
		s.blocks = append(s.blocks, extent{first, first + r.Uint()})
	}
	return s
}
