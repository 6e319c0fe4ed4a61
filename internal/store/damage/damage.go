// Package damage decides whether an error is evidence that a file of a store is damaged.
//
// A damaged store gives up its database for a peer's copy. Every site applies the same entries, so a
// mistake in the program would be met at all sites at once. An error therefore counts as damage only if
// it shows that a file is missing, cannot be read, or does not hold what was written to it.
package damage

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
)

// Err marks data that is not what was written.
var Err = errors.New("the data on disk is damaged")

// Errorf describes damage that the caller has evidence of.
func Errorf(format string, args ...any) error {
	return fmt.Errorf("%w: %w", Err, fmt.Errorf(format, args...))
}

// Is reports whether an error is evidence of damage. An I/O error is evidence only if
// it came through WatchReads, because a failed write or sync has the same error number.
func Is(err error) bool {
	return err != nil && (errors.Is(err, Err) || errors.Is(err, fs.ErrNotExist) || errors.As(err, new(*ReadError)) || pebble.IsCorruptionError(err))
}
