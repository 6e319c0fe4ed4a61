package table

import (
	"sync"

	"holdout/internal/store/keyspace"
	"holdout/internal/store/pages"
)

const (
	// A page that is fuller than splitAbove is split if it can be. Otherwise one that is fuller
	// than evictAbove evicts down to evictTo. The room that is left pays for the repacking.
	splitAbove = pageBytes * 3 / 4
	evictAbove = pageBytes * 31 / 32
	evictTo    = pageBytes * 15 / 16
	// keysShare is what keys may keep of a page, however many accounts there are.
	keysShare = pageBytes / 16
	// maxSlots is more than a page of the smallest records needs.
	maxSlots = 10 << 10
)

// kind tells accounts from keys, which give way to them.
type kind uint8

const (
	accountKind kind = iota
	keyKind
	kinds
)

func kindOf(filed []byte) kind {
	if keyspace.IsAccount(withoutAliasMark(filed)) {
		return accountKind
	}
	return keyKind
}

func (p *page) loadWith(size int) int {
	return int(p.load[accountKind]+p.load[keyKind]) + size + slotBytesPerRecord
}

func (p *page) canSplit() bool { return p.endCell-p.firstCell > 1 }

// takesUnasked reports whether a record fits without an eviction, or is an account that takes the place of keys.
func (p *page) takesUnasked(k kind, size int) bool {
	return p.canSplit() || p.loadWith(size) <= evictAbove || k == accountKind && p.loadWith(size)-int(p.load[keyKind])+keysShare <= evictTo
}

// Reserve splits now the pages that records of so much load would split. A page is then nearly empty, and a split
// of a full one hashes and moves each of its records. Growing that way takes over a third of the time of a filling.
func (t *Table) Reserve(load int64) {
	loadOfCell := float64(load) / float64(len(t.pageOf))
	for cell := uint32(0); int(cell) < len(t.pageOf); {
		t.populateAhead()
		p := t.open(t.pageOf[cell].Load())
		p.mu.Lock()
		if cell < p.endCell {
			for p.canSplit() && loadOfCell*float64(p.endCell-p.firstCell) > pageBytes {
				t.split(p)
			}
			cell = p.endCell
		}
		p.mu.Unlock()
	}
}

// populateAhead makes the next pages resident, for a caller that holds no lock and is about to make the table grow. A split
// would take that fault under a page's lock. A huge page can take milliseconds, and the applier soon needs every lock of a small table.
func (t *Table) populateAhead() {
	const step = 2 << 20 / pageBytes
	inUse, done := t.inUse.Load(), t.populated.Load()
	if until := min((inUse+step/2)/step*step+step, uint32(len(t.pages))); inUse >= step/2 && done < until && t.populated.CompareAndSwap(done, until) {
		pages.Populate(t.memory[int(max(done, inUse))*pageBytes : int(until)*pageBytes])
	}
}

// makeRoom is for a record that did not fit. After a split that record may belong to the new page.
func (t *Table) makeRoom(p openPage, size int) {
	p.removeAll(p.dropsDeletion)
	if p.canSplit() && p.loadWith(size) > splitAbove {
		t.split(p)
		return
	}
	if p.loadWith(size) > evictAbove {
		for p.loadWith(size) > evictTo {
			p.evict()
		}
	}
	p.repack(size)
}

func (p openPage) dropsDeletion(_ tag, r record) bool {
	return r.header().valueCode() == deleted && p.dropsUnused(r)
}

// dropsUnused gives a record that has been read a second chance. So those that are touched once do not displace those in use.
func (p openPage) dropsUnused(r record) bool {
	h := r.header()
	if h.wasUsed() {
		r.setHeader(h &^ usedBit)
		return false
	}
	p.forgotten = max(p.forgotten, p.lastWriteOf(h))
	return true
}

// evict takes the next step of the clock algorithm, which has a hand for each kind.
// A step passes over one class of records. One over a range of slots would leave the other slots crowded.
func (p openPage) evict() {
	k := accountKind
	if p.load[keyKind] > keysShare {
		k = keyKind
	}
	p.hands[k]++
	for i, s := range p.slots() {
		if s == 0 || s.tag().class() != p.hands[k]%classes {
			continue
		}
		if r := record(p.memory[s.offset():]); kindOf(r.key()) == k && p.dropsUnused(r) {
			p.omitted |= s.tag().omissionBit()
			p.remove(i, r)
		}
	}
}

// remove leaves the slots unfit for find, until the page is repacked.
func (p openPage) remove(slot int, r record) {
	p.slots()[slot] = 0
	p.tally(r.key(), r.header(), -1)
}

func (p openPage) removeAll(unwanted func(tag, record) bool) {
	for i, s := range p.slots() {
		if r := record(p.memory[s.offset():]); s != 0 && unwanted(s.tag(), r) {
			p.remove(i, r)
		}
	}
}

var scratch = sync.Pool{New: func() any { return new(pageMemory) }}

// repack closes the gaps. It divides the free room between slots and records as the present records would,
// and one more of some size, unless that is zero.
func (p openPage) repack(size int) {
	old := scratch.Get().(*pageMemory)
	defer scratch.Put(old)
	copy(old[:], p.memory[:p.end])
	oldSlots := old.asSlots()[:p.slotCount.Load()]

	count := int(p.count) + min(size, 1)
	needed := max(1, (count*slotBytesPerRecord+slotBytes-1)/slotBytes)
	free := max(0, pageBytes-p.loadWith(size)-slotBytes)
	p.slotCount.Store(uint32(min(needed+needed*free/(pageBytes-free), maxSlots)))
	slots := p.slots()
	clear(slots)
	p.end = int32(len(slots) * slotBytes)
	for _, s := range oldSlots {
		if s == 0 {
			continue
		}
		i := int(s.tag().home(uint32(len(slots))))
		for slots[i] != 0 {
			if i++; i == len(slots) {
				i = 0
			}
		}
		r := record(old[s.offset():])
		slots[i] = newSlot(s.tag(), p.end)
		p.end += int32(copy(p.memory[p.end:], r[:r.header().size()]))
	}
}

// split gives half of a page's cells to a new page. Both keep all that the page knew of writes and of missing records.
func (t *Table) split(p openPage) {
	number := t.inUse.Add(1) - 1
	high := t.open(number)
	high.mu.Lock()
	defer high.mu.Unlock()
	middle := (p.firstCell + p.endCell) / 2
	high.lastWrite, high.forgotten, high.omitted = p.lastWrite, p.forgotten, p.omitted
	high.firstCell, high.endCell, p.endCell = middle, p.endCell, middle
	high.slotCount.Store(p.slotCount.Load())
	high.end = int32(copy(high.memory[:], p.memory[:p.end]))
	moved := high.slots()
	for i, s := range p.slots() {
		if r := record(p.memory[s.offset():]); s != 0 && t.cellOf(t.hashOf(r.key())) >= middle {
			p.remove(i, r)
			high.tally(r.key(), r.header(), +1)
		} else {
			moved[i] = 0
		}
	}
	p.repack(0)
	high.repack(0)
	for cell := middle; cell < high.endCell; cell++ {
		t.pageOf[cell].Store(number)
	}
}
