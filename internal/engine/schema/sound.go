package schema

import (
	"bytes"
	"fmt"
	"math"

	"holdout/internal/codec"
	"holdout/internal/engine/command"
	"holdout/internal/engine/money"
	"holdout/internal/posting"
	"holdout/internal/posting/stored"
	"holdout/internal/trail"
)

// malformedRecord is the panic of a decoder that was given what is no record.
type malformedRecord string

func (m malformedRecord) Error() string { return string(m) }

// mustBeMalformed takes what recover gave, and lets any other panic than a decoder's go on.
func mustBeMalformed(p any) {
	if _, malformed := p.(malformedRecord); p != nil && !malformed {
		panic(p)
	}
}

// Sound reports whether a record can be decoded, and keeps the invariants that commands
// rely on. Check each that comes from another process: commands panic on any other, so one
// store's bug would stop all who ask it. Whether records agree with each other, it cannot tell.
func Sound(key, record []byte) (sound bool) {
	if record == nil || len(key) == 0 {
		return record == nil
	}
	defer func() { mustBeMalformed(recover()) }()
	switch key[0] {
	case command.NamespaceKey:
		DecodeItem(key, record)
	case command.NamespaceAccount:
		var a money.Account
		DecodeAccount(key, record, &a)
		return a.Held >= 0 && a.Available <= math.MaxInt64-a.Held
	case command.NamespaceID:
		d := DecisionOf(key, record)
		return d.sound()
	case command.NamespaceOpening:
		DecodeOpening(key, record)
	case command.NamespaceRefunds, command.NamespaceRepaid:
		return DecodeRefunds(key, record).sound()
	case command.NamespaceEnded:
		return len(key) == sinceEndKeyBytes && DecodeSinceEnd(key, record).sound()
	case command.NamespaceStream:
		return len(key) == streamKeyBytes && DecodeStream(key, record).sound()
	case command.NamespaceReplies:
		DecodeReplies(key, record)
	case trail.Namespace:
		DecodeTrail(key, record)
	case command.NamespaceLayout:
		return len(record) >= LayoutVersionBytes
	case posting.Namespace:
		number, ok := posting.ParseKey(key)
		h, err := posting.Check(record)
		return ok && err == nil && h.Has(number)
	case stored.BlockNamespace:
		block, ok := stored.ParseBlock(key, record)
		_, err := posting.Check(block.Data)
		return ok && err == nil
	case stored.CitationNamespace:
		number, _, _ := stored.ParseCitationKey(key)
		c, ok := stored.ParseCitation(record)
		h, err := posting.Check(c.Command)
		return ok && (len(c.Command) == 0 || err == nil && h.Has(number))
	case stored.EntryNamespace:
		_, ok := stored.ParseEntry(key, record)
		return ok
	}
	return true
}

func (d *Decision) sound() bool {
	isAccount := func(key []byte) bool { return len(key) > 0 && key[0] == command.NamespaceAccount }
	needsAccounts := d.State == StateHeld || d.From != nil || d.Capture != 0 || d.CountsPaid || d.Described && d.Verb.HasLegs()
	return (d.State != StateHeld || d.Amount > 0) && d.First >= 0 && d.Drawn >= 0 && d.WhileOpen.sound() && len(d.Ref) <= posting.MaxRefBytes &&
		(d.Hold == nil || len(d.Hold) > 0 && d.Hold[0] == command.NamespaceID) &&
		(!needsAccounts || isAccount(d.From) && (isAccount(d.To) || d.PayeeLiesAside()) && !bytes.Equal(d.From, d.To))
}

func (s Stream) sound() bool {
	before := s.Confirmed
	for _, number := range s.Unfinished {
		if number <= before {
			return false
		}
		before = number
	}
	return before <= s.Last && s.Last < math.MaxInt64
}

// AllSound is Sound for as many records as keys.
func AllSound(keys, records [][]byte) bool {
	if len(keys) != len(records) {
		return false
	}
	for i, key := range keys {
		if !Sound(key, records[i]) {
			return false
		}
	}
	return true
}

// MustBeWhole ends the decoding of a record. Disks and links are checksummed,
// so a bad record is a bug, and no answer made from it could be trusted.
func MustBeWhole(r *codec.Reader, key, value []byte) {
	if r.Finish() != nil {
		panicMalformed(key, value)
	}
}

func panicMalformed(key, value []byte) {
	panic(malformedRecord(fmt.Sprintf("engine: malformed record under %q: %.64x", key, value)))
}
