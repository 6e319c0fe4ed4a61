package blockio

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Uncache is for Linux's page cache alone.
func Uncache(vfs.File) {}

// setDirect fails, because macOS answers even an uncached read from the pages that it already has.
func setDirect(uintptr, bool) error { return errors.ErrUnsupported }
