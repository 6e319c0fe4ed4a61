package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"holdout/internal/storage/blockio"
)

const (
	// maxSpares is two so that, in a log of steady size, a trimmed segment is
	// always there to reuse, whichever of trim and rotation comes first.
	maxSpares = 2
	// fillStepBytes is how much of a spare is synced at a time. The writer's
	// syncs queue behind it at the disk.
	fillStepBytes = 256 << 10
)

var zeros [fillStepBytes]byte

// keeper does the slow file work off the writer's path: it disposes of trimmed
// segments, and keeps a spare ready whose blocks have all been written before.
// Syncing a write to such a file needs no commit of the file system's journal.
//
// A new spare grows in step with the tail. Written at once it would hold up the
// writer's syncs, at every site at the same moment, since all logs are alike.
type keeper struct {
	files   *files
	wake    chan struct{}
	done    chan struct{}
	made    int    // numbers the spares
	filling string // the spare that is being written, if any

	mu       sync.Mutex
	retired  []segmentNumber
	spares   []string
	wanted   int64 // how much of a new spare should be written by now
	filled   int64 // how much is
	stopping bool
}

func startKeeper(f *files, fail func(error) error) *keeper {
	k := &keeper{files: f, wake: make(chan struct{}, 1), done: make(chan struct{})}
	go func() {
		defer close(k.done)
		if err := k.run(); err != nil {
			_ = fail(fmt.Errorf("tidying the log in %s: %w", f.dir, err))
		}
	}()
	return k
}

// tell changes the keeper's orders.
func (k *keeper) tell(change func()) {
	k.mu.Lock()
	change()
	k.mu.Unlock()
	k.nudge()
}

func (k *keeper) nudge() {
	select {
	case k.wake <- struct{}{}:
	default:
	}
}

func (k *keeper) retire(s segmentNumber) { k.tell(func() { k.retired = append(k.retired, s) }) }

// wantSpare asks for so many bytes of a spare, unless a whole one is ready.
func (k *keeper) wantSpare(bytes int64) {
	k.mu.Lock()
	k.wanted = min(bytes, k.files.segmentBytes)
	k.mu.Unlock()
	if _, step := k.nextStep(); step > 0 {
		k.nudge()
	}
}

// takeSpare never waits: a fresh file is only slower to sync.
func (k *keeper) takeSpare() string {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.wanted = 0; len(k.spares) == 0 {
		return freshSpare
	}
	name := k.spares[0]
	k.spares = k.spares[1:]
	return name
}

// stop returns once every retired segment is gone.
func (k *keeper) stop() {
	k.tell(func() { k.stopping = true })
	<-k.done
}

func (k *keeper) run() error {
	for range k.wake {
		k.mu.Lock()
		retired, stopping := k.retired, k.stopping
		k.retired = nil
		k.mu.Unlock()
		// One at a time and oldest first, so that no crash leaves a gap.
		for _, s := range retired {
			if err := k.dispose(s); err != nil {
				return err
			}
		}
		if stopping {
			break
		}
		if err := k.fill(); err != nil {
			return err
		}
	}
	return nil
}

// dispose keeps a segment of the usual size as a spare, unless there are enough, or the writer waits for its room.
func (k *keeper) dispose(s segmentNumber) error {
	size, err := k.files.size(s)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	k.mu.Lock()
	room := len(k.spares) < maxSpares-1 || len(k.spares) < maxSpares && k.filled == 0
	k.mu.Unlock()
	if !room || k.files.full.waiting.Load() || size > k.files.segmentBytes || size < k.files.segmentBytes*7/8 {
		return k.files.remove(s.fileName())
	}
	file, err := k.files.fs.Open(k.files.path(s.fileName()))
	if err != nil {
		return err
	}
	blockio.Uncache(file) // here, so that the writer need not
	if err := file.Close(); err != nil {
		return err
	}
	name := k.newName()
	if err := k.files.rename(s.fileName(), name); blockio.Full(err) {
		return k.files.remove(s.fileName())
	} else if err != nil {
		return err
	}
	k.add(name)
	return nil
}

// fill writes as many zeros as are wanted. The next start removes an unfinished spare.
//
// A spare only saves time, so on a full disk it is put off. The log must go on, since its next trim may be what makes room.
func (k *keeper) fill() error {
	for at, step := k.nextStep(); step > 0; at, step = k.nextStep() {
		if k.filling == "" {
			k.filling = k.newName()
		}
		if err := k.files.overwrite(k.filling, zeros[:step], at); blockio.Full(err) {
			return nil
		} else if err != nil {
			return err
		}
		k.mu.Lock()
		if k.filled += step; k.filled == k.files.segmentBytes {
			k.spares, k.filling, k.filled, k.wanted = append(k.spares, k.filling), "", 0, 0
		}
		k.mu.Unlock()
	}
	return nil
}

// nextStep is the part of the new spare that is due to be written, if any.
func (k *keeper) nextStep() (at, bytes int64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	at, bytes = k.filled, min(fillStepBytes, k.files.segmentBytes-k.filled)
	if k.stopping || len(k.spares) > 0 || at+bytes > k.wanted {
		return 0, 0
	}
	return at, bytes
}

func (k *keeper) newName() string {
	k.made++
	return fmt.Sprintf("%d%s", k.made, spareSuffix)
}

func (k *keeper) add(spare string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.spares = append(k.spares, spare)
}
