package disks

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"
)

// onDisk writes and syncs a file from a thread that is on the disk, as a child's would be.
func onDisk(t *testing.T, d *Disk, state State) (path string, result <-chan error) {
	path = filepath.Join(t.TempDir(), "file")
	file, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	d.Set(state)
	attached, done := make(chan error), make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		defer file.Close()
		detach, err := d.Attach()
		if attached <- err; err != nil {
			return
		}
		defer detach()
		_, first := file.WriteAt([]byte{0}, 0) // with no sync of its own
		_, second := file.WriteAt(make([]byte, 100), 10)
		done <- errors.Join(first, second, file.Sync())
	}()
	if err := <-attached; err != nil {
		t.Skip(err)
	}
	return path, done
}

func TestErrors(t *testing.T) {
	for state, want := range map[State]error{Sound: nil, FailingSync: syscall.EIO, Full: syscall.ENOSPC} {
		if _, result := onDisk(t, new(Disk), state); !errors.Is(<-result, want) {
			t.Errorf("a disk that is %s did not give %v", state, want)
		}
	}
}

func await(t *testing.T, holds func() bool) {
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("no call came to wait")
		}
	}
}

func TestAStalledCallGoesAheadOnceTheDiskIsSound(t *testing.T) {
	d := new(Disk)
	path, result := onDisk(t, d, Stalled)
	await(t, func() bool { d.mu.Lock(); defer d.mu.Unlock(); return len(d.waiting) > 0 })
	if content, _ := os.ReadFile(path); len(content) > 0 {
		t.Error("the write got through")
	}
	d.Set(Sound)
	if err := <-result; err != nil {
		t.Error(err)
	}
}

func TestATearHitsOnlyTheUnsyncedWrite(t *testing.T) {
	d := new(Disk)
	path, result := onDisk(t, d, Tearing)
	await(t, d.CanTear)
	if err := d.Tear(); err != nil {
		t.Fatal(err)
	}
	content, _ := os.ReadFile(path)
	if kept := len(content) - len(bytes.TrimLeft(content, "\x00")); len(content) != 110 || kept < 10+tornAfter || kept == len(content) {
		t.Errorf("the file is %x", content)
	}
	d.Set(Sound)
	<-result
}
