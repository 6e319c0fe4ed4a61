package db

import (
	"errors"
	"fmt"
	"syscall"

	"holdout/internal/logpos"
	"holdout/internal/storage/blockio"
	"holdout/internal/storage/datadir"
	"holdout/internal/store/damage"
	"holdout/internal/store/lsm"
)

// ErrClosing is returned by whatever finds the database closing. It is no fault.
var ErrClosing = lsm.ErrClosing

// ErrDamaged marks an error that a peer's copy repairs. Every other error stops the process, and leaves the files alone.
var ErrDamaged = damage.Err

// Damaged returns an ErrDamaged with a reason, which may be an error.
func Damaged(why any) error {
	if err, ok := why.(error); ok {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return fmt.Errorf("%w: %v", ErrDamaged, why)
}

// IsSystemError reports whether the system has refused something other than the reading of a file.
// A copy would not help, because the system would refuse to write that too.
func IsSystemError(err error) bool {
	var errno syscall.Errno
	return errors.As(err, &errno) && !damage.Is(err) || errors.Is(err, datadir.ErrLost)
}

// ExplainStop tells an operator what has stopped the store, and what to do about it.
func ExplainStop(err error) error {
	cause, remedy := blockio.Diagnose(err)
	return fmt.Errorf("%s: %w; %s, then start the store again", cause, err, remedy)
}

// Classify says of an error from Pebble or the ids whether the data is at fault, or else what is.
func Classify(err error) error {
	switch {
	case errors.Is(err, ErrDamaged):
		return err
	case damage.Is(err):
		return Damaged(err)
	}
	return ExplainStop(err)
}

// Check acts on an error from Pebble, if there is one, and returns it explained.
func (d *DB) Check(err error) error {
	if err == nil || errors.Is(err, ErrClosing) || errors.Is(err, lsm.ErrNoSpaceToCompact) {
		return err
	}
	if err = Classify(err); errors.Is(err, ErrDamaged) {
		d.Quarantine(err)
	} else {
		d.Stop(err)
	}
	return err
}

// Quarantine takes the database out of service for good.
func (d *DB) Quarantine(why error) {
	if d.quarantineReason.CompareAndSwap(nil, &why) {
		d.Log.Error("out of service until a peer supplies a copy", "why", why)
	}
}

// Quarantined returns the reason why the database must not be read any more, or nil.
func (d *DB) Quarantined() error {
	if why := d.quarantineReason.Load(); why != nil {
		return *why
	}
	return nil
}

// BehindError says that a store has not applied an index yet.
func BehindError(at, wanted logpos.Index) error {
	return fmt.Errorf("the store is at index %d, behind %d", at, wanted)
}

// recoverSystemError is deferred around calls of Pebble that panic if they cannot sync a directory.
func recoverSystemError(err *error) {
	if p := recover(); p != nil {
		failure, _ := p.(error)
		if !IsSystemError(failure) {
			panic(p)
		}
		*err = errors.Join(*err, failure)
	}
}

// Abandon takes the database out of service like Quarantine, but logs nothing, because its data is not at fault.
func (d *DB) Abandon(why error) { d.quarantineReason.CompareAndSwap(nil, &why) }
