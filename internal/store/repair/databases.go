package repair

import (
	"context"
	"errors"
	"fmt"
	"holdout/internal/logpos"
	"sync/atomic"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/store/db"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/transfer"
)

// Databases says which database a store has in use, and whether that may be read. Any goroutine may ask it.
// Only the goroutine that applies the log changes it, and the start of the process before that one runs.
type Databases struct {
	clock    clock.Clock
	layout   *cluster.Live
	self     cluster.Process
	progress *transfer.Progress

	// inUse is nil while the database is being replaced, or would not open.
	inUse atomic.Pointer[db.DB]
	// fallback is the previous database, if it is open. See LastResort.
	fallback atomic.Pointer[db.DB]
	// orphans are the partitions of the previous database that no store in service has. See Orphans.
	orphans atomic.Pointer[cluster.PartitionSet]
	// previousAt is how far the previous database had come, or nil if there is none.
	previousAt atomic.Pointer[logpos.Position]
	// lacksPrevious is set once the repairer has seen that there is none, until a database is moved.
	lacksPrevious atomic.Bool
	// reached is how far a damaged database had come, while the store waits to make it again. See logHas.
	reached atomic.Pointer[logpos.Position]
	// repairedByLog is an index. See HearOfRepair.
	repairedByLog atomic.Uint64
	// obstacle is set while it is known that the log cannot carry on from the database.
	obstacle atomic.Pointer[error]
	failed   atomic.Bool // the process is about to end, and the database is not at fault
}

// NewDatabases returns the state of a store that has not opened its database yet.
func NewDatabases(c clock.Clock, layout *cluster.Live, self cluster.Process, progress *transfer.Progress) *Databases {
	return &Databases{clock: c, layout: layout, self: self, progress: progress}
}

// Current returns the database in use, whether or not it may be read. It is nil if none is open.
func (s *Databases) Current() *db.DB { return s.inUse.Load() }

// SetCurrent replaces the database in use. The caller closes the one before.
func (s *Databases) SetCurrent(d *db.DB) { s.inUse.Store(d) }

// HasFallback reports whether the previous database is open.
func (s *Databases) HasFallback() bool { return s.OpenPrevious() != nil }

// OpenPrevious returns the previous database if it is open, and otherwise nil.
func (s *Databases) OpenPrevious() *db.DB { return s.fallback.Load() }

// PreviousAt is how far the previous database had come, or zero if there is none.
func (s *Databases) PreviousAt() logpos.Position {
	if at := s.previousAt.Load(); at != nil {
		return *at
	}
	return logpos.Position{}
}

// MayHavePrevious is false only if the store is known to have no previous database.
func (s *Databases) MayHavePrevious() bool { return !s.lacksPrevious.Load() }

// ReachedBeforeDamage is how far a damaged database had come, or nil unless the store needs the log to confirm that.
func (s *Databases) ReachedBeforeDamage() *logpos.Position { return s.reached.Load() }

// Obstruct takes the store out of service, and reports whether it was unobstructed until now.
func (s *Databases) Obstruct(why error) (first bool) { return s.obstacle.Swap(&why) == nil }

// Unobstruct undoes obstruct.
func (s *Databases) Unobstruct() { s.obstacle.Store(nil) }

// Obstruction returns what obstruct was given, or nil.
func (s *Databases) Obstruction() error {
	if why := s.obstacle.Load(); why != nil {
		return *why
	}
	return nil
}

// Abandon is for a process that is about to end. Its database is not read any more, and no repair touches the files.
func (s *Databases) Abandon(why error) {
	s.failed.Store(true)
	if d := s.Current(); d != nil {
		d.Abandon(why)
	}
}

// ErrRebuilding is why a store without a whole database does not serve.
var ErrRebuilding = errors.New("the store is copying its partitions from other sites")

// Serving gives the database if it may be read, or else the reason why not.
func (s *Databases) Serving() (*db.DB, error) {
	d := s.inUse.Load()
	return d, s.problemOf(d)
}

// ServingAt is Serving, but first waits a while for an index. The database may still be behind it.
func (s *Databases) ServingAt(ctx context.Context, index logpos.Index, timeout time.Duration) (*db.DB, error) {
	for deadline := s.clock.Monotonic() + timeout; ; {
		d, err := s.Serving()
		if err != nil || d.Applied().Index >= index || s.clock.Monotonic() >= deadline {
			return d, err
		}
		if !clock.Sleep(ctx, storeconf.PollEvery/10) {
			return nil, context.Cause(ctx)
		}
	}
}

func (s *Databases) problemOf(d *db.DB) error {
	if why := s.obstacle.Load(); why != nil {
		return *why
	}
	if d == nil {
		return ErrRebuilding
	}
	if why := d.Quarantined(); why != nil {
		return why
	}
	if d.Partitions().Rebuilding {
		return ErrRebuilding
	}
	return nil
}

// Stranded is the obstacle of a database that is sound, but that its own log cannot carry on from.
type Stranded struct {
	At, Base logpos.Index
	OldImage bool // Base is the store's last repair, and the log refuses it the entries before that
}

func (s Stranded) Error() string {
	if s.OldImage {
		return fmt.Sprintf("the store is at index %d, on a disk image from before its repair at %d", s.At, s.Base)
	}
	return fmt.Sprintf("the store is at index %d, and its log holds only what follows %d", s.At, s.Base)
}

// StrandedDB gives the database if all that keeps it out of service is that its log cannot carry on from it.
func (s *Databases) StrandedDB() *db.DB {
	d, problem := s.Serving()
	if d == nil || !errors.As(problem, new(Stranded)) || d.Quarantined() != nil || d.IsEmptyOrUnfinished() {
		return nil
	}
	return d
}
