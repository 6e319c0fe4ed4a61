// Package trail defines the entries that say who did what. It does no I/O.
//
// The way of an entry:
//
//  1. A tool names its action to each process that it has act (package action).
//  2. The process syncs an entry to its own folder, and then acts (package recorder).
//  3. Once the outcome is known, the process forwards the entry to the leader, which keeps it as a record (engine/trail.go).
//  4. Snapshots keep those records in layers of their own, which outlive them as postings do (backuprepo/trail.go).
//
// Invariant: an entry's ID is the key of its record, and copies of an entry are joined by Merge. So an entry may be
// forwarded any number of times, and by several processes, and the trail has it once. journal/trail.md gives the reasons.
package trail

import (
	"crypto/sha256"
	"strings"
	"unicode/utf8"

	"holdout/internal/codec"
)

// The outcomes that are no error.
const (
	OK      = "ok"
	Unknown = "unknown"
)

const (
	// MaxTextBytes bounds the arguments and the outcome, and maxNameBytes each other text.
	MaxTextBytes = 1 << 10
	maxNameBytes = 128
	// MaxBatch is the most entries that are forwarded at once.
	MaxBatch = 128
)

// ID tells an entry from all others.
type ID [16]byte

// IDOf is the same at each process that knows the same facts.
func IDOf(facts ...string) ID {
	var joined []byte
	for _, fact := range facts {
		joined = codec.AppendBytes(joined, fact)
	}
	sum := sha256.Sum256(joined)
	return ID(sum[:])
}

// Entry is one row of the trail.
type Entry struct {
	ID        ID
	Millis    int64  // when the action began, since 1970, by the clock of the process that recorded it
	User      string // empty if there is none, or if the name is no user's
	Address   string
	Action    string
	Arguments string
	Outcome   string
}

// OutcomeOf is OK, or the text of the error.
func OutcomeOf(err error) string {
	if err == nil {
		return OK
	}
	return err.Error()
}

// Merge joins two copies of an entry. It has the earlier time, and the outcome of e unless that is Unknown.
func (e Entry) Merge(later Entry) Entry {
	if e.Outcome == Unknown {
		e.Outcome = later.Outcome
	}
	e.Millis = min(e.Millis, later.Millis)
	return e
}

// Clipped has no text beyond the limits.
func (e Entry) Clipped() Entry {
	e.User, e.Address, e.Action = Clip(e.User, maxNameBytes), Clip(e.Address, maxNameBytes), Clip(e.Action, maxNameBytes)
	e.Arguments, e.Outcome = Clip(e.Arguments, MaxTextBytes), Clip(e.Outcome, MaxTextBytes)
	return e
}

// Clip cuts a longer text to so many bytes, between two characters, and ends it with dots.
func Clip(text string, most int) string {
	const dots = "..."
	if len(text) <= most {
		return text
	}
	end := most - len(dots)
	for least := end - utf8.UTFMax; end > least && !utf8.RuneStart(text[end]); {
		end--
	}
	return strings.Clone(text[:end]) + dots
}

// Append appends the encoding of e.
func (e Entry) Append(b []byte) []byte {
	b = codec.AppendInt(append(b, e.ID[:]...), e.Millis)
	for _, text := range []string{e.User, e.Address, e.Action, e.Arguments, e.Outcome} {
		b = codec.AppendBytes(b, text)
	}
	return b
}

// Read decodes what Append wrote, and fails r unless the entry is within the limits.
func Read(r *codec.Reader) (e Entry) {
	copy(e.ID[:], r.Raw(uint64(len(e.ID))))
	e.Millis, e.User, e.Address, e.Action, e.Arguments, e.Outcome = r.Int(), r.Text(), r.Text(), r.Text(), r.Text(), r.Text()
	if e != e.Clipped() || e.Millis < 0 || e.Millis > lastMillis {
		r.Fail()
	}
	return e
}

// lastMillis is the end of the year 9999, after which no export can spell a time.
const lastMillis = 253_402_300_799_999

// Encode joins the encodings of some entries.
func Encode(entries []Entry) (b []byte) {
	for _, e := range entries {
		b = e.Append(b)
	}
	return b
}

// Decode is the reverse of Encode.
func Decode(b []byte) (entries []Entry, err error) {
	r := codec.NewReader(b)
	for r.Len() > 0 {
		entries = append(entries, Read(r))
	}
	return entries, r.Finish()
}

const (
	// Namespace is the first byte of the key of an entry's record.
	Namespace = 't'
	// Partition has all those records. They are few, and a snapshot then needs one object for them in place of 256.
	Partition = 0
)

// Key is that of the entry's record.
func (id ID) Key() []byte { return append([]byte{Namespace}, id[:]...) }

// IsKey reports whether a key is that of an entry's record.
func IsKey(key []byte) bool { return len(key) == 1+len(ID{}) && key[0] == Namespace }
