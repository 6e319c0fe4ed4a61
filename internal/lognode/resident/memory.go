package resident

import (
	"fmt"
	"runtime"
	"slices"
	"syscall"
	"unsafe"

	"holdout/internal/store/pages"
)

const (
	// leastMappedBytes keeps small tables on Go's heap.
	leastMappedBytes = 64 << 10
	hugePageBytes    = 2 << 20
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
}

// allocator carves what is smaller than a huge page from a shared one, and never uses any part twice.
// That wastes little, because all partitions are about equally large, and so outgrow their tables together.
type allocator struct {
	shared [hugePageBytes/leastMappedBytes + 1]*mapping // by how many such parts fit in one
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
	if bytes < leastMappedBytes || bytes > hugePageBytes/2 {
		return allocateAlone(bytes)
	}
	shared := &a.shared[hugePageBytes/bytes]
	if *shared == nil || len((*shared).rest) < bytes {
		*shared = newMapping(hugePageBytes)
		pages.Populate((*shared).rest)
	}
	return (*shared).carve(bytes)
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
func reserve(bytes int) memory { return newMapping(bytes).carve(bytes) }

// populate makes the pages between two offsets, one at a time, since the process can map nothing else meanwhile.
func (m memory) populate(from, to int) {
	for page := range slices.Chunk(m.bytes[from:to], hugePageBytes) {
		pages.Populate(page)
	}
}

func newMapping(bytes int) *mapping {
	whole, err := syscall.Mmap(-1, 0, bytes+hugePageBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON)
	if err != nil {
		panic(fmt.Sprintf("resident: the machine has no room for %d more bytes; lower log_memory: %v", bytes, err))
	}
	aligned := whole[-uintptr(unsafe.Pointer(&whole[0]))%hugePageBytes:][:bytes]
	pages.Huge(aligned)
	return &mapping{whole: whole, rest: aligned}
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
