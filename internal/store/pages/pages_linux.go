// Package pages advises the kernel on the large mappings that a store keeps its tables in.
package pages

import "golang.org/x/sys/unix"

// Huge asks for huge pages. Without them the memory is only slower.
func Huge(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

// Populate makes memory resident, and reports whether it could.
func Populate(memory []byte) bool { return unix.Madvise(memory, unix.MADV_POPULATE_WRITE) == nil }
