package engine

import (
	"encoding/binary"
	"time"

	"holdout/internal/codec"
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
	value    []byte
}

// An item is encoded as its stamp in eight bytes, a flag for live, its deadline and its value.
const stampBytes = 8

func decodeItem(key, record []byte) item {
	if record == nil {
		return item{}
	}
	r := codec.NewReader(record[min(stampBytes, len(record)):])
	it := item{live: r.Bool(), deadline: deadline(r.Uint())}
	if r.Err() != nil {
		mustBeWhole(r, key, record)
	}
	it.changed = Time(binary.BigEndian.Uint64(record))
	it.value = record[len(record)-r.Len():]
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

// reply is what GET answers.
func (it item) reply() Reply {
	if it.live {
		return Bulk(it.value)
	}
	return Nil()
}

func (m *machine) item(key []byte) item { return decodeItem(key, m.read(key)).at(m.now) }

func (m *machine) putItem(key []byte, it item) {
	var space [stampBytes + 1 + binary.MaxVarintLen64]byte
	head := binary.BigEndian.AppendUint64(space[:0], uint64(it.changed))
	head = codec.AppendUint(codec.AppendBool(head, it.live), uint64(it.deadline))
	m.write(key, head, it.value, it.due())
}

func (m *machine) putValue(key, value []byte, until deadline) {
	m.putItem(key, item{live: true, changed: m.now, deadline: until, value: value})
}
