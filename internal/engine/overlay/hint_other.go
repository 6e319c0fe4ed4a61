//go:build !amd64

package overlay

import "unsafe"

// Hint does nothing on this processor.
func Hint(unsafe.Pointer) {}
