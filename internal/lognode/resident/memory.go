package resident

import (
	"fmt"
	"runtime"
	"slices"
	"syscall"

	"holdout/internal/store/pages"
)

const (
	// leastMappedBytes keeps small tables on Go's heap, where they need no page of their own.
	leastMappedBytes = 32 << 10
	// populatedAtOnce is small because the kernel lets the process map nothing else meanwhile.
	populatedAtOnce = 2 << 20
)

// memory is zeroed bytes. Large ones are outside Go's heap, where the
// collector would let as much garbage pile up again beside them.
type memory []byte

// allocate has the pages made at once, so that no fault happens later under the cache's lock.
func allocate(bytes int) memory {
	if bytes < leastMappedBytes {
		return make(memory, bytes)
	}
	mapped, err := syscall.Mmap(-1, 0, bytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON)
	if err != nil {
		panic(fmt.Sprintf("resident: the machine has no room for %d more bytes; lower log_memory: %v", bytes, err))
	}
	pages.Huge(mapped)
	for part := range slices.Chunk(mapped, populatedAtOnce) {
		pages.Populate(part)
	}
	return mapped
}

func (m memory) free() {
	if len(m) >= leastMappedBytes {
		_ = syscall.Munmap(m) // it fails only for what is no mapping
	}
}

// prefetcher loads cache lines before they are needed. It gathers their addresses, and loads them in a loop that
// does nothing else, so that the processor has as many misses under way as it can. The zero value is ready.
type prefetcher struct {
	lines [128]*byte
	n     int
}

func (p *prefetcher) add(line *byte) {
	p.lines[p.n%len(p.lines)] = line
	if p.n++; p.n == len(p.lines) {
		p.flush()
	}
}

func (p *prefetcher) flush() {
	var sum byte
	for _, line := range p.lines[:p.n] {
		sum += *line
	}
	runtime.KeepAlive(sum)
	p.n = 0
}
