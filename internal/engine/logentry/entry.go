// Package logentry is the payload of a log entry: its effects, and the postings from which most of those follow. It does no I/O.
package logentry

import (
	"encoding/binary"
	"fmt"
	"slices"

	"holdout/internal/codec"
	"holdout/internal/engine/command"
	"holdout/internal/engine/logclock"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
)

// Effect is the new state of one key.
type Effect struct {
	Key   []byte
	Value []byte        // nil deletes the key
	Due   logclock.Time // when to nominate the key for a Sweep, instead of any earlier Due; zero for never
}

// Entry is the payload of a log entry. It is valid only right after the entry
// that it was computed on.
type Entry struct {
	Format         format.Version // the active one when it was finished
	logclock.Times                // as of its end
	Writes         uint64         // client writes executed since the cluster was made
	Effects        []Effect       // at most one for a key; the blocks of its postings are among them, in order

	Notes []Note // one for each effect, or nil
	IDs   []byte // see expand.go; nil if there are no postings
}

// EffectOverhead bounds the encoding of an effect without its key and value.
const EffectOverhead = 18

// Size bounds the length of the effect's encoding.
func (e Effect) Size() int { return EffectOverhead + len(e.Key) + len(e.Value) }

// Append appends the encoding of e.
func (e Entry) Append(b []byte) []byte {
	b = codec.AppendUint(b, max(e.Format, format.First))
	b = logclock.AppendTimes(b, e.Times)
	b = codec.AppendUint(b, e.Writes)
	explicit := e.Effects
	if e.Notes != nil {
		explicit = nil
		for i, effect := range e.Effects {
			if !e.Notes[i].Implied {
				explicit = append(explicit, effect)
			}
		}
	}
	const idsOverhead = 16
	b = slices.Grow(b, SizeOfEffects(explicit)+len(e.IDs)+idsOverhead)
	return codec.AppendSoleField(AppendEffects(b, explicit), idsTag, e.IDs)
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
	e.Effects, e.IDs = ReadEffects(r), r.SoleField(idsTag)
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
	e.Times = logclock.ReadTimes(r)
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
func AppendEffect(b, key, value []byte, due logclock.Time) []byte {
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
		e.Due = logclock.Time(r.Uint())
	}
	if parts > hasValue|hasDue {
		r.Fail()
	}
}

// Note is what the executor knows of an effect besides its bytes.
type Note struct {
	Implied bool  // it follows from the entry's postings, so the log need not carry it
	Lasting bool  // its value will never change, so it need not be copied
	Free    int32 // so many of its bytes serve only the ledger, and no command is refused for them
}

// Urgent reports whether a client waits for the effect's Due: it is the expiry
// of an open hold, which must not queue behind a backlog of old keys. A hold with
// very long names is not urgent, or a crowd of those would hold up all the others.
func Urgent(e Effect) bool {
	const largeHoldBytes = 480 // 400 of names, and the rest of the record but for its details
	if e.Due == 0 || len(e.Key) == 0 || e.Key[0] != command.NamespaceID || len(e.Value) == 0 || schema.State(e.Value[0]) != schema.StateHeld {
		return false
	}
	size := len(e.Key) + len(e.Value)
	return size <= largeHoldBytes || schema.Sound(e.Key, e.Value) && size-schema.DecodeDecision(e.Key, e.Value, new(schema.Decision)) <= largeHoldBytes
}
