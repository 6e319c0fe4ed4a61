package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestACompactionThatIsCalledOffDoesNoHarm(t *testing.T) {
	r := newRig(t)
	s := r.start("one/store-0")
	for range 3 {
		s.awaitFlushed(r.churn(10))
	}
	replica := s.replica.Load()
	replica.pacer.closing.Store(true)
	if err := replica.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false); !errors.Is(err, errClosing) {
		t.Fatalf("the compaction ended with %v", err)
	}
	s.expectAll()
	if err := s.stop(); err != nil {
		t.Fatal(err)
	}
	s.restartOn(vfs.Root(s.shelf.files)).expectAll()
}
