package ids

import (
	"fmt"
	"syscall"
	"unsafe"

	"holdout/internal/store/pagefile"
	"holdout/internal/store/pages"
)

// shared is something that is freed when the last snapshot that has it is closed.
type shared = pagefile.Shared

// memory is zeroed words outside Go's heap, where the collector would let as
// much garbage pile up again beside them.
type memory struct {
	shared
	words []uint64
}

func allocate(words int) *memory {
	mapped, err := syscall.Mmap(-1, 0, 8*words, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON)
	if err != nil {
		panic(fmt.Sprintf("ids: no memory for %d bytes: %v", 8*words, err))
	}
	pages.Huge(mapped)
	m := &memory{words: unsafe.Slice((*uint64)(unsafe.Pointer(&mapped[0])), words)}
	m.Free = func() { _ = syscall.Munmap(mapped) }
	return m
}

func (m *memory) bytes() int64 {
	if m == nil {
		return 0
	}
	return 8 * int64(len(m.words))
}
