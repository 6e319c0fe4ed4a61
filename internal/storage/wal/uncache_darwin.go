package wal

import "github.com/cockroachdb/pebble/v2/vfs"

// uncache is for Linux's page cache alone.
func uncache(vfs.File) {}
