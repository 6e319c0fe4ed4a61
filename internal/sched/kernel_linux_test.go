package sched

import (
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestTimersOnTheKernelsTimerAllFireAndNoneEarly(t *testing.T) {
	s := startSchedule()
	var all sync.WaitGroup
	for i := range 8 {
		all.Go(func() {
			timer := s.newTimer()
			for n := range 50 {
				d, began := time.Duration(i*n%7)*100*time.Microsecond, time.Now()
				timer.Reset(time.Hour)
				timer.Reset(d)
				if <-timer.C; time.Since(began) < d {
					t.Errorf("a timer of %v fired after %v", d, time.Since(began))
				}
			}
		})
	}
	all.Wait()
}

// The thread that the network poller wakes runs its goroutine itself, and meanwhile no other thread polls.
func TestATickerGoesOnBesideAGoroutineThatThePollerWokeAndThatNeverBlocks(t *testing.T) {
	const period = 20 * time.Millisecond
	ticker, ended := startSchedule().newTicker(period), make(chan struct{})
	defer ticker.Stop()
	defer close(ended)
	var ticks atomic.Int64
	go func() {
		for {
			select {
			case <-ticker.C:
				ticks.Add(1)
			case <-ended:
				return
			}
		}
	}()
	var message Alarm // wakes this goroutine as a frame would
	defer message.Close()
	for range 3 {
		message.Sleep(period * 5 / 2)
		for before, began := ticks.Load(), time.Now(); ticks.Load() == before; {
			if time.Since(began) > 30*time.Second {
				t.Fatal("the ticker has stopped")
			}
		}
	}
}

func TestWriteAndSyncTellsAFailedWriteFromAFailedSync(t *testing.T) {
	if runtime.GOARCH != "amd64" && runtime.GOARCH != "arm64" {
		t.Skip("this system writes in the ordinary way")
	}
	try := func(path string, flags int) (bool, error) {
		file, err := os.OpenFile(path, flags, 0o600)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		return WriteAndSync(file.Fd(), []byte("record"), 2)
	}
	path := filepath.Join(t.TempDir(), "file")
	written, err := try(path, os.O_CREATE|os.O_WRONLY)
	if content, _ := os.ReadFile(path); !written || err != nil || string(content) != "\x00\x00record" {
		t.Errorf("written: %v; error: %v; the file holds %q", written, err, content)
	}
	if written, err := try(path, os.O_RDONLY); written || err != nil {
		t.Errorf("a file that is open for reading gave %v and %v", written, err)
	}
	if written, err := try(os.DevNull, os.O_WRONLY); !written || err == nil {
		t.Errorf("a device that cannot be synced gave %v and %v", written, err)
	}
}
