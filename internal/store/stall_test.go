package store

import (
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/db"
	"holdout/internal/store/storeconf"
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

	r.eventually("the table is full", func() bool { return s.databases.Current().WarmPartitions() == s.owned() })
	hanging.Store(true)
	// The table takes no stream, and no cache has the file that its flush makes. So a read of it needs the disk.
	stream := storetest.Key(engine.NamespaceStream, 1)
	r.Add(engine.Effect{Key: stream, Value: []byte("record")})
	r.Churn(5)
	r.eventually("the log hears of the stall", func() bool {
		s.admit(&wire.Fetch{Keys: append([][]byte{stream}, storetest.Universe...), ReplyTo: "two/log"})
		report, _ := s.log.reports.Load(s.self)
		return !report.(wire.Report).Serving && s.Status().Problem == errStalled.Error()
	})
	mend()
	s.expectAll()
}

// A store that stops serving has writes refused, if no other has its partitions.
func TestAStoreWhoseReadsAreOnlySlowGoesOnServing(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		r.tuning.StallAfter = storeconf.DefaultTuning.StallAfter
		var reads atomic.Int64
		var slow atomic.Bool
		s := r.startOn("one/store-0", t.TempDir(), errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && slow.Load() {
				reads.Add(1)
				time.Sleep(50 * time.Millisecond)
			}
			return nil
		})))
		var keys [][]byte
		for n := range 60 { // the table takes no stream, and each of these has a block of its own
			keys = append(keys, storetest.Key(engine.NamespaceStream, n))
			r.Add(engine.Effect{Key: keys[n], Value: []byte(strings.Repeat(rand.Text(), 300))})
		}
		s.awaitFlushed(r.Last())
		slow.Store(true)
		s.admit(&wire.Fetch{Keys: keys, ReplyTo: "two/log"})
		for range 200 {
			if time.Sleep(10 * time.Millisecond); !s.report().Serving {
				t.Errorf("it stopped serving after %d reads", reads.Load())
				break
			}
		}
		if slow.Store(false); reads.Load() < 12 {
			t.Errorf("the fetch made only %d reads", reads.Load())
		}
	})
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

// Site one's disk hangs while site two is refilled. One is a source, or else is ahead of two in the queue for a refill.
func TestADiskThatHangsHoldsUpNoOtherSitesRefill(t *testing.T) {
	for name, isSource := range map[string]bool{"at a source": true, "at another receiver": false} {
		t.Run(name, func(t *testing.T) { // in real time, since virtual time stands still while a hung write holds a mutex
			t.Parallel()
			r := newRig(t)
			r.Churn(50)
			r.settleIDs("old", 100, 1)
			r.startSite("three")
			var hanging, hung atomic.Bool
			mended := make(chan struct{})
			mend := sync.OnceFunc(func() { close(mended) })
			defer mend()
			disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if hanging.Load() && strings.HasSuffix(op.Path, ".records") && (op.Kind == errorfs.OpFileReadAt) == isSource {
					hung.Store(true)
					<-mended
				}
				return nil
			}))
			if hanging.Store(!isSource); !isSource {
				r.trim("one")
			}
			stuck := r.startOn("one/store-0", t.TempDir(), disk)
			if isSource {
				stuck.awaitFlushed(r.Last())
				hanging.Store(true)
			} else {
				r.eventually("the disk hangs", hung.Load)
			}
			r.trim("two")
			for _, s := range r.startSite("two") {
				s.expectAll()
			}
			if !hung.Load() {
				t.Error("the disk never hung")
			}
			mend()
			stuck.expectAll()
		})
	}
}
