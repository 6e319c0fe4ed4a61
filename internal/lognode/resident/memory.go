package resident

import (
	"fmt"
	"runtime"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"holdout/internal/store/pages"
)

const (
	// leastMappedBytes keeps small tables on Go's heap.
	leastMappedBytes = 64 << 10
	hugePageBytes    = 2 << 20
	// roomPerByte is how far large memory can grow in place. That lasts for seven growths of a table.
	roomPerByte = 4
)

// memory is zeroed bytes. Large ones are outside Go's heap, where the collector would let as much garbage
// pile up again beside them. They are on huge pages, or nearly every lookup would also miss in the page tables.
type memory struct {
	bytes   []byte
	mapping *mapping // nil on the heap
}

// mapping is freed when the last memory that was carved from it is.
type mapping struct {
	whole, rest []byte
	users       int
	room        []byte // of a mapping with only one user: its memory, and untouched addresses into which that may grow
}

// allocator carves what is smaller than a huge page from a shared one, and never uses any part twice.
// That wastes little, because all partitions are about equally large, and so outgrow their tables together.
type allocator struct {
	shared [hugePageBytes/leastMappedBytes + 1]*mapping // by how many such parts fit in one
	// spare is the last large table that was outgrown. The next one takes over its pages, since fresh ones can cost
	// twice as much as copying the table: on a virtual machine, the host may have to find them first.
	spare memory
}

// roundUp gives the size from bytes on that fills huge pages with the least waste.
func roundUp(bytes int) int {
	switch {
	case bytes < leastMappedBytes:
		return bytes
	case bytes <= hugePageBytes:
		return max(bytes, hugePageBytes/(hugePageBytes/bytes)/lineBytes*lineBytes)
	}
	return (bytes + hugePageBytes - 1) / hugePageBytes * hugePageBytes
}

// allocate has the pages made at once, so that no fault happens later under the cache's lock.
func (a *allocator) allocate(bytes int) memory {
	if spare := a.spare; spare.mapping != nil && len(spare.bytes) <= bytes && bytes <= len(spare.mapping.room) {
		a.spare = memory{}
		return spare.renewed(bytes)
	}
	if bytes < leastMappedBytes || bytes > hugePageBytes/2 {
		return allocateAlone(bytes)
	}
	shared := &a.shared[hugePageBytes/bytes]
	if *shared == nil || len((*shared).rest) < bytes {
		*shared = newMapping(hugePageBytes, hugePageBytes)
		pages.Populate((*shared).rest)
	}
	return (*shared).carve(bytes)
}

// keep frees memory, or makes it the spare in place of the last. Nobody may read it any more.
func (a *allocator) keep(m memory) {
	if m.mapping != nil && m.mapping.room != nil {
		a.spare, m = m, a.spare
	}
	m.free()
}

// renewed gives the memory again, cleared and extended into its room.
func (m memory) renewed(bytes int) memory {
	clear(m.bytes)
	longer := memory{m.mapping.room[:bytes:bytes], m.mapping}
	open(longer.bytes)
	longer.populate(len(m.bytes)/hugePageBytes*hugePageBytes, bytes)
	return longer
}

// allocateAlone is allocate for memory that shares no page, and so needs no lock.
func allocateAlone(bytes int) memory {
	if bytes < leastMappedBytes {
		return memory{bytes: make([]byte, bytes)}
	}
	m := reserve(bytes)
	m.populate(0, bytes)
	return m
}

// reserve gives memory that has no pages yet.
func reserve(bytes int) memory {
	m := newMapping(bytes, roomPerByte*bytes)
	m.room = m.rest
	return m.carve(bytes)
}

// populate makes the pages between two offsets, one at a time, since the process can map nothing else meanwhile.
func (m memory) populate(from, to int) {
	for page := range slices.Chunk(m.bytes[from:to], hugePageBytes) {
		pages.Populate(page)
	}
}

// newMapping has addresses for so much room, of which only the first bytes may be used or count as memory.
func newMapping(bytes, room int) *mapping {
	whole, err := syscall.Mmap(-1, 0, room+hugePageBytes, syscall.PROT_NONE, syscall.MAP_PRIVATE|syscall.MAP_ANON)
	mustFit(bytes, err)
	aligned := whole[-uintptr(unsafe.Pointer(&whole[0]))%hugePageBytes:][:room]
	open(aligned[:bytes])
	return &mapping{whole: whole, rest: aligned}
}

// open lets the start of a mapping be used.
func open(addresses []byte) {
	mustFit(len(addresses), unix.Mprotect(addresses, unix.PROT_READ|unix.PROT_WRITE))
	pages.Huge(addresses)
}

func mustFit(bytes int, err error) {
	if err != nil {
		panic(fmt.Sprintf("resident: the machine has no room for %d more bytes; lower log_memory: %v", bytes, err))
	}
}

func (m *mapping) carve(bytes int) memory {
	carved := memory{m.rest[:bytes:bytes], m}
	m.rest, m.users = m.rest[min(len(m.rest), (bytes+lineBytes-1)/lineBytes*lineBytes):], m.users+1
	return carved
}

func (m memory) free() {
	if m.mapping == nil {
		return
	}
	if m.mapping.users--; m.mapping.users == 0 {
		_ = syscall.Munmap(m.mapping.whole) // it fails only for what is no mapping
		*m.mapping = mapping{}
	}
}

// prefetcher loads cache lines before they are needed. It gathers their addresses, and loads them in a loop that
// does nothing else, so that the processor has as many misses under way as it can. The zero value is ready.
type prefetcher struct {
	lines [linesPerKey * keysPerLock]*byte
	n     int
}

// linesPerKey is enough for a payment's keys while the filter has nine generations. With more, add loads some lines early.
const linesPerKey = 6

func (p *prefetcher) add(line *byte) {
	p.lines[p.n] = line
	if p.n++; p.n == len(p.lines) {
		p.flush()
	}
}

// addThree is quicker than three calls of add.
func (p *prefetcher) addThree(first, second, third *byte) {
	if p.n+3 >= len(p.lines) {
		p.flush()
	}
	*(*[3]*byte)(p.lines[p.n:]) = [3]*byte{first, second, third}
	p.n += 3
}

// flush may run while another goroutine writes those lines. That is harmless, since nothing depends on the bytes that it reads.
//
//go:norace
func (p *prefetcher) flush() {
	var sum byte
	for _, line := range p.lines[:p.n] {
		sum += *line
	}
	runtime.KeepAlive(sum)
	p.n = 0
}
