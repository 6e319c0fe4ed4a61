package statements

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync"

	"holdout/internal/posting/stored"
	"holdout/internal/store/pagefile"
)

// A page has entries in the order of compare, and decodes by itself. An account's first entry in it is a head, and the others follow that.
//
//	page   = the entries and the heads in two bytes each, the width of each column in one, the first account in eight, column...
//	column = values of that many bits, lowest bit first, up to the next whole byte
//
// Fixed widths cost about two bits an entry more than the best code would, and need no branch to write or to read.
const (
	isHeadColumn     = iota // for each entry, one bit
	accountColumn           // for each head, the rise from the account before
	headNumberColumn        // the fall from the run's highest number
	headHoursColumn         // likewise
	stepNumberColumn        // for each follower, the fall from the entry before
	stepHoursColumn         // likewise
	columns

	widthsAt, firstAccountAt, pageHeadBytes = 4, 4 + columns, 4 + columns + 8

	// slackBytes follow the last column, because values are loaded and stored in whole words.
	slackBytes = 8
	pageBits   = 8 * (pagefile.PageBytes - slackBytes - pageHeadBytes - columns)
	// maxPageEntries bounds the memory of a cursor, however few bits a busy account's entries take.
	maxPageEntries = 4096
)

type widths [columns]uint8

func (w *widths) headBits() int {
	return int(w[isHeadColumn]) + int(w[accountColumn]) + int(w[headNumberColumn]) + int(w[headHoursColumn])
}

func (w *widths) followerBits() int {
	return int(w[isHeadColumn]) + int(w[stepNumberColumn]) + int(w[stepHoursColumn])
}

// layout is what a page's head says.
type layout struct {
	entries, heads int
	widths         widths
}

func (l *layout) bits() int {
	return l.heads*l.widths.headBits() + (l.entries-l.heads)*l.widths.followerBits()
}

func (l *layout) values(column int) int {
	switch {
	case column == isHeadColumn:
		return l.entries
	case column < stepNumberColumn:
		return l.heads
	}
	return l.entries - l.heads
}

func (l *layout) bytes(column int) int { return (l.values(column)*int(l.widths[column]) + 7) / 8 }

// pageCodec is the memory in which pages are encoded and decoded.
type pageCodec struct {
	values [columns][maxPageEntries]uint64
	page   [pagefile.PageBytes]byte
}

var pageCodecs = sync.Pool{New: func() any { return new(pageCodec) }}

// encode makes a page of as many of the first entries as fit, which is at least one. No entry's number or hours may be above top's.
// The page is valid until the next call, and has slackBytes of capacity to spare.
func (c *pageCodec) encode(entries []stored.Entry, top stored.Entry) (page []byte, taken int) {
	l := c.split(entries[:min(len(entries), maxPageEntries)], top)
	binary.LittleEndian.PutUint16(c.page[0:], uint16(l.entries))
	binary.LittleEndian.PutUint16(c.page[2:], uint16(l.heads))
	copy(c.page[widthsAt:], l.widths[:])
	binary.LittleEndian.PutUint64(c.page[firstAccountAt:], entries[0].Account)
	end := pageHeadBytes
	for column, width := range l.widths {
		pack(c.page[end:], c.values[column][:l.values(column)], uint(width))
		end += l.bytes(column)
	}
	return c.page[:end], l.entries
}

// split deals entries into the columns until the page is full. A column widens only a few times in a page.
func (c *pageCodec) split(entries []stored.Entry, top stored.Entry) layout {
	l := layout{widths: widths{isHeadColumn: 1}}
	var beyond [columns]uint64 // the bits that each column has no room for
	for column := range beyond {
		beyond[column] = math.MaxUint64
	}
	v, last, room, headBits, followerBits := &c.values, entries[0], pageBits, 1, 1
	for i, e := range entries {
		heads, wider := l.heads, uint64(0)
		if i == 0 || e.Account != last.Account {
			account, number, hours := e.Account-last.Account, top.Number-e.Number, uint64(top.Hours-e.Hours)
			v[isHeadColumn][i], v[accountColumn][heads], v[headNumberColumn][heads], v[headHoursColumn][heads] = 1, account, number, hours
			wider = account&beyond[accountColumn] | number&beyond[headNumberColumn] | hours&beyond[headHoursColumn]
			heads, room = heads+1, room-headBits
		} else {
			number, hours := last.Number-e.Number, uint64(last.Hours-e.Hours)
			v[isHeadColumn][i], v[stepNumberColumn][i-heads], v[stepHoursColumn][i-heads] = 0, number, hours
			wider = number&beyond[stepNumberColumn] | hours&beyond[stepHoursColumn]
			room -= followerBits
		}
		if wider != 0 {
			next := c.widened(layout{i + 1, heads, l.widths})
			if room = pageBits - next.bits(); room < 0 {
				break
			}
			l.widths, headBits, followerBits = next.widths, next.widths.headBits(), next.widths.followerBits()
			for column, width := range l.widths {
				beyond[column] = math.MaxUint64 << width
			}
		} else if room < 0 {
			break
		}
		l.entries, l.heads, last = i+1, heads, e
	}
	return l
}

