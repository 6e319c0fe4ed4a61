package overlay

import (
	"math/bits"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// Link is a number that stands for a key. It leads to the key's latest version without a search. Zero is none.
type Link uint32

// Lease tells how long links are valid. A lower one ends sooner.
type Lease Position

// Directory gives keys their links. That does not depend on the order of the commands, so any goroutine may do it beforehand.
//
// Invariant: a key keeps its link, and no other key has that, until every lease under which it was asked for has expired.
//
// Invariant: a lease does not expire while the overlay has a version that was written under it: see Overlay.Hold.
// So a link that passes to another key leads to no version, and all versions of one key have the same link.
type Directory struct {
	current atomic.Uint64 // the Lease that is given out
	expired atomic.Uint64 // all lower leases have
	shards  [shards]shard
}

// A link is the number of a shard, above that of an entry. Each shard has its own lock, and collects and grows by itself, so no pause is long.
const (
	shardBits = 5
	shards    = 1 + 1<<(shardBits-1) // the first has the private keys
	publicBit = 1 << 31              // of a key's Hash
	entryBits = 24                   // the sequencer's limit on the overlay keeps all shards together below that
	entryMask = 1<<entryBits - 1

	leastFree = 16
)

type shard struct {
	sync.Mutex
	entries []entry  // the first is never used
	free    []uint32 // the entries that slots lacks and has room for, last first
	hand    int      // the entry after the last that was freed
	slots   []slot   // a hash table with linear probing, a power of two long
	_       [40]byte // keeps the locks in different cache lines
}

type entry struct {
	keyed uint64
	lease Lease // the highest under which it was asked for
	hash  uint32
}

// slot has the number of an entry, or zero. A mark from the key's hash lies above that, and spares reading most other keys' entries.
type slot uint32

func shardOf(key Key) uint32 {
	if key.Hash&publicBit == 0 {
		return 0
	}
	return 1 + key.Hash&^publicBit>>(32-shardBits)
}

func markOf(key Key) slot { return slot(key.Keyed) &^ entryMask }

// slotOf is where a key is, or else where it would go.
func (s *shard) slotOf(key Key) *slot {
	mask, mark := uint32(len(s.slots)-1), markOf(key)
	for i := key.Hash; ; i++ {
		at := &s.slots[i&mask]
		if *at == 0 {
			return at
		}
		if *at&^entryMask == mark {
			if e := &s.entries[*at&entryMask]; e.keyed == key.Keyed && e.hash == key.Hash {
				return at
			}
		}
	}
}

// link is for a shard that is locked.
func (d *Directory) link(key Key, lease Lease) (_ Link, isNew bool) {
	s := &d.shards[shardOf(key)]
	if len(s.free) == 0 {
		s.collect(Lease(d.expired.Load()))
	}
	at := s.slotOf(key)
	number := uint32(*at & entryMask)
	if isNew = number == 0; !isNew {
		e := &s.entries[number]
		e.lease = max(e.lease, lease)
	} else {
		number, s.free = s.free[len(s.free)-1], s.free[:len(s.free)-1]
		s.entries[number], *at = entry{key.Keyed, lease, key.Hash}, markOf(key)|slot(number)
	}
	return Link(shardOf(key)<<entryBits | number), isNew
}

// collect frees the entries whose leases have expired. They are given out again in turn, as by the hand of a clock. Most that
// it comes to are free by then, so the new links of a batch lie close together, and so do their heads.
func (s *shard) collect(expired Lease) {
	live, end := 0, 1
	for number := range s.entries {
		if e := &s.entries[number]; e.lease < max(expired, 1) {
			e.lease = 0
		} else {
			live, end = live+1, number+1
		}
	}
	wanted := max(leastFree, live/2, end/8) // so that each new key pays for a constant part of this work
	lap := 1 + live + wanted + live/4
	if end = max(end, lap); end > cap(s.entries) || end < cap(s.entries)/4 {
		s.entries = append(make([]entry, 0, end+end/8), s.entries[:min(end, len(s.entries))]...)
		s.free = nil
	}
	if s.entries = s.entries[:end]; end > entryMask {
		panic("overlay: too many keys")
	}

	if size := 1 << bits.Len(uint(live+wanted)*3/2); size > len(s.slots) || size < len(s.slots)/2 {
		s.slots = make([]slot, size)
	}
	// A fresh page that is read before it is written faults twice, so new slots are cleared too: see journal/write-ceiling.md.
	clear(s.slots)
	mask := uint32(len(s.slots) - 1)
	for number := 1; number < end; number++ {
		if e := &s.entries[number]; e.lease != 0 {
			i := e.hash
			for s.slots[i&mask] != 0 {
				i++
			}
			s.slots[i&mask] = markOf(Key{Keyed: e.keyed}) | slot(number)
		}
	}
	if end < 2*lap { // or else the higher entries are left to expire, and are then cut off
		lap = end
	}
	for ; len(s.free) < wanted; s.hand++ {
		if s.hand == 0 || s.hand >= lap {
			s.hand = 1
		}
		if s.entries[s.hand].lease == 0 {
			s.free = append(s.free, uint32(s.hand))
		}
	}
	slices.Reverse(s.free)
}

// find gives zero for a key without a link. Any other result is good only for looking at the overlay at once, since no lease covers it.
func (d *Directory) find(key Key) Link {
	s := &d.shards[shardOf(key)]
	s.Lock()
	defer s.Unlock()
	if len(s.slots) > 0 {
		if at := *s.slotOf(key); at != 0 {
			return Link(shardOf(key)<<entryBits | uint32(at&entryMask))
		}
	}
	return 0
}

// Lease gives one that lasts at least until the overlay drops a version which has yet to be written.
func (d *Directory) Lease() Lease { return Lease(d.current.Load() + 1) }

// Link gives a key its link, unless it has one.
func (d *Directory) Link(key *Key, lease Lease) {
	if key.Link == 0 {
		s := &d.shards[shardOf(*key)]
		s.Lock()
		key.Link, _ = d.link(*key, lease)
		s.Unlock()
	}
}

// Hints tells Overlay.Prefetch where the executor would wait for memory. Nothing else depends on them.
type Hints struct {
	known []Link // of the keys that had links already, and so may have versions
	fresh []Link // one of the others for each cache line of heads
}

// LinkAll gives keys their links, in the place of any that they have. It adds to the hints.
func (d *Directory) LinkAll(keys []Key, lease Lease, hints *Hints) {
	hints.known, hints.fresh = slices.Grow(hints.known, len(keys)/3), slices.Grow(hints.fresh, len(keys)/4)
	if len(keys) < shards { // too few to be worth sorting
		for i := range keys {
			d.linkInShard(&d.shards[shardOf(keys[i])], keys, []uint16{uint16(i)}, lease, hints)
		}
		return
	}
	const atOnce = 2048 // which bounds how long a lock is held
	for some := range slices.Chunk(keys, atOnce) {
		var ends [shards]uint16
		for i := range some {
			ends[shardOf(some[i])]++
		}
		var next [shards]uint16
		for i := 1; i < shards; i++ {
			next[i], ends[i] = ends[i-1], ends[i-1]+ends[i]
		}
		starts := next
		var byShard [atOnce]uint16
		for i := range some {
			place := &next[shardOf(some[i])]
			byShard[*place] = uint16(i)
			*place++
		}
		for i := range uint32(shards) {
			if n := (i + some[0].Hash) % shards; starts[n] < ends[n] { // goroutines that began at one shard would queue behind each other
				d.linkInShard(&d.shards[n], some, byShard[starts[n]:ends[n]], lease, hints)
			}
		}
	}
}

func (d *Directory) linkInShard(s *shard, keys []Key, places []uint16, lease Lease, hints *Hints) {
	s.Lock()
	defer s.Unlock()
	if mask := uint32(len(s.slots) - 1); len(s.slots) > 0 {
		var sum slot
		for _, i := range places { // these loads do not depend on each other, so the processor waits for many at a time
			sum += s.slots[keys[i].Hash&mask]
		}
		numbers := make([]slot, 0, 64)
		for _, i := range places {
			for probe := keys[i].Hash; s.slots[probe&mask] != 0 && len(numbers) < cap(numbers); probe++ {
				if at := s.slots[probe&mask]; at&^entryMask == markOf(keys[i]) {
					numbers = append(numbers, at&entryMask)
				}
			}
		}
		for _, number := range numbers {
			sum += slot(s.entries[number].hash)
		}
		for _, number := range s.free[max(len(s.free)-len(places), 0):] {
			sum += slot(s.entries[number].hash)
		}
		runtime.KeepAlive(sum)
	}
	const headsPerLine = 8
	var lastFresh Link
	for _, i := range places {
		link, isNew := d.link(keys[i], lease)
		if keys[i].Link = link; !isNew {
			hints.known = append(hints.known, link)
		} else if link/headsPerLine != lastFresh/headsPerLine {
			hints.fresh, lastFresh = append(hints.fresh, link), link
		}
	}
}

// heldLease is the lowest lease under which any of the versions up to a position were written, of those that are not dropped.
type heldLease struct {
	lease Lease
	until Position // zero while it is the latest, and so may still be written under
}

// Directory is the only part of an overlay that other goroutines may use.
func (o *Overlay) Directory() *Directory {
	if o.directory == nil {
		o.directory = new(Directory)
	}
	return o.directory
}

// Valid reports whether the links of a lease may be used until the next Drop.
func (o *Overlay) Valid(lease Lease) bool { return lease >= max(o.expired, 1) }

// Hold keeps a valid lease, with so many links, from expiring until another is held, and until all that is written meanwhile is dropped.
// Each link counts as written, so that keys which are only read are forgotten too. No version may be taken back past this point.
func (o *Overlay) Hold(lease Lease, links int) {
	if !o.Valid(lease) {
		panic("overlay: a lease has expired") // its links may lead to the versions of other keys
	}
	o.written += links * linkBytes
	for n := len(o.held) - 1; n >= 0 && o.held[n].lease >= lease; n-- {
		o.held = o.held[:n]
	}
	if n := len(o.held) - 1; n >= 0 && o.held[n].until == 0 {
		o.held[n].until = max(o.last, 1)
	}
	o.held = append(o.held, heldLease{lease: lease})
	o.Directory().current.Store(uint64(o.last))
}

// expireLeases follows a Drop.
func (o *Overlay) expireLeases() {
	for len(o.held) > 0 && o.held[0].until != 0 && o.held[0].until <= o.dropped {
		o.held = o.held[1:]
	}
	if o.expired = Lease(o.dropped + 1); len(o.held) > 0 {
		o.expired = min(o.expired, o.held[0].lease)
	}
	o.Directory().current.Store(uint64(o.last))
	o.directory.expired.Store(uint64(o.expired))
}

// LinkOf gives the link of a key that is about to be written.
func (o *Overlay) LinkOf(key Key) Link {
	if key.Link != 0 {
		return key.Link
	}
	return o.newLink(key)
}

func (o *Overlay) newLink(key Key) Link {
	o.written += linkBytes
	o.Directory().Link(&key, Lease(o.last+1)) // which lasts until the next version is dropped
	return key.Link
}

// Find gives the position of a key's latest version, or zero.
func (o *Overlay) Find(key Key) Position {
	if key.Link == 0 && o.Len() > 0 {
		key.Link = o.directory.find(key)
	}
	return o.Latest(key.Link)
}

// Latest is Find for a key's link.
func (o *Overlay) Latest(link Link) Position {
	if heads, number := o.heads[link>>entryBits], int(link&entryMask); number < len(heads) && heads[number] > o.dropped {
		return heads[number]
	}
	return 0
}

// head is where the position of a link's latest version is kept.
func (o *Overlay) head(link Link) *Position {
	heads, number := &o.heads[link>>entryBits], int(link&entryMask)
	if number >= len(*heads) {
		*heads = append(*heads, make([]Position, number+1+number/8-len(*heads))...)
	}
	return &(*heads)[number]
}

// Prefetch makes using some links several times as fast. It loads their heads, and then any versions that those lead to.
// Within each step the loads do not depend on each other, and the loops are short, so the processor waits for many at a time.
func (o *Overlay) Prefetch(h *Hints) {
	var sum Position
	for _, links := range [...][]Link{h.known, h.fresh} {
		for _, link := range links {
			if heads, number := o.heads[link>>entryBits], int(link&entryMask); number < len(heads) {
				sum += heads[number]
			}
		}
	}
	runtime.KeepAlive(sum)
	var positions [256]Position
	found := 0
	for _, link := range h.known {
		if positions[found] = o.Latest(link); positions[found] != 0 {
			found++
		}
		if found == len(positions) {
			o.PrefetchVersions(positions[:])
			found = 0
		}
	}
	o.PrefetchVersions(positions[:found])
}

// PrefetchVersions is the last step of that, and also loads any records or limits of the versions.
func (o *Overlay) PrefetchVersions(positions []Position) {
	const atOnce = 256
	var sum uint64
	for len(positions) > 0 {
		some := positions[:min(len(positions), atOnce)]
		positions = positions[len(some):]
		var versions [atOnce]*Version
		for i, at := range some {
			versions[i] = &o.segmentOf(at).versions[at%segmentVersions]
		}
		for _, v := range versions[:len(some)] {
			sum += uint64(v.link) + v.body[len(v.body)-1]
		}
		for i, at := range some {
			if v := versions[i]; v.Kind == KindRecord {
				r := o.RecordAt(at)
				sum += uint64(len(r.Key)) + uint64(r.Free)
			} else if v.Kind == KindAccount && v.Account().HasLimits {
				l := o.LimitsAt(at)
				sum += uint64(l.Daily) + uint64(l.Day)
			}
		}
	}
	runtime.KeepAlive(sum)
}
