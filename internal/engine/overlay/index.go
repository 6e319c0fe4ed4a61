package overlay

import (
	"fmt"
	"math"
	"math/bits"
	"runtime"
	"slices"
)

const (
	slotsPerLine = 7
	// mostPerLine is the average at which the index doubles. One line in twenty has overflowed by then.
	mostPerLine = 4
	leastLines  = 16

	// rebaseAfter is how far the floor may get ahead of the base. It leaves room for an overlay of 8 GiB.
	rebaseAfter = 1 << 31
)

// slot has the position of a key's latest version, less the index's base, above 32 bits of the key's hash.
// So slots compare as their versions' ages do, and the index can be rebuilt without reading a version.
type slot uint64

// line is one cache line, so a search usually waits for memory once.
type line struct {
	slots [slotsPerLine]slot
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
func (o *Overlay) Find(key []byte, hash uint64) Position {
	lines, floor := o.lines, o.floor
	for step := range uint64(len(lines)) {
		l := &lines[(hash+step)&uint64(len(lines)-1)]
		for matches := l.match(uint32(hash)); matches != 0; matches &= matches - 1 {
			if s := l.slots[bits.TrailingZeros8(matches)]; s >= floor {
				at := o.base + Position(s>>32)
				if found, _ := o.Read(at); string(found) == string(key) {
					return at
				}
			}
		}
		if l.overflow < floor {
			break
		}
	}
	return 0
}

// match has a bit for each slot that has a hash. It does not branch, since the processor could not foresee which slot that is.
func (l *line) match(hash uint32) uint8 {
	is := func(s slot) (bit uint8) {
		if uint32(s) == hash {
			bit = 1
		}
		return bit
	}
	s := &l.slots
	return is(s[0]) | is(s[1])<<1 | is(s[2])<<2 | is(s[3])<<3 | is(s[4])<<4 | is(s[5])<<5 | is(s[6])<<6
}

// oldest is the slot that is free if any is. Like match, it does not branch.
func (l *line) oldest() *slot {
	s := &l.slots
	return &s[min(min(s[0]&^7, s[1]&^7|1), min(s[2]&^7|2, s[3]&^7|3), min(s[4]&^7|4, s[5]&^7|5), s[6]&^7|6)&7]
}

func (x *index) slotOf(hash uint64, at Position) slot {
	if at == 0 {
		return 0
	}
	return slot(at-x.base)<<32 | slot(uint32(hash))
}

// replace lets a key lead to another version. Either position may be zero, for none.
func (x *index) replace(hash uint64, from, to Position) {
	if to > x.base+math.MaxUint32 {
		panic(fmt.Sprintf("overlay: position %d is too far from the base %d", to, x.base))
	}
	x.replaceSlot(hash, x.slotOf(hash, from), x.slotOf(hash, to))
}

func (x *index) replaceSlot(hash uint64, from, to slot) {
	for step := range uint64(len(x.lines)) {
		l := &x.lines[(hash+step)&uint64(len(x.lines)-1)]
		if from == 0 {
			if s := l.oldest(); *s < x.floor {
				*s = to
				return
			}
		} else if i := slices.Index(l.slots[:], from); i >= 0 {
			l.slots[i] = to
			return
		}
		l.overflow = max(l.overflow, to)
	}
	panic(fmt.Sprintf("overlay: the index has no slot %x", from))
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
	first = max(first, 1)
	*x = index{lines: make([]line, lines), base: first - 1, floor: 1 << 32}
	for i := range old.lines {
		for _, s := range &old.lines[i].slots {
			if at := old.base + Position(s>>32); at >= first {
				x.replace(uint64(uint32(s)), 0, at)
			}
		}
	}
}

// Prefetch makes Find several times as fast for some hashes. It loads their lines, and then the versions
// that those lead to. Within each step the loads do not depend on each other, so the processor waits for many at a time.
func (o *Overlay) Prefetch(hashes []uint64) {
	if o.Len() == 0 {
		return
	}
	const atOnce = 128
	lines, mask := o.lines, uint64(len(o.lines)-1)
	var sum slot
	for some := range slices.Chunk(hashes, atOnce) {
		for _, hash := range some {
			sum += lines[hash&mask].overflow
		}
		found := make([]Position, 0, atOnce)
		for _, hash := range some {
			l := &lines[hash&mask]
			if matches := l.match(uint32(hash)); matches != 0 {
				if s := l.slots[bits.TrailingZeros8(matches)]; s >= o.floor {
					found = append(found, o.base+Position(s>>32))
				}
			}
		}
		for _, at := range found {
			_, version := o.locate(at)
			sum += slot(version[0])
		}
	}
	runtime.KeepAlive(sum)
}
