package engine

import (
	"encoding/binary"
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
	explicit := e.Effects
	if e.notes != nil {
		explicit = nil
		for i, effect := range e.Effects {
			if !e.notes[i].implied {
				explicit = append(explicit, effect)
			}
		}
	}
	const idsOverhead = 16
	b = slices.Grow(b, SizeOfEffects(explicit)+len(e.ids)+idsOverhead)
	return codec.AppendSoleField(AppendEffects(b, explicit), idsTag, e.ids)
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

// DecodeExplicit is DecodeEntry without the implied effects: see OwnPostings.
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
func AppendEffects(b []byte, effects []Effect) []byte {
	b = codec.AppendUint(slices.Grow(b, SizeOfEffects(effects)), len(effects))
	for i := range effects {
		b = AppendEffect(b, effects[i].Key, effects[i].Value, effects[i].Due)
	}
	return b
}

// SizeOfEffects bounds what AppendEffects appends.
func SizeOfEffects(effects []Effect) int {
	size := binary.MaxVarintLen32
	for i := range effects {
		size += effects[i].Size()
	}
	return size
}

// AppendEffect appends one item of such a list.
func AppendEffect(b, key, value []byte, due Time) []byte {
	b = append(codec.AppendBytes(b, key), 0)
	parts := len(b) - 1
	if value != nil {
		b[parts] |= hasValue
		b = codec.AppendBytes(b, value)
	}
	if due != 0 {
		b[parts] |= hasDue
		b = codec.AppendUint(b, uint64(due))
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
		ReadEffect(r, &effects[i])
	}
	return effects
}

// ReadEffect decodes what AppendEffect wrote into e, which must be zero.
func ReadEffect(r *codec.Reader, e *Effect) {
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
