package pages

import (
	"runtime/debug"
)

// HugeHeap asks for huge pages for the next so many bytes by which Go's heap grows. It takes no memory itself.
//
// The runtime maps its heap piece by piece, and a new mapping has no advice. So this maps the whole range
// at once by allocating it, gives the advice, and frees it untouched. The runtime keeps the mapping, and
// always uses its lowest free addresses first.
func HugeHeap(bytes int64) {
	Huge(make([]byte, bytes))
	debug.FreeOSMemory()
}
