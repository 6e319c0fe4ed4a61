package db

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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
