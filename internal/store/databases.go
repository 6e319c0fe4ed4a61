package store

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"holdout/internal/clock"
	"holdout/internal/voting"
)

// databases says which database a store has in use, and whether that may be read. Any goroutine may ask it.
// Only the goroutine that applies the log changes it, and the start of the process before that one runs.
type databases struct {
	clock    clock.Clock
	progress *Progress

	// inUse is nil while the database is being replaced, or would not open.
	inUse atomic.Pointer[DB]
	// fallback is the previous database, if it is open. See LastResort.
	fallback atomic.Pointer[DB]
	// reached is how far a damaged database had come, while the store waits to make it again. See logHas.
	reached atomic.Pointer[voting.Position]
	// obstacle is set while it is known that the log cannot carry on from the replica.
	obstacle atomic.Pointer[error]
	failed   atomic.Bool // the process is about to end, and the database is not at fault
}

// newDatabases returns the state of a store that has not opened its database yet.
func newDatabases(c clock.Clock, progress *Progress) *databases {
	return &databases{clock: c, progress: progress}
}

// Current returns the database in use, whether or not it may be read. It is nil if none is open.
func (s *databases) Current() *DB { return s.inUse.Load() }

// setCurrent replaces the database in use. The caller closes the one before.
func (s *databases) setCurrent(d *DB) { s.inUse.Store(d) }

// HasFallback reports whether the previous database is open.
func (s *databases) HasFallback() bool { return s.openPrevious() != nil }

// openPrevious returns the previous database if it is open, and otherwise nil.
func (s *databases) openPrevious() *DB { return s.fallback.Load() }

// reachedBeforeDamage is how far a damaged database had come, or nil unless the store needs the log to confirm that.
func (s *databases) reachedBeforeDamage() *voting.Position { return s.reached.Load() }

// obstruct takes the store out of service, and reports whether it was unobstructed until now.
func (s *databases) obstruct(why error) (first bool) { return s.obstacle.Swap(&why) == nil }

// unobstruct undoes obstruct.
func (s *databases) unobstruct() { s.obstacle.Store(nil) }

// Obstruction returns what obstruct was given, or nil.
func (s *databases) Obstruction() error {
	if why := s.obstacle.Load(); why != nil {
		return *why
	}
	return nil
}

// abandon is for a process that is about to end. Its database is not read any more, and no repair touches the files.
func (s *databases) abandon(why error) {
	s.failed.Store(true)
	if d := s.Current(); d != nil {
		d.abandon(why)
	}
}

var errRebuilding = errors.New("the store is copying its partitions from other sites")

// serving gives the replica if it may be read, or else the reason why not.
func (s *databases) serving() (*DB, error) {
	d := s.inUse.Load()
	return d, s.problemOf(d)
}

// ServingAt is serving, but first waits a while for an index. The replica may still be behind it.
func (s *databases) ServingAt(ctx context.Context, index voting.Index, patience time.Duration) (*DB, error) {
	for deadline := s.clock.Monotonic() + patience; ; {
		d, err := s.serving()
		if err != nil || d.applied().Index >= index || s.clock.Monotonic() >= deadline {
			return d, err
		}
		if !clock.Sleep(ctx, pollEvery/10) {
			return nil, context.Cause(ctx)
		}
	}
}

func (s *databases) problemOf(d *DB) error {
	if why := s.obstacle.Load(); why != nil {
		return *why
	}
	if d == nil {
		return errRebuilding
	}
	if why := d.quarantined(); why != nil {
		return why
	}
	if d.Partitions().rebuilding {
		return errRebuilding
	}
	return nil
}

// stranded is the obstacle of a database that is sound, but that its own log cannot carry on from.
type stranded struct{ at, base voting.Index }

func (s stranded) Error() string {
	return fmt.Sprintf("the store is at index %d, and its log holds only what follows %d", s.at, s.base)
}

// strandedDB gives the database if all that keeps it out of service is that its log cannot carry on from it.
func (s *databases) strandedDB() *DB {
	d, problem := s.serving()
	if d == nil || !errors.As(problem, new(stranded)) || d.quarantined() != nil || d.isEmptyOrUnfinished() {
		return nil
	}
	return d
}
