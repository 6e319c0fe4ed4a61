package former

import (
	"bytes"
	"strconv"
	"time"

	"holdout/internal/engine/command"
	"holdout/internal/engine/logclock"
	"holdout/internal/engine/schema"
)

var (
	replyTypeString = Status("string")
	replyTypeNone   = Status("none")
	replyOverflow   = Error("ERR increment or decrement would overflow")
)

// readKey answers the commands that read one key.
func (m *machine) readKey(code command.Opcode, f command.Flags, it schema.Item) Reply {
	switch code {
	case command.OpStrlen:
		return Integer(int64(it.Length))
	case command.OpType:
		if it.Live {
			return replyTypeString
		}
		return replyTypeNone
	case command.OpTTL:
		return m.timeToLive(it, f, 1000)
	case command.OpPTTL:
		return m.timeToLive(it, f, 1)
	}
	return m.valueReply(it)
}

// longestEstimate is how far past its position a read may count by the leader's estimate of the present.
// That rests on one clock, so beyond this the log must tell the time.
const longestEstimate = 250 * time.Millisecond

// timeToLive counts from the present, since a read's position may be older by a whole outage.
// It rounds to the nearest multiple of unit, which is in milliseconds.
func (m *machine) timeToLive(it schema.Item, f command.Flags, unit int64) Reply {
	switch {
	case !it.Live:
		return Integer(-2)
	case it.Deadline == 0:
		return Integer(-1)
	case f.Has(command.FlagAbsolute):
		return Integer(int64((uint64(logclock.Shifted(int64(it.Deadline), m.skew.Millis())) + uint64(unit/2)) / uint64(unit)))
	}
	left := func(at Time) int64 { return (int64(it.Deadline) - at.Millis() + unit/2) / unit }
	present := max(m.now, m.present)
	if present > m.now.Add(longestEstimate) && left(present) != left(m.now) {
		m.outdated = true
	}
	return Integer(left(present))
}

func (m *machine) mget(keys command.List) Reply {
	values := make([]Reply, keys.Left)
	for i := range values {
		values[i] = m.valueReply(m.item(keys.Bytes()))
	}
	return Array(values...)
}

func (m *machine) countLive(keys command.List) (live int64) {
	for keys.Left > 0 {
		if m.item(keys.Bytes()).Live {
			live++
		}
	}
	return live
}

// setReads are the options that make SET look at what it replaces. Without them it needs no fetch.
const setReads = command.FlagNX | command.FlagXX | command.FlagGet | command.FlagKeepTTL

func (m *machine) set(o command.Operation) Reply {
	key, value, f, ms := o.Keys.Bytes(), o.Values.Bytes(), o.Flags, o.Numbers.Number()
	until, ok := m.deadlineOf(f, ms)
	switch {
	case ms == 0:
		until = 0
	case !ok && o.Code == command.OpSetEx:
		return command.InvalidExpiry(f.Variant("setex"))
	case !ok:
		return command.InvalidExpiry("set")
	}
	var old schema.Item
	if f.Has(setReads) {
		old = m.item(key)
	}
	if f.Has(command.FlagKeepTTL) {
		until = old.Deadline
	}
	refused := f.Has(command.FlagNX) && old.Live || f.Has(command.FlagXX) && !old.Live
	if !refused {
		if ms != 0 {
			m.beginLifetime(f)
		}
		m.putValue(key, value, until)
	}
	switch {
	case f.Has(command.FlagGet):
		return m.valueReply(old)
	case refused:
		return Nil()
	}
	return OK
}

func (m *machine) mset(keys, values command.List) {
	for keys.Left > 0 {
		m.putValue(keys.Bytes(), values.Bytes(), 0)
	}
}

func (m *machine) msetnx(keys, values command.List) Reply {
	free := m.countLive(keys) == 0
	if free {
		m.mset(keys, values)
	}
	return Boolean(free)
}

// remove deletes a key if it is live, and returns what it was.
func (m *machine) remove(key []byte) schema.Item {
	old := m.item(key)
	if old.Live {
		m.putItem(key, schema.Item{Changed: m.now})
	}
	return old
}

func (m *machine) del(keys command.List) Reply {
	var removed int64
	for keys.Left > 0 {
		if m.remove(keys.Bytes()).Live {
			removed++
		}
	}
	return Integer(removed)
}

func (m *machine) incrBy(key []byte, by int64) Reply {
	old := m.item(key)
	n, ok := int64(0), true
	if old.Live {
		if n, ok = command.ParseInteger(old.Value); !ok {
			return command.ReplyNotInteger
		}
	}
	if n, ok = add(n, by); !ok {
		return replyOverflow
	}
	var digits [20]byte
	m.putValue(key, strconv.AppendInt(digits[:0], n, 10), old.Deadline)
	return Integer(n)
}