// widened has room for the last value of each column.
func (c *pageCodec) widened(l layout) layout {
	for column := range l.widths {
		if n := l.values(column); n > 0 {
			l.widths[column] = max(l.widths[column], uint8(bits.Len64(c.values[column][n-1])))
		}
	}
	return l
}

// pack may overwrite slackBytes behind the values.
func pack(to []byte, values []uint64, width uint) {
	if width == 0 {
		return
	}
	var word uint64
	var filled uint
	for _, value := range values {
		word |= value << (filled & 63)
		if filled += width; filled >= 64 {
			binary.LittleEndian.PutUint64(to, word)
			filled -= 64
			to, word = to[8:], value>>(width-filled)
		}
	}
	binary.LittleEndian.PutUint64(to, word)
}

// valueAt loads the bits from one on, of which the caller masks what it needs. It may read slackBytes behind the value.
func valueAt(column []byte, bit uint) uint64 {
	b := column[bit/8:][:9]
	return binary.LittleEndian.Uint64(b)>>(bit%8) | uint64(b[8])<<1<<(63-bit%8)
}

func unpack(values []uint64, column []byte, width uint) {
	if width == 0 {
		clear(values)
		return
	}
	mask, bit := uint64(1)<<width-1, uint(0)
	for i := range values {
		values[i], bit = valueAt(column, bit)&mask, bit+width
	}
}

// readLayout reports false unless the page has all the bytes that its head speaks of.
func readLayout(page []byte) (l layout, ok bool) {
	if len(page) < pageHeadBytes {
		return l, false
	}
	l = layout{int(binary.LittleEndian.Uint16(page)), int(binary.LittleEndian.Uint16(page[2:])), widths(page[widthsAt:])}
	end := pageHeadBytes + slackBytes
	for column := range l.widths {
		end += l.bytes(column)
	}
	return l, 0 < l.heads && l.heads <= l.entries && l.entries <= maxPageEntries && l.widths[isHeadColumn] == 1 && slices.Max(l.widths[:]) <= 64 && end <= len(page)
}

// decode appends the entries of a page, of which there is at least one. It reports false if the page is malformed.
func (c *pageCodec) decode(entries []stored.Entry, page []byte, top stored.Entry) (_ []stored.Entry, ok bool) {
	l, ok := readLayout(page)
	if !ok {
		return entries, false
	}
	v, isHead := &c.values, page[pageHeadBytes:]
	for column, rest := accountColumn, isHead[l.bytes(isHeadColumn):]; column < columns; column, rest = column+1, rest[l.bytes(column):] {
		unpack(v[column][:l.values(column)], rest, uint(l.widths[column]))
	}
	all := slices.Grow(entries, l.entries)[:len(entries)+l.entries]
	e, heads, added := stored.Entry{Account: binary.LittleEndian.Uint64(page[firstAccountAt:])}, 0, all[len(entries):]
	for i := range added {
		if isHead[i/8]>>(i%8)&1 != 0 {
			e = stored.Entry{Account: e.Account + v[accountColumn][heads], Number: top.Number - v[headNumberColumn][heads], Hours: top.Hours - uint32(v[headHoursColumn][heads])}
			heads++
		} else {
			e.Number, e.Hours = e.Number-v[stepNumberColumn][i-heads], e.Hours-uint32(v[stepHoursColumn][i-heads])
		}
		added[i] = e
	}
	if heads != l.heads || isHead[0]&1 == 0 {
		return entries, false
	}
	return all, true
}

// pageLacks reports whether a page is sure to have no entry of an account. It reads only the accounts, and only up to that one.
func pageLacks(page []byte, account uint64) bool {
	l, ok := readLayout(page)
	if !ok {
		return false
	}
	column, width := page[pageHeadBytes+l.bytes(isHeadColumn):], uint(l.widths[accountColumn])
	at, mask := binary.LittleEndian.Uint64(page[firstAccountAt:]), uint64(1)<<width-1
	for head := 1; head < l.heads && at < account && width > 0; head++ {
		at += valueAt(column, uint(head)*width) & mask
	}
	return at != account
}
