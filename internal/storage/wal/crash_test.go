package wal

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
)

// story drives a log with random writes and trims, and knows what a crash may leave.
type story struct {
	random *rand.Rand

	mu       sync.Mutex
	possible []twin // the first is synced; each further one adds a write under way
	trimmed  logpos.Index
}

func newStory(seed uint64) *story {
	return &story{random: rand.New(rand.NewPCG(seed, 0)), possible: []twin{{}}}
}

func (s *story) step(l *Log) error {
	s.mu.Lock()
	writes := make([]protocol.Write, 1+s.random.IntN(3))
	for n := range writes {
		writes[n] = s.possible[n].randomWrite(s.random)
		s.possible = append(s.possible, s.possible[n].after(writes[n]))
	}
	s.mu.Unlock()
	if err := l.Append(writes); err != nil {
		return err
	}
	s.mu.Lock()
	s.possible = s.possible[len(writes):]
	upTo := min(s.possible[0].state.Commit, l.TrimPoint(s.random.Int64N(5*minSegmentBytes)))
	s.trimmed = max(s.trimmed, upTo)
	s.mu.Unlock()
	l.Trim(upTo)
	return nil
}

// recovered opens what a crash left, and returns the twin that it matches.
func (s *story) recovered(fs vfs.FS) (twin, error) {
	l, err := Open(testDir, small(fs))
	if err != nil {
		return twin{}, err
	}
	defer l.Close()
	var errs []error
	for _, w := range s.possible {
		err := w.differs(l, s.trimmed)
		if err == nil {
			return w, nil
		}
		errs = append(errs, err)
	}
	return twin{}, errors.Join(errs...)
}

func crash(fs *vfs.MemFS, percent int, random *rand.Rand) *vfs.MemFS {
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
}

func TestCrashBeforeEveryDiskOperation(t *testing.T) {
	forEachSegmentSize(t, testCrashBeforeEveryDiskOperation)
}

func testCrashBeforeEveryDiskOperation(t *testing.T, sized func(vfs.FS) Options) {
	for seed := range uint64(3) {
		s, disk, crashes := newStory(seed), vfs.NewCrashableMem(), 0
		random := rand.New(rand.NewPCG(seed, 1))
		fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
				return nil
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			for _, percent := range []int{0, 50, 100} {
				crashes++
				if _, err := s.recovered(crash(disk, percent, random)); err != nil && !t.Failed() {
					t.Errorf("seed %d, crash %d, with %d%% of unsynced blocks kept: %v", seed, crashes, percent, err)
				}
			}
			return nil
		}))
		l := mustOpen(t, sized(fs))
		for range 50 {
			if err := s.step(l); err != nil {
				t.Fatal(err)
			}
			if err := s.possible[0].differs(l, s.trimmed); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
		if l.Close(); l.segments[0].number < 5 {
			t.Errorf("seed %d trimmed only up to segment %d", seed, l.segments[0].number)
		}
	}
}

// Each life of the log ends in an I/O error, and the next starts on what a
// crash then leaves, or on the same disk as after a restart.
func TestFailuresPoisonAndTheNextStartCarriesOn(t *testing.T) {
	forEachSegmentSize(t, testFailuresPoisonAndTheNextStartCarriesOn)
}

func testFailuresPoisonAndTheNextStartCarriesOn(t *testing.T, sized func(vfs.FS) Options) {
	for seed := range uint64(10) {
		s, disk := newStory(seed), vfs.NewCrashableMem()
		for life := range 25 {
			var fuse atomic.Int64
			fuse.Store(1 + s.random.Int64N(60))
			l, err := Open(testDir, sized(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind != errorfs.OpFileClose && fuse.Add(-1) == 0 {
					return errorfs.ErrInjected
				}
				return nil
			}))))
			for err == nil {
				err = s.step(l)
			}
			if !errors.Is(err, errorfs.ErrInjected) {
				t.Fatalf("seed %d, life %d: %v", seed, life, err)
			}
			if l != nil {
				if l.Append([]protocol.Write{{}}) == nil || l.Err() == nil || l.Close() == nil {
					t.Fatalf("seed %d, life %d: the log works again after a failure", seed, life)
				}
			}
			disk = crash(disk, []int{0, 50, 100}[life%3], s.random)
			w, err := s.recovered(crash(disk, 0, nil))
			if err != nil {
				t.Fatalf("seed %d, life %d: %v", seed, life, err)
			}
			s.possible = []twin{w}
		}
	}
}

func TestWhatARestartFindsSurvivesAPowerCut(t *testing.T) {
	disk := vfs.NewCrashableMem()
	var failing atomic.Bool
	l := mustOpen(t, small(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	}))))
	failing.Store(true)
	if l.Append([]protocol.Write{single(1, 100)}) == nil {
		t.Fatal("a failed sync went unreported")
	}
	if last := l.Last(); last.Index != 0 {
		t.Fatalf("readers see %v, which is not synced", last)
	}
	found := mustOpen(t, small(disk)).Last()
	if kept := mustOpen(t, small(crash(disk, 0, nil))).Last(); found.Index != 1 || kept != found {
		t.Fatalf("the restart found %v, and the power cut kept %v", found, kept)
	}
}