// add is a + b, unless that overflows.
func add(a, b int64) (int64, bool) {
	sum := a + b
	return sum, (sum > a) == (b > 0)
}

func (m *machine) expire(key []byte, f command.Flags, ms int64) Reply {
	until, ok := m.deadlineOf(f, ms)
	if !ok {
		return command.InvalidExpiry(f.Variant("expire"))
	}
	old := m.item(key)
	if !old.Live || !mayExpire(f, old.Deadline, until) {
		return Integer(0)
	}
	if int64(until) <= m.now.Millis() {
		m.remove(key)
	} else {
		m.beginLifetime(f)
		m.putDeadline(key, old, until)
	}
	return Integer(1)
}

// mayExpire applies NX, XX, GT and LT. No deadline counts as an infinite one.
func mayExpire(f command.Flags, old, until logclock.Deadline) bool {
	if old == 0 {
		return !f.Has(command.FlagXX | command.FlagGT)
	}
	return !f.Has(command.FlagNX) && (!f.Has(command.FlagGT) || until > old) && (!f.Has(command.FlagLT) || until < old)
}

func (m *machine) persist(key []byte) Reply {
	old := m.item(key)
	if old.Deadline != 0 {
		m.putDeadline(key, old, 0)
	}
	return Boolean(old.Deadline != 0)
}

func (m *machine) getEx(o command.Operation) Reply {
	key, ms := o.Keys.Bytes(), o.Numbers.Number()
	old := m.item(key)
	until, ok := m.deadlineOf(o.Flags, ms)
	switch {
	case !old.Live:
	case o.Values.Left > 0:
		return Error(string(o.Values.Bytes()))
	case !ok:
		return command.InvalidExpiry("getex")
	case ms == 0 && old.Deadline == 0:
	case ms == 0:
		return Bulk(m.putDeadline(key, old, 0))
	case int64(until) <= m.now.Millis():
		m.remove(key)
	default:
		m.beginLifetime(o.Flags)
		return Bulk(m.putDeadline(key, old, until))
	}
	return m.valueReply(old) // if the value is denied, all of this is undone
}

var replyNoSuchKey = Error("ERR no such key")

// copyKey gives one key the value and the deadline of another, and reports whether it did.
// With FlagNX it does not replace a key.
func (m *machine) copyKey(source schema.Item, to []byte, f command.Flags) bool {
	if !source.Live || f.Has(command.FlagNX) && m.item(to).Live {
		return false
	}
	m.putDeadline(to, source, source.Deadline)
	return true
}

func (m *machine) rename(from, to []byte, f command.Flags) Reply {
	source := m.item(from)
	if !source.Live {
		return replyNoSuchKey
	}
	moved := !bytes.Equal(from, to) && m.copyKey(source, to, f)
	if moved {
		m.remove(from)
	}
	if f.Has(command.FlagNX) {
		return Boolean(moved)
	}
	return OK
}

// deadlineOf is DeadlineAfter, unless the flags say that ms is a time of day.
func (m *machine) deadlineOf(f command.Flags, ms int64) (logclock.Deadline, bool) {
	if f.Has(command.FlagAbsolute) {
		return logclock.Deadline(logclock.Shifted(ms, -m.skew.Millis())), true
	}
	return logclock.DeadlineAfter(m.now, ms)
}

// valueReply is what GET answers.
func (m *machine) valueReply(it schema.Item) Reply {
	if !it.Live {
		return Nil()
	}
	value, _ := m.meter.valueOf(it)
	return Bulk(value)
}

func (m *machine) item(key []byte) schema.Item {
	it := schema.DecodeItem(key, m.read(key)).At(m.now)
	m.outdated = m.outdated || it.Live && it.Deadline.Passed(m.present)
	if !it.Live && m.ledger != nil {
		m.ledger.proof.meetEnd(it.Changed)
	}
	return it
}

func (m *machine) putItem(key []byte, it schema.Item) {
	var space [schema.MostItemHeadBytes]byte
	m.write(key, it.AppendHead(space[:0]), it.Value, it.Due())
	m.noteKeyWrite(key, it)
}

func (m *machine) putValue(key, value []byte, until logclock.Deadline) {
	m.putItem(key, schema.Item{Live: true, Changed: m.now, Deadline: until, Value: value})
}

// putDeadline writes the value of a live item under key, with this deadline, and gives that value.
// It copies nothing that the meter denies: a transaction goes on after that, and keeps each copy to undo it.
func (m *machine) putDeadline(key []byte, it schema.Item, until logclock.Deadline) []byte {
	value, ok := m.meter.valueOf(it)
	if ok {
		m.putValue(key, value, until)
	}
	return value
}
