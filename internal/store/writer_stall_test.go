package store

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
)

func TestTheWriterGoesOnWhileAFlushSyncsTheManifest(t *testing.T) {
	simtest.Run(t, testTheWriterGoesOnWhileAFlushSyncsTheManifest)
}

func testTheWriterGoesOnWhileAFlushSyncsTheManifest(t *testing.T) {
	r := newRig(t)
	var stalled, blocked atomic.Bool
	release := make(chan struct{})
	defer close(release)
	s := r.startOn("one/store-0", t.TempDir(), errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if stalled.Load() && storetest.IsSync(op) && strings.Contains(op.Path, "MANIFEST") {
			blocked.Store(true)
			<-release
		}
		return nil
	})))
	s.awaitFlushed(r.Churn(5))
	stalled.Store(true)
	r.Churn(5)
	r.eventually("a flush is held up", blocked.Load)
	for range 3 {
		last := r.Churn(1)
		r.eventually("Pebble has been given another layer", func() bool { return s.databases.Current().CommittedIndex() == last })
	}
}
