package main

import (
	"os"

	"golang.org/x/sys/unix"
)

// forget drops a file from the kernel's cache.
func forget(f *os.File) { check(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)) }
