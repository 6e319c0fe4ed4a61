// Package skew moves the clocks of other processes, for the demo's clock fault.
//
// The demo and the processes of a place map one small file into memory. A change
// is in force as soon as it is stored: it needs no help from the processes, so it
// also reaches one that is paused, or that starts later.
package skew

import (
	"fmt"
	"math"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"holdout/internal/clock"
)

// shared is the content of the file. All zeros is a true clock.
type shared struct {
	version atomic.Uint64 // odd while a change is under way
	since   atomic.Int64  // the machine's monotonic time at the last change
	offset  atomic.Int64  // how far ahead the clock was then
	gain    atomic.Uint64 // what it has gained each second since (rate - 1), as float64 bits
}

const sharedBytes = int(unsafe.Sizeof(shared{}))

func (s *shared) offsetAt(now time.Duration) time.Duration {
	elapsed := now - time.Duration(s.since.Load())
	return time.Duration(s.offset.Load()) + time.Duration(float64(elapsed)*math.Float64frombits(s.gain.Load()))
}

// read gives the machine's monotonic time, and how far the clock is ahead of it.
func (s *shared) read() (now, offset time.Duration) {
	for {
		version := s.version.Load()
		now = clock.System().Monotonic()
		offset = s.offsetAt(now)
		if version%2 == 0 && s.version.Load() == version {
			return now, offset
		}
		runtime.Gosched()
	}
}

// mapFile maps a file for the life of the process, so that no reader can be left
// with a dangling pointer. It costs one page.
func mapFile(path string, openFlag, protection int) (*shared, error) {
	f, err := os.OpenFile(path, openFlag, 0)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if info, err := f.Stat(); err != nil || info.Size() != int64(sharedBytes) {
		return nil, fmt.Errorf("%s is not a demo's clock file", path)
	}
	memory, err := unix.Mmap(int(f.Fd()), 0, sharedBytes, protection, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("mapping %s: %w", path, err)
	}
	return (*shared)(unsafe.Pointer(&memory[0])), nil
}

// Knob moves the clocks that follow one file. It is safe for concurrent use.
type Knob struct {
	mu     sync.Mutex
	shared *shared
}

// Create makes the file of a true clock, replacing any old one.
func Create(path string) (*Knob, error) {
	if err := os.WriteFile(path, make([]byte, sharedBytes), 0o644); err != nil {
		return nil, err
	}
	s, err := mapFile(path, os.O_RDWR, unix.PROT_READ|unix.PROT_WRITE)
	if err != nil {
		return nil, err
	}
	return &Knob{shared: s}, nil
}

// Step moves the clocks at once. Steps add up.
func (k *Knob) Step(by time.Duration) {
	k.change(func() { k.shared.offset.Add(int64(by)) })
}

// SetRate makes the clocks run at a multiple of true speed from now on.
func (k *Knob) SetRate(rate float64) {
	k.change(func() { k.shared.gain.Store(math.Float64bits(rate - 1)) })
}

func (k *Knob) change(edit func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	s := k.shared
	s.version.Add(1)
	now := clock.System().Monotonic()
	s.offset.Store(int64(s.offsetAt(now)))
	s.since.Store(int64(now))
	edit()
	s.version.Add(1)
}

// Follow returns a clock that obeys the Knob of the file at path.
func Follow(path string) (clock.Clock, error) {
	s, err := mapFile(path, os.O_RDONLY, unix.PROT_READ)
	if err != nil {
		return nil, err
	}
	_, offset := s.read()
	return &follower{shared: s, offsetAtStart: offset}, nil
}

type follower struct {
	shared        *shared
	offsetAtStart time.Duration // taken off, so that earlier steps cannot make Monotonic negative
	highest       atomic.Int64
}

// Monotonic stands still at the highest value that this process has seen, rather
// than go back. So a step back during a pause is felt in full on waking.
func (f *follower) Monotonic() time.Duration {
	now, offset := f.shared.read()
	reading := int64(now + offset - f.offsetAtStart)
	for {
		highest := f.highest.Load()
		if reading <= highest || f.highest.CompareAndSwap(highest, reading) {
			return time.Duration(max(reading, highest))
		}
	}
}

func (f *follower) Wall() time.Time {
	_, offset := f.shared.read()
	return time.Now().Add(offset)
}
