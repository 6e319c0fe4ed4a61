package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/wire"
)

// Every write waits for a prefetch, so a flood of reads must not stand before one.
func TestAPrefetchPassesAFullQueueOfReads(t *testing.T) {
	r := newRig(t)
	s := r.openOn("one/store-0", r.TempDir(), vfs.NewCrashableMem())
	for range maxQueuedFetches {
		s.admit(&wire.Fetch{Exact: true, ReplyTo: "two/log"})
	}
	prefetch := &wire.Fetch{ReplyTo: "two/log"}
	s.admit(prefetch)
	if next := s.nextFetch(t.Context()); next != prefetch || s.Status().Refusals != 0 {
		t.Errorf("the next to be answered is %+v, and %d were refused", next, s.Status().Refusals)
	}
	r.run(s)
}
