package store

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/wire"
)

func TestAStoreWhoseReadsHangSaysThatItIsNotServing(t *testing.T) {
	r := newRig(t)
	r.churn(50)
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
	s.await(r.last())

	hanging.Store(true)
	r.eventually("the log hears of the stall", func() bool {
		s.admit(&wire.Fetch{Keys: universe, ReplyTo: "two/log"})
		report, _ := s.log.reports.Load(s.self)
		return !report.(wire.Report).Serving && s.Status().Problem == errStalled.Error()
	})
	mend()
	s.expectAll()
}
