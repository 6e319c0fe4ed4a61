package db

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/engine"
	"holdout/internal/lab/storetest"
	"holdout/internal/logpos"
	"holdout/internal/wire"
)

func TestWhatArrivesDuringAFlushStillNeedsRoom(t *testing.T) {
	t.Parallel()
	var holding atomic.Bool
	begun, letGo := make(chan struct{}), make(chan struct{})
	d, err := openOnly(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") && holding.Swap(false) {
			close(begun)
			<-letGo
		}
		return nil
	})))
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close(false)
	d.cancel() // so that the test alone asks for flushes
	<-d.written
	write := func(name string, bytes int) {
		b := d.newBatch(0)
		if b.set([]byte(name), slices.Repeat([]byte{1}, bytes)); d.writeBatch(b) != nil {
			t.Fatal("a write failed")
		}
	}
	write("before", 50_000)
	holding.Store(true)
	flushed, _ := d.pebble.AsyncFlush()
	<-begun
	write("during", 10_000)
	close(letGo)
	<-flushed
	if _, err := d.flushIfDue(0, 0, flushLate); err != nil || d.pendingBytes.Load()/1000 != 10 {
		t.Errorf("%d bytes count as pending: %v", d.pendingBytes.Load(), err)
	}
	write("larger than a memtable", int(d.Budget.Memtable))
	if err := d.pebble.Flush(); err != nil || d.pendingBytes.Load() != 0 {
		t.Errorf("%d bytes count as pending after the last flush: %v", d.pendingBytes.Load(), err)
	}
}

func TestOnlyOneLargeBatchWaitsForAFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var holding atomic.Bool
		released := make(chan struct{})
		d := openInUse(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") && holding.Load() {
				<-released
			}
			return nil
		})))
		holding.Store(true)
		const valueBytes = 1 << 10
		entries, applied := logpos.Index(6*d.Budget.WriteBack/valueBytes), make(chan error)
		go func() {
			var err error
			for i := logpos.Index(1); i <= entries && err == nil; i++ {
				effect := engine.Effect{Key: storetest.Key(engine.NamespaceStream, int(i)), Value: make([]byte, valueBytes)}
				err = d.Apply(t.Context(), &wire.Applied{Position: logpos.Position{Term: 1, Index: i}, Effects: []engine.Effect{effect}})
			}
			applied <- err
		}()
		time.Sleep(time.Minute)
		if written := logpos.Index(d.flushing.Load()); written == 0 || d.pendingBytes.Load() > 2*d.Budget.WriteBack {
			t.Errorf("%d bytes wait for a flush through index %d, and the budget for each of the lists and their batch is %d", d.pendingBytes.Load(), written, d.Budget.WriteBack)
		}
		close(released)
		must(t, <-applied)
		if time.Sleep(time.Minute); d.FlushedIndex() != entries {
			t.Errorf("it has flushed %d of %d entries", d.FlushedIndex(), entries)
		}
		must(t, d.Close(false))
	})
}
