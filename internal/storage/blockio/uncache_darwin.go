package blockio

import "github.com/cockroachdb/pebble/v2/vfs"

// Uncache is for Linux's page cache alone.
func Uncache(vfs.File) {}
