package disks

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"
)

// syncRepeatedly appends and syncs from a thread that is on the disk. The first sync only starts the count.
func syncRepeatedly(t *testing.T, d *Disk, times, bytes int) <-chan error {
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	_, before := diskBytes("/proc/self/io")
	file.WriteString("probe")
	if _, after := diskBytes("/proc/self/io"); after == before {
		t.Skip("the kernel does not count what is written to the temporary folder")
	}
	attached, done := make(chan error), make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		defer file.Close()
		detach, err := d.Attach()
		if attached <- err; err != nil {
			return
		}
		defer detach()
		err = file.Sync()
		for range times {
			_, written := file.Write(make([]byte, bytes))
			err = errors.Join(err, written, file.Sync())
		}
		done <- err
	}()
	if err := <-attached; err != nil {
		t.Skip(err)
	}
	return done
}

func TestACappedDiskIsNoFasterThanItsCaps(t *testing.T) {
	const least = 200 * time.Millisecond
	for _, caps := range []Caps{{BytesPerSecond: 10 << 20}, {OperationsPerSecond: 60}} {
		d, began := &Disk{OnlySyncs: true}, time.Now()
		d.Cap(caps)
		if err := <-syncRepeatedly(t, d, 4, 512<<10); err != nil {
			t.Fatal(err)
		}
		if took := time.Since(began); took < least {
			t.Errorf("a disk that is %v took 2 MiB in four syncs within %v", caps, took)
		}
	}
}

func TestLiftingTheCapsEmptiesTheQueue(t *testing.T) {
	d := new(Disk)
	d.Cap(Caps{BytesPerSecond: 1})
	done := syncRepeatedly(t, d, 1, 1<<20)
	await(t, func() bool { d.mu.Lock(); defer d.mu.Unlock(); return len(d.waiting) > 0 })
	d.Cap(Caps{})
	if err := <-done; err != nil {
		t.Error(err)
	}
}
