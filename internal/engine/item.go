package engine

import (
	"encoding/binary"
	"time"

	"holdout/internal/codec"
	"holdout/internal/engine/command"
)

// tombstoneLife is how long the end of a key is remembered, for WATCH. It is no
// setting: a leader with a longer one would trust tombstones that are gone.
const tombstoneLife = 10 * time.Minute

// item is the record of a client key: a value, or the tombstone of one.
// The zero item stands for a key without a record.
type item struct {
	live     bool
	changed  Time // the stamp of the last write, or when it expired
	deadline deadline
	length   int
	value    []byte // nil if the record is abridged
}

func (it item) abridged() bool { return len(it.value) < it.length }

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
	if len(record) <= command.ShortValueBytes || len(key) == 0 || key[0] != NamespaceKey {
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
	return record == nil || len(key) > 0 && key[0] == NamespaceKey && len(record) > stampBytes && record[stampBytes] == formTombstone
}

// Omitted is the length of the value that an abridged record leaves out, and zero for any other record.
func Omitted(key, record []byte) int {
	if len(key) == 0 || key[0] != NamespaceKey || len(record) <= stampBytes || record[stampBytes] != formAbridged {
		return 0
	}
	r := codec.NewReader(record[stampBytes+1:])
	r.Uint() // the deadline
	return int(min(r.Uint(), MaxValueBytes))
}

func decodeItem(key, record []byte) item {
	if record == nil {
		return item{}
	}
	r := codec.NewReader(record[min(stampBytes, len(record)):])
	form := r.Byte()
	it := item{live: form != formTombstone, deadline: deadline(r.Uint())}
	if form > formAbridged {
		r.Fail()
	}
	if r.Err() != nil {
		mustBeWhole(r, key, record)
	}
	it.changed = Time(binary.BigEndian.Uint64(record))
	if form == formAbridged {
		it.length = Omitted(key, record)
	} else {
		it.length, it.value = r.Len(), record[len(record)-r.Len():]
	}
	return it
}

// at is the item as it counts at now. One that has expired is the tombstone
// that a sweep will leave, so nobody can tell whether the sweep has run.
func (it item) at(now Time) item {
	if it.deadline.passed(now) {
		return item{changed: max(it.changed, it.deadline.due())}
	}
	return it
}

func (it item) due() Time {
	if it.live {
		return it.deadline.due()
	}
	return it.changed.add(tombstoneLife)
}

// valueReply is what GET answers.
func (m *machine) valueReply(it item) Reply {
	if !it.live {
		return Nil()
	}
	value, _ := m.meter.valueOf(it)
	return Bulk(value)
}

func (m *machine) item(key []byte) item {
	it := decodeItem(key, m.read(key)).at(m.now)
	m.outdated = m.outdated || it.live && it.deadline.passed(m.present)
	return it
}

func (m *machine) putItem(key []byte, it item) {
	var space [stampBytes + 1 + binary.MaxVarintLen64]byte
	head := binary.BigEndian.AppendUint64(space[:0], uint64(it.changed))
	head = codec.AppendUint(codec.AppendBool(head, it.live), uint64(it.deadline))
	m.write(key, head, it.value, it.due())
	m.noteKeyWrite(key, it)
}

func (m *machine) putValue(key, value []byte, until deadline) {
	m.putItem(key, item{live: true, changed: m.now, deadline: until, value: value})
}

// putDeadline writes the value of a live item under key, with this deadline, and gives that value.
// It copies nothing that the meter denies: a transaction goes on after that, and keeps each copy to undo it.
func (m *machine) putDeadline(key []byte, it item, until deadline) []byte {
	value, ok := m.meter.valueOf(it)
	if ok {
		m.putValue(key, value, until)
	}
	return value
}
