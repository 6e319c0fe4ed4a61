package ids

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"unsafe"

	"holdout/internal/store/pages"
)

// shared is something that is freed when the last snapshot that has it is closed.
type shared struct {
	users atomic.Int64
	free  func()
}

func (s *shared) release() {
	if left := s.users.Add(-1); left == 0 {
		s.free()
	} else if left < 0 {
		panic(fmt.Sprintf("ids: released %d times too often", -left))
	}
}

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
	m.free = func() { _ = syscall.Munmap(mapped) }
	return m
}

func (m *memory) bytes() int64 {
	if m == nil {
		return 0
	}
	return 8 * int64(len(m.words))
}
