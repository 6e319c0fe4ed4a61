package overlay

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"runtime"
	"slices"
)

const (
	slotsPerLine = 6
	// mostPerLine is the average at which the index doubles. One line in thirty has overflowed by then.
	mostPerLine = 3
	leastLines  = 16

	// rebaseAfter is how far the floor may get ahead of the base. It leaves room for two billion versions.
	rebaseAfter = 1 << 31
)

// slot has the position of a key's latest version, less the index's base, above 32 bits of the key's hash.
// So slots compare as their versions' ages do, and the index can be rebuilt without reading a version.
type slot uint64

// line is one cache line, so a search usually waits for memory once.
type line struct {
	slots [slotsPerLine]slot
	// marks has a byte of each slot's hash, so that all can be compared at once. The byte after those
	// names the slot that is taken next. Slots are taken in turn, so it is usually the oldest.
	marks [8]byte
	// overflow is at or above each slot that has had to pass this line on the way from its home.
	overflow slot
}

// index is a hash table in which a slot becomes free by itself, when its version is dropped.
type index struct {
	lines []line // a power of two long
	base  Position
	floor slot // all lower slots are free
}

// Find gives the position of a key's latest version, or zero.
func (o *Overlay) Find(key Key) Position {
	if len(o.lines) == 0 {
		return 0
	}
	if l := o.lineOf(key.Hash); l.match(key.Hash) == 0 && l.overflow < o.floor { // as for most keys
		return 0
	}
	return o.search(key)
}

func (o *Overlay) search(key Key) Position {
	for step := range uint32(len(o.lines)) {
		l := o.lineOf(key.Hash + step)
		for matches := l.match(key.Hash); matches != 0; matches &= matches - 1 {
			if s := l.first(matches); s >= o.floor && uint32(s) == key.Hash {
				if at := o.base + Position(s>>32); o.At(at).keyed == key.Keyed {
					return at
				}
			}
		}
		if l.overflow < o.floor {
			break
		}
	}
	return 0
}

func (x *index) lineOf(hash uint32) *line { return &x.lines[hash&uint32(len(x.lines)-1)] }

func markOf(hash uint32) byte { return byte(hash >> 24) }

// match has a byte for each slot, whose top bit is set if the slot may have a hash.
func (l *line) match(hash uint32) uint64 {
	const ones = 0x0101010101010101
	differences := binary.LittleEndian.Uint64(l.marks[:]) ^ ones*uint64(markOf(hash))
	return (differences - ones) &^ differences & (0x80 * ones >> (64 - 8*slotsPerLine))
}

// first gives the first slot of those that match has found.
func (l *line) first(matches uint64) slot { return l.slots[bits.TrailingZeros64(matches)/8] }

// insert reports false if no slot is free.
func (l *line) insert(s, floor slot) bool {
	i := l.marks[slotsPerLine]
	for range slotsPerLine {
		next := i + 1
		if next == slotsPerLine {
			next = 0
		}
		if l.slots[i] < floor {
			l.slots[i], l.marks[i], l.marks[slotsPerLine] = s, markOf(uint32(s)), next
			return true
		}
		i = next
	}
	return false
}

func (x *index) slotOf(hash uint32, at Position) slot {
	if at == 0 {
		return 0
	}
	return slot(at-x.base)<<32 | slot(hash)
}

// replace lets a key lead to another version. Either position may be zero, for none.
func (x *index) replace(hash uint32, from, to Position) {
	old, replacement := x.slotOf(hash, from), x.slotOf(hash, to)
	for step := range uint32(len(x.lines)) {
		l := x.lineOf(hash + step)
		if from == 0 {
			if l.insert(replacement, x.floor) {
				return
			}
		} else if i := slices.Index(l.slots[:], old); i >= 0 {
			l.slots[i] = replacement
			return
		}
		l.overflow = max(l.overflow, replacement)
	}
	panic(fmt.Sprintf("overlay: the index has no slot for position %d", from))
}

// raiseFloor frees the slots of all versions below a position, after which so many versions are left.
func (x *index) raiseFloor(first Position, left int) {
	switch lines := len(x.lines); {
	case lines > leastLines && left < lines/4:
		x.rebuild(lines/2, first)
	case first-x.base > rebaseAfter:
		x.rebuild(lines, first)
	default:
		x.floor = slot(first-x.base) << 32
	}
}

// rebuild moves the slots of the versions from first on to so many new lines.
func (x *index) rebuild(lines int, first Position) {
	old := *x
	*x = index{lines: make([]line, lines), base: first - 1, floor: 1 << 32}
	// The lines are zero already, but their pages may be fresh from the kernel. A fresh page that is read before it is
	// written faults twice, which made a large rebuild about five times as slow: see journal/write-ceiling.md.
	clear(x.lines)
	for i := range old.lines {
		for _, s := range &old.lines[i].slots {
			if at := old.base + Position(s>>32); at >= first {
				x.replace(uint32(s), 0, at)
			}
		}
	}
}

// Prefetch makes Find several times as fast for some hashes. It loads their lines, then the versions that those lead to, and then
// any records of those versions. Within each step the loads do not depend on each other, so the processor waits for many at a time.
func (o *Overlay) Prefetch(hashes []uint32) {
	if o.Len() == 0 {
		return
	}
	for some := range slices.Chunk(hashes, prefetchedAtOnce) {
		o.prefetchLines(some)
		found, overflowed := make([]Position, 0, prefetchedAtOnce), make([]uint32, 0, prefetchedAtOnce)
		for _, hash := range some {
			l := o.lineOf(hash)
			for matches := l.match(hash); matches != 0; matches &= matches - 1 { // a slot that has become free keeps its mark
				if s := l.first(matches); s >= o.floor && uint32(s) == hash {
					found = append(found, o.base+Position(s>>32))
				}
			}
			if l.overflow >= o.floor {
				overflowed = append(overflowed, hash+1)
			}
		}
		o.prefetchLines(overflowed)
		o.prefetchVersions(found)
	}
}

func (x *index) prefetchLines(hashes []uint32) {
	lines, mask := x.lines, uint32(len(x.lines)-1)
	var sum slot
	for _, hash := range hashes {
		sum += lines[hash&mask].overflow
	}
	runtime.KeepAlive(sum)
}

const prefetchedAtOnce = 512

func (o *Overlay) prefetchVersions(positions []Position) {
	var sum uint64
	for _, at := range positions {
		v := o.At(at)
		sum += v.keyed + uint64(v.body.Result) + uint64(v.Kind) // it may lie in three lines
	}
	records := make([]*Record, 0, prefetchedAtOnce)
	for _, at := range positions {
		if o.At(at).Kind == KindRecord {
			records = append(records, o.RecordAt(at))
		}
	}
	for _, r := range records {
		if n := len(r.Value); n > 0 {
			sum += uint64(r.Value[0] + r.Value[n/2] + r.Value[n-1])
		}
	}
	runtime.KeepAlive(sum)
}
