package overlay

import "unsafe"

// Hint asks the processor for a cache line, and does not wait for it.
//
//go:noescape
func Hint(line unsafe.Pointer)
