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
//
// Invariant: during the pause an entry has all that its commands have changed in the waitlist, so no
// client is told that a command waits before the log knows. Those records count towards the entry's size.
// The exception is an entry that the links cannot carry: see fitWaitlist.

const (
	// maxWaitlistBytes bounds its memory. Past that it is incomplete: whatever could overtake
	// a postponed command waits until expiry is resumed, and every reprieve runs its full time.
	maxWaitlistBytes = 64 << 20
	// waitlistBytesPerEntry is the pace of a backlog: the items from before the format was raised, those that passed a Bound, or the changes after the pause.
	waitlistBytesPerEntry = 256 << 10
	waitlistKeyBytes      = 1 + 4
)

type waitlist struct {
	slots     []waitSlot
	free      []int
	unwritten []int // may list some that are no longer so
	unread    int   // slots of an earlier leader. Until there are none, nothing is added or removed
	bytes     int   // that have been added

	undo        []slotBefore // for each change since the last entry
	grown       int          // by how much those changes have raised the unwritten bytes
	bytesBefore int          // bytes, as of the last entry
	entryFull   bool         // the unfinished entry has no room for a backlog
}

type waitSlot struct {
	item      waitItem // nil if it is free
	unwritten int32    // the size of the effect that it needs, if any
	unread    bool
}

type slotBefore struct {
	number int
	waitSlot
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
	w.bytesBefore = w.bytes
	return w
}

func (w *waitlist) incomplete() bool { return w.bytes > maxWaitlistBytes }

func (w *waitlist) add(item waitItem) {
	if len(w.free) == 0 {
		w.free, w.slots = append(w.free, len(w.slots)), append(w.slots, waitSlot{})
	}
	*item.number(), w.free = w.free[0], w.free[1:]
	w.rewrite(item)
}

func (w *waitlist) remove(item waitItem) {
	w.set(*item.number(), nil)
	w.free = append(w.free, *item.number())
}

// rewrite must follow each change of an item.
func (w *waitlist) rewrite(item waitItem) { w.set(*item.number(), item) }

func (w *waitlist) set(slot int, item waitItem) {
	s, size := &w.slots[slot], effectOverhead+waitlistKeyBytes
	if item != nil {
		size += len(item.appendRecord(nil))
	}
	if s.unwritten == 0 {
		w.unwritten = append(w.unwritten, slot)
	}
	w.undo, w.grown = append(w.undo, slotBefore{slot, *s}), w.grown+size-int(s.unwritten)
	s.item, s.unwritten = item, int32(size)
}

// waitlistDue is how many bytes the waitlist must add to the unfinished entry.
func (m *machine) waitlistDue() int {
	if !m.expiryPaused || m.format < format.Fourth {
		return 0
	}
	return max(m.waitlist.grown, 0)
}

// roomInBound is what the unfinished entry's Bound leaves, before the waitlist takes any.
func (m *machine) roomInBound() int { return m.bound.bytes - (m.entrySize() - m.waitlistDue()) }

// fitWaitlist leaves as a backlog the records that would take the entry past its Bound.
// Their commands keep their places, or else a freeze could overtake them.
func (m *machine) fitWaitlist() {
	if room := max(m.roomInBound(), 0); m.waitlistDue() > room {
		m.waitlist.grown, m.waitlist.entryFull = room, true
	}
}

// discardWaitlistChanges puts the waitlist back as it was at the last entry.
func (m *machine) discardWaitlistChanges() {
	w := &m.waitlist
	if len(w.undo) == 0 {
		return
	}
	for _, before := range slices.Backward(w.undo) {
		w.slots[before.number] = before.waitSlot
	}
	w.bytes = w.bytesBefore
	w.beginEntry()
	m.indexWaitlist()
}

func (w *waitlist) beginEntry() {
	w.undo, w.grown, w.bytesBefore, w.entryFull = nil, 0, w.bytes, false
}

// writeWaitlist puts its changes into the entry that is being closed, and gives what that entry must say of it.
func (m *machine) writeWaitlist() (slots uint64, incomplete bool) {
	w, stored := &m.waitlist, m.format >= format.Fourth
	room := m.waitlistDue()
	if !w.entryFull {
		room += waitlistBytesPerEntry
	}
	for ; stored && len(w.unwritten) > 0 && room > 0; w.unwritten = w.unwritten[1:] {
		s, key := &w.slots[w.unwritten[0]], waitlistKey(w.unwritten[0])
		switch {
		case s.unwritten == 0:
		case s.item == nil:
			m.erase(key)
		default:
			m.write(key, s.item.appendRecord(nil), nil, 0)
		}
		room, s.unwritten = room-int(s.unwritten), 0
	}
	if len(w.free) == len(w.slots) && (!stored || len(w.unwritten) == 0) {
		*w = waitlist{bytes: w.bytes}
	}
	w.beginEntry()
	if !stored {
		return 0, false
	}
	return uint64(len(w.slots)), w.incomplete() || slices.ContainsFunc(w.unwritten, func(slot int) bool { return w.slots[slot].item != nil && w.slots[slot].unwritten != 0 })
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
	if w.slots[slot].unread = false; m.read(key) != nil {
		item := decodeWaitItem(key, m.read(key))
		w.slots[slot].item, *item.number() = item, slot
	}
	if w.unread--; w.unread == 0 {
		m.indexWaitlist()
	}
}

// indexWaitlist makes anew all that follows from the slots.
func (m *machine) indexWaitlist() {
	w, bytes := &m.waitlist, m.waitlist.bytes
	if w.free = nil; !w.incomplete() {
		w.bytes = 0 // or each item would count again
	}
	for slot, s := range w.slots {
		if s.item == nil {
			w.free = append(w.free, slot)
		}
	}
	m.indexPostponed(itemsOf[*postponed](w))
	m.indexReprieves(itemsOf[*reprieve](w), itemsOf[*holdWaiter](w))
	w.bytes = max(w.bytes, bytes)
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
