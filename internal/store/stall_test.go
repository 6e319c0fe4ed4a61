package store

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/db"
	"holdout/internal/wire"
)

func TestAStoreWhoseReadsHangSaysThatItIsNotServing(t *testing.T) {
	simtest.Run(t, testAStoreWhoseReadsHangSaysThatItIsNotServing)
}

func testAStoreWhoseReadsHangSaysThatItIsNotServing(t *testing.T) {
	r := newRig(t)
	r.Churn(50)
	s := r.start("one/store-0")
	var hanging atomic.Bool
	mended := make(chan struct{})
	mend := sync.OnceFunc(func() { close(mended) })
	defer mend()
	s = s.restartOn(errorfs.Wrap(s.crashAfterFlush(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && hanging.Load() {
			<-mended
		}
		return nil
	})))
	s.await(r.Last())

	hanging.Store(true)
	r.Churn(5) // makes a table that no cache has, however far they have been warmed
	r.eventually("the log hears of the stall", func() bool {
		s.admit(&wire.Fetch{Keys: storetest.Universe, ReplyTo: "two/log"})
		report, _ := s.log.reports.Load(s.self)
		return !report.(wire.Report).Serving && s.Status().Problem == errStalled.Error()
	})
	mend()
	s.expectAll()
}

func TestAWideColdReadShowsThatItGoesOn(t *testing.T) {
	d, err := openAlone(t, vfs.NewMem())
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close(false)
	for _, namespace := range []byte{engine.NamespaceStream, engine.NamespaceID} { // neither is cached
		var keys [][]byte
		for n := range 10*db.ReadsPerStep + 1 {
			keys = append(keys, fmt.Append([]byte{namespace}, n))
		}
		steps := 0
		if _, err := d.Read(&wire.Fetch{Keys: keys}, func() error { steps++; return nil }); err != nil || steps < 10 {
			t.Errorf("%d keys of namespace %c were read in %d steps: %v", len(keys), namespace, steps, err)
		}
	}
}
