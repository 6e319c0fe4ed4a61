package engine

import (
	"encoding/binary"
	"slices"

	"holdout/internal/codec"
	"holdout/internal/format"
)

// The waitlist is what a leader knows of the postponed commands (postponed.go) and of the holds that stay open for them (reprieve.go).
// From format.Fourth each item is also a record, under the number of its slot, and every entry tells how many slots there are.
// A new leader reads them back with sweeps of its own: see Executor.OwnNominees.
//
// Invariant: at the end of an entry the records have every item, or else Times.WaitlistIncomplete is set.
// They are written only when an entry closes, so no command that is undone takes them along.

const (
	// maxWaitlistBytes bounds its memory. Past that it is incomplete: whatever could overtake
	// a postponed command waits until expiry is resumed, and every reprieve runs its full time.
	maxWaitlistBytes = 64 << 20
	// waitlistBytesPerEntry is passed by at most one record. The rest follow in the next entries.
	waitlistBytesPerEntry = 256 << 10
	waitlistKeyBytes      = 1 + 4
)

type waitlist struct {
	slots     []waitSlot
	free      []int
	unwritten []int
	unread    int // slots of an earlier leader. Until there are none, nothing is added or removed
	bytes     int // that have been added
}

type waitSlot struct {
	item              waitItem // nil if it is free
	unread, unwritten bool
}

// waitItem is a *postponed, a *reprieve or a *holdWaiter.
type waitItem interface {
	number() *int
	appendRecord(b []byte) []byte
}

// slotted is the part that all items have.
type slotted struct{ slot int }

func (s *slotted) number() *int { return &s.slot }

// The first byte of an item's record. The numbers are stored.
const (
	recordPostponed = iota + 1
	recordReprieve
	recordHoldWaiter
)

func waitlistKey(slot int) []byte {
	return binary.BigEndian.AppendUint32([]byte{NamespaceWaiting}, uint32(slot))
}

func decodeWaitItem(key, record []byte) (item waitItem) {
	r := codec.NewReader(record)
	switch r.Byte() {
	case recordPostponed:
		item = readPostponed(r)
	case recordReprieve:
		item = readReprieve(r)
	case recordHoldWaiter:
		item = readHoldWaiter(r)
	default:
		r.Fail()
	}
	mustBeWhole(r, key, record)
	return item
}

// inheritedWaitlist is that of a log which ends at these times.
func inheritedWaitlist(t Times) waitlist {
	w := waitlist{slots: slices.Repeat([]waitSlot{{unread: true}}, int(t.WaitlistSlots)), unread: int(t.WaitlistSlots)}
	if t.WaitlistIncomplete {
		w.bytes = maxWaitlistBytes + 1
	}
	return w
}

func (w *waitlist) incomplete() bool { return w.bytes > maxWaitlistBytes }

func (w *waitlist) add(item waitItem) {
	if len(w.free) == 0 {
		w.free, w.slots = append(w.free, len(w.slots)), append(w.slots, waitSlot{})
	}
	*item.number(), w.free = w.free[0], w.free[1:]
	w.slots[*item.number()].item = item
	w.rewrite(item)
}

func (w *waitlist) remove(item waitItem) {
	w.slots[*item.number()].item, w.free = nil, append(w.free, *item.number())
	w.rewrite(item)
}

// rewrite must follow each change of an item.
func (w *waitlist) rewrite(item waitItem) {
	if s := &w.slots[*item.number()]; !s.unwritten {
		s.unwritten, w.unwritten = true, append(w.unwritten, *item.number())
	}
}

// writeWaitlist puts its changes into the entry that is being closed, and gives what that entry must say of it.
func (m *machine) writeWaitlist() (slots uint64, incomplete bool) {
	w := &m.waitlist
	if m.format < format.Fourth {
		if len(w.free) == len(w.slots) {
			*w = waitlist{bytes: w.bytes}
		}
		return 0, false
	}
	for before := m.changes.size; len(w.unwritten) > 0 && m.changes.size-before < waitlistBytesPerEntry; w.unwritten = w.unwritten[1:] {
		s, key := &w.slots[w.unwritten[0]], waitlistKey(w.unwritten[0])
		if s.unwritten = false; s.item == nil {
			m.erase(key)
		} else {
			m.write(key, s.item.appendRecord(nil), nil, 0)
		}
	}
	if len(w.free) == len(w.slots) && len(w.unwritten) == 0 {
		*w = waitlist{bytes: w.bytes}
	}
	return uint64(len(w.slots)), w.incomplete() || slices.ContainsFunc(w.unwritten, func(slot int) bool { return w.slots[slot].item != nil })
}

// OwnNominees lists at most limit keys that the executor needs a Sweep of, and that no store will nominate:
// the slots of the waitlist that it has yet to read, or else the holds whose reprieves have ended.
func (x *Executor) OwnNominees(limit int) (keys [][]byte) {
	w := &x.waitlist
	if w.unread == 0 {
		return x.reprieves.endedHolds(limit)
	}
	for slot := 0; len(keys) < min(limit, w.unread); slot++ {
		if w.slots[slot].unread {
			keys = append(keys, waitlistKey(slot))
		}
	}
	return keys
}

// ReadsWaitlist reports that OwnNominees lists slots, a sweep of which writes nothing.
func (x *Executor) ReadsWaitlist() bool { return x.waitlist.unread > 0 }

// readWaitlist takes in a nominee if it is an unread slot.
func (m *machine) readWaitlist(key []byte) {
	if len(key) != waitlistKeyBytes || key[0] != NamespaceWaiting {
		return
	}
	w, slot := &m.waitlist, int(binary.BigEndian.Uint32(key[1:]))
	if slot >= len(w.slots) || !w.slots[slot].unread {
		return
	}
	if w.slots[slot].unread = false; m.read(key) == nil {
		w.free = append(w.free, slot)
	} else {
		item := decodeWaitItem(key, m.read(key))
		w.slots[slot].item, *item.number() = item, slot
	}
	if w.unread--; w.unread == 0 {
		m.inheritPostponed(itemsOf[*postponed](w))
		m.inheritReprieves(itemsOf[*reprieve](w), itemsOf[*holdWaiter](w))
	}
}

func itemsOf[T waitItem](w *waitlist) (items []T) {
	for _, s := range w.slots {
		if item, ok := s.item.(T); ok {
			items = append(items, item)
		}
	}
	return items
}

func removeAll[T waitItem](w *waitlist) {
	for _, item := range itemsOf[T](w) {
		w.remove(item)
	}
}

// keepsWaitlist reports whether a command may add to the waitlist, or be on it.
func (m *machine) keepsWaitlist() bool { return m.expiryPaused || len(m.waitlist.slots) > 0 }

// awaitsWaitlist reports that no command with an id may run yet, since this leader cannot tell what it would overtake.
func (m *machine) awaitsWaitlist() bool { return m.expiryPaused && m.waitlist.unread > 0 }
