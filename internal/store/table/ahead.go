package table

import "unsafe"

//go:noescape
func hint(a, b, c unsafe.Pointer)

var D = 6

// Ahead yields the numbers of the hashes, and asks for the memory of those that follow.
func (t *Table) Ahead(hashes []uint64, use func(int)) {
	var ring [32]struct {
		number, home uint32
	}
	idle := unsafe.Pointer(&ring)
	n := len(hashes)
	for i := -3 * D; i < n; i++ {
		a, b, c := idle, idle, idle
		if k := i + 3*D; k < n {
			r := &ring[k&31]
			r.number = t.pageOf[t.cellOf(hashes[k])].Load()
			a = unsafe.Pointer(&t.pages[r.number])
		}
		if k := i + 2*D; uint(k) < uint(n) {
			r := &ring[k&31]
			p := t.open(r.number)
			r.home = tagOf(hashes[k]).home(p.slotCount.Load())
			b = unsafe.Pointer(&p.memory.asSlots()[r.home])
		}
		if k := i + D; uint(k) < uint(n) {
			r := &ring[k&31]
			m := t.open(r.number).memory
			c = unsafe.Pointer(&m[m.likelyOffset(r.home, tagOf(hashes[k]))])
		}
		hint(a, b, c)
		if i >= 0 {
			use(i)
		}
	}
}
