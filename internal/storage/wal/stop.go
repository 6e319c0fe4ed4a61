package wal

import (
	"errors"
	"fmt"
	"syscall"

	"holdout/internal/storage/blockio"
)

// StopError explains why a process stops, after it has failed to do to its log what the verb says.
func StopError(verb string, err error) error {
	cause, remedy := blockio.Diagnose(err)
	if errors.Is(err, ErrDamaged) {
		cause, remedy = blockio.Diagnose(syscall.EIO)
	}
	return fmt.Errorf("cannot %s the log, so this process stops (%s); %s, then start it again: %w", verb, cause, remedy, err)
}
