package schema

import (
	"encoding/binary"
	"time"

	"holdout/internal/codec"
	"holdout/internal/engine/command"
	"holdout/internal/engine/logclock"
)

// TombstoneLife is how long the end of a key is remembered, for WATCH. It is no
// setting: a leader with a longer one would trust tombstones that are gone.
const TombstoneLife = 10 * time.Minute

// Item is the record of a client key: a value, or the tombstone of one.
// The zero item stands for a key without a record.
type Item struct {
	Live     bool
	Changed  logclock.Time // the stamp of the last write, or when it expired
	Deadline logclock.Deadline
	Length   int
	Value    []byte // nil if the record is abridged
}

func (it Item) Abridged() bool { return len(it.Value) < it.Length }

// An item is encoded as its stamp in eight bytes, its form, its deadline and its value.
const stampBytes = 8

// The forms of an item's record. An abridged one has the length of the value in its
// place. It is never stored: it is what a store answers when the value is not wanted.
const (
	formTombstone = iota
	formLive
	formAbridged
)

// Abridge gives the record of a client key without its value, if that is longer than
// limit, and reports whether it did so. It looks only at the first few bytes.
func Abridge(key, record []byte, limit int) ([]byte, bool) {
	if len(record) <= command.ShortValueBytes || len(key) == 0 || key[0] != command.NamespaceKey {
		return record, false
	}
	r := codec.NewReader(record[stampBytes:])
	form := r.Byte()
	if r.Uint(); r.Err() != nil || form != formLive || r.Len() <= max(limit, command.ShortValueBytes) {
		return record, false
	}
	head := codec.AppendUint(append(make([]byte, 0, command.ShortValueBytes), record[:len(record)-r.Len()]...), r.Len())
	head[stampBytes] = formAbridged
	return head, true
}

// IsDeletion reports whether a key is left with no record, or with only a tombstone.
func IsDeletion(key, record []byte) bool {
	return record == nil || len(key) > 0 && key[0] == command.NamespaceKey && len(record) > stampBytes && record[stampBytes] == formTombstone
}

// Omitted is the length of the value that an abridged record leaves out, and zero for any other record.
func Omitted(key, record []byte) int {
	if len(key) == 0 || key[0] != command.NamespaceKey || len(record) <= stampBytes || record[stampBytes] != formAbridged {
		return 0
	}
	r := codec.NewReader(record[stampBytes+1:])
	r.Uint() // the deadline
	return int(min(r.Uint(), command.MaxValueBytes))
}

// MostItemHeadBytes bounds what AppendHead appends.
const MostItemHeadBytes = stampBytes + 1 + binary.MaxVarintLen64

// AppendHead appends all of the item's record but its value.
func (it *Item) AppendHead(b []byte) []byte {
	return codec.AppendUint(codec.AppendBool(binary.BigEndian.AppendUint64(b, uint64(it.Changed)), it.Live), uint64(it.Deadline))
}

func DecodeItem(key, record []byte) Item {
	if record == nil {
		return Item{}
	}
	r := codec.NewReader(record[min(stampBytes, len(record)):])
	form := r.Byte()
	it := Item{Live: form != formTombstone, Deadline: logclock.Deadline(r.Uint())}
	if form > formAbridged {
		r.Fail()
	}
	if r.Err() != nil {
		MustBeWhole(r, key, record)
	}
	it.Changed = logclock.Time(binary.BigEndian.Uint64(record))
	if form == formAbridged {
		it.Length = Omitted(key, record)
	} else {
		it.Length, it.Value = r.Len(), record[len(record)-r.Len():]
	}
	return it
}

// At is the item as it counts at now. One that has expired is the tombstone
// that a sweep will leave, so nobody can tell whether the sweep has run.
func (it Item) At(now logclock.Time) Item {
	if it.Deadline.Passed(now) {
		return Item{Changed: max(it.Changed, it.Deadline.Due())}
	}
	return it
}

func (it Item) Due() logclock.Time {
	if it.Live {
		return it.Deadline.Due()
	}
	return it.Changed.Add(TombstoneLife)
}

// LiveKey gives the client's name for a stored key, if it is a client key that exists at now.
func LiveKey(key, record []byte, now logclock.Time) (name []byte, live bool) {
	if len(key) == 0 || key[0] != command.NamespaceKey || !DecodeItem(key, record).At(now).Live {
		return nil, false
	}
	return key[1:], true
}
