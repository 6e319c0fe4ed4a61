package schema

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"holdout/internal/codec"
	"holdout/internal/engine/command"
	"holdout/internal/engine/logclock"
)

// StreamID names a gateway's sequence of batches. It is the stamp of its
// registration, so it is never zero, and a forgotten one never comes back.
type StreamID uint64

// Owner stands for the gateway to which a stream belongs. Zero is none.
type Owner uint64

// OwnerOf is above the number of any batch: see stream.owner.
func OwnerOf(gateway string) Owner { return Owner(xxhash.Sum64String(gateway) | 1<<63) }

// Stream is the record of a stream. Each batch in (confirmed, last] also has a
// record of its replies, written in the same entry as its effects. So whoever
// has the effects can answer a repeat, after any failover, trim or copy.
type Stream struct {
	Last      uint64
	Confirmed uint64
	ForgetAt  logclock.Time // zero if there is no record
	Stops     []Stop        // oldest first
	// Unfinished lists, in rising order, the batches in (confirmed, last] that have parked commands.
	Unfinished []uint64
	// Owner is recorded as a stop of chain zero, which is no chain, in a batch that is never confirmed. So release
	// 1.0.0 keeps it and ignores it. A stream which that release registered goes to the first who sends a batch.
	Owner Owner
}

// Stop is a chain of which a link was deferred, and the batch in which that happened.
type Stop struct{ Chain, Batch uint64 }

const streamKeyBytes = 1 + 8

func StreamKey(id StreamID) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, streamKeyBytes), command.NamespaceStream), uint64(id))
}

func StreamOf(key []byte) StreamID { return StreamID(binary.BigEndian.Uint64(key[1:])) }

func RepliesKey(id StreamID, number uint64) []byte {
	key := binary.BigEndian.AppendUint64(append(make([]byte, 0, 1+8+8), command.NamespaceReplies), uint64(id))
	return binary.BigEndian.AppendUint64(key, number)
}

func DecodeStream(key, record []byte) Stream {
	if record == nil {
		return Stream{}
	}
	r := codec.NewReader(record)
	var s Stream
	if block := r.FieldBlock(); len(block) > 0 {
		s.Unfinished = decodeUnfinished(r, block)
	}
	s.Last, s.Confirmed, s.ForgetAt = r.Uint(), r.Uint(), logclock.Time(r.Int())
	for r.Len() > 0 && r.Err() == nil {
		if stop := (Stop{r.Uint(), r.Uint()}); stop.Chain == 0 {
			s.Owner = Owner(stop.Batch)
		} else {
			s.Stops = append(s.Stops, stop)
		}
	}
	MustBeWhole(r, key, record)
	return s
}

// unfinishedField lists stream.unfinished, as the differences between its numbers.
func unfinishedField(f *codec.Fields, numbers *[]uint64) {
	codec.Field(f, 1, len(*numbers) > 0, func(b []byte) []byte {
		before := uint64(0)
		for _, number := range *numbers {
			b, before = codec.AppendUint(b, number-before), number
		}
		return b
	}, func(r *codec.Reader) {
		*numbers = make([]uint64, 0, r.Len()+1)
		for number := uint64(0); r.Len() > 0 && r.Err() == nil; {
			number += r.Uint()
			*numbers = append(*numbers, number)
		}
	})
}

func decodeUnfinished(r *codec.Reader, block []byte) (numbers []uint64) {
	if codec.DecodeFields(block, func(f *codec.Fields) { unfinishedField(f, &numbers) }) != nil {
		r.Fail()
	}
	return numbers
}

func encodeUnfinished(numbers []uint64) []byte {
	return codec.AppendFields(nil, func(f *codec.Fields) { unfinishedField(f, &numbers) })
}

// Encode gives the two parts of the record. It appends the second to b.
func (s *Stream) Encode(b []byte) (fields, rest []byte) {
	if len(s.Unfinished) > 0 {
		fields = encodeUnfinished(s.Unfinished)
	}
	b = codec.AppendUint(codec.AppendUint(b, s.Last), s.Confirmed)
	b = codec.AppendInt(b, s.ForgetAt)
	if s.Owner != 0 {
		b = codec.AppendUint(append(b, 0), s.Owner)
	}
	for _, stop := range s.Stops {
		b = codec.AppendUint(codec.AppendUint(b, stop.Chain), stop.Batch)
	}
	return fields, b
}

// Finished is the number up to which every batch has run to its end.
func (s Stream) Finished() uint64 {
	if len(s.Unfinished) > 0 {
		return s.Unfinished[0] - 1
	}
	return s.Last
}

func DecodeReplies(key, record []byte) []command.Reply {
	r := codec.NewReader(record)
	replies := command.ReadReplies(r)
	MustBeWhole(r, key, record)
	return replies
}

// AddStop keeps the stops in the order of their batches.
func (s *Stream) AddStop(added Stop) {
	at := len(s.Stops)
	for at > 0 && s.Stops[at-1].Batch > added.Batch {
		at--
	}
	s.Stops = slices.Insert(s.Stops, at, added)
}
