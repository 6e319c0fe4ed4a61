package engine

import (
	"fmt"
	"slices"

	"holdout/internal/codec"
	"holdout/internal/format"
)

// Effect is the new state of one key.
type Effect struct {
	Key   []byte
	Value []byte // nil deletes the key
	Due   Time   // when to nominate the key for a Sweep, instead of any earlier Due; zero for never
}

// Entry is the payload of a log entry. It is valid only right after the entry
// that it was computed on.
type Entry struct {
	Format  format.Version // the active one when it was finished
	Times                  // as of its end
	Writes  uint64         // client writes executed since the cluster was made
	Effects []Effect       // at most one for a key; the blocks of its postings are among them, in order

	notes []note // one for each effect, or nil
	ids   []byte // see expand.go; nil if there are no postings
}

// effectOverhead bounds the encoding of an effect without its key and value.
const effectOverhead = 18

// Size bounds the length of the effect's encoding.
func (e Effect) Size() int { return effectOverhead + len(e.Key) + len(e.Value) }

// Append appends the encoding of e.
func (e Entry) Append(b []byte) []byte {
	b = codec.AppendUint(b, max(e.Format, format.First))
	b = AppendTimes(b, e.Times)
	b = codec.AppendUint(b, e.Writes)
	const idsOverhead = 16
	return codec.AppendSoleField(appendEffects(b, e.Effects, e.notes, len(e.ids)+idsOverhead), idsTag, e.ids)
}

// idsTag is that of the tagged field at the end of an entry.
const idsTag = 1

// DecodeEntry decodes what Append wrote, and works out the effects that its postings imply.
// All other keys and values alias data, so splitting an entry among stores copies none of them.
func DecodeEntry(data []byte) (Entry, error) {
	e, err := DecodeExplicit(data)
	if err == nil {
		err = e.expand()
	}
	if err != nil {
		return Entry{}, err
	}
	return e, nil
}

// DecodeExplicit is DecodeEntry without the implied effects: see VisitImplied.
func DecodeExplicit(data []byte) (Entry, error) {
	r := codec.NewReader(data)
	e, err := readHeader(r)
	if err != nil {
		return Entry{}, err
	}
	e.Effects, e.ids = ReadEffects(r), r.SoleField(idsTag)
	if err := r.Finish(); err != nil {
		return Entry{}, fmt.Errorf("log entry: %w", err)
	}
	return e, nil
}

// DecodeEntryHeader decodes all but the effects, in constant time.
func DecodeEntryHeader(data []byte) (Entry, error) { return readHeader(codec.NewReader(data)) }

func readHeader(r *codec.Reader) (Entry, error) {
	version := format.Version(r.Uint())
	if err := format.Check(version); r.Err() == nil && err != nil {
		return Entry{}, err
	}
	e := Entry{Format: version}
	e.Times = ReadTimes(r)
	e.Writes = r.Uint()
	if err := r.Err(); err != nil {
		return Entry{}, fmt.Errorf("log entry: %w", err)
	}
	return e, nil
}

// What follows the key of an encoded effect.
const (
	hasValue = 1 << iota
	hasDue
)

// AppendEffects appends the encoding of a list of effects.
func AppendEffects(b []byte, effects []Effect) []byte { return appendEffects(b, effects, nil, 0) }

// appendEffects leaves out those whose notes say that they are implied. It leaves room for so many more bytes.
func appendEffects(b []byte, effects []Effect, notes []note, room int) []byte {
	count, size := 0, 0
	for i := range effects {
		if notes == nil || !notes[i].implied {
			count, size = count+1, size+effects[i].Size()
		}
	}
	b = codec.AppendUint(slices.Grow(b, size+room), count)
	for i := range effects {
		if notes != nil && notes[i].implied {
			continue
		}
		e := &effects[i]
		b = append(codec.AppendBytes(b, e.Key), 0)
		parts := len(b) - 1
		if e.Value != nil {
			b[parts] |= hasValue
			b = codec.AppendBytes(b, e.Value)
		}
		if e.Due != 0 {
			b[parts] |= hasDue
			b = codec.AppendUint(b, uint64(e.Due))
		}
	}
	return b
}

// ReadEffects decodes what AppendEffects wrote. The result aliases the input.
func ReadEffects(r *codec.Reader) []Effect {
	n := r.Count()
	if n == 0 {
		return nil
	}
	effects := make([]Effect, n)
	for i := range effects {
		e := &effects[i]
		e.Key = r.Bytes()
		parts := r.Byte()
		if parts&hasValue != 0 {
			e.Value = r.Bytes()
		}
		if parts&hasDue != 0 {
			e.Due = Time(r.Uint())
		}
		if parts > hasValue|hasDue {
			r.Fail()
		}
	}
	return effects
}
