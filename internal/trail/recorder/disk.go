package recorder

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/codec"
	"holdout/internal/storage/datadir"
	"holdout/internal/trail"
)

// One file has all waiting entries, and is replaced as a whole. So any number of changes share one sync, and no crash can tear it.
// It has a checksum, the roster, the day's changes of it, and the entries.

const (
	// File is the name of that file in a process's folder. One that cannot be read gets damagedSuffix.
	File          = "trail"
	damagedSuffix = ".damaged"

	diskTimeout = 2 * time.Second
	// saveEvery is how often a failed save is tried again, and a count of refusals is saved.
	saveEvery = time.Second
)

// disk is the state of the file. The recorder's mutex guards it.
type disk struct {
	loaded bool
	stale  bool          // the file lacks a change that is not being saved either
	wake   chan struct{} // somebody waits for the next save
	next   chan struct{} // closed once the next save has ended
	last   chan struct{} // likewise for the latest that has begun

	saving     bool
	savingFrom time.Duration
	failure    error // of the last save
	damage     error // found at the start
}

func newDisk() disk {
	d := disk{wake: make(chan struct{}, 1), next: make(chan struct{}), last: make(chan struct{})}
	close(d.last)
	return d
}

func (d *disk) hangs(now time.Duration) bool { return d.saving && now-d.savingFrom >= diskTimeout }

func (d *disk) problem(now time.Duration) string {
	if d.hangs(now) {
		return fmt.Sprintf("a write has taken %v so far", (now - d.savingFrom).Round(time.Second))
	} else if err := errors.Join(d.failure, d.damage); err != nil {
		return err.Error()
	}
	return ""
}

// changed has the file saved at once. The mutex must be held.
func (r *Recorder) changed() {
	r.disk.stale = true
	select {
	case r.disk.wake <- struct{}{}:
	default:
	}
}

// saved waits for all changes so far. The mutex must be held, but not while the result is called.
func (r *Recorder) saved() Saved {
	done := r.disk.last
	if r.disk.hangs(r.now()) {
		return nothingToSave
	} else if r.disk.stale {
		done = r.disk.next
		r.changed()
	}
	return func() {
		select {
		case <-done:
		case <-time.After(diskTimeout):
		}
	}
}

// keepSaving saves the file whenever it is stale, and once more when ctx ends.
func (r *Recorder) keepSaving(ctx context.Context, files vfs.FS, path string) {
	for tick := time.Tick(saveEvery); ctx.Err() == nil; r.save(files, path) {
		select {
		case <-r.disk.wake:
		case <-tick:
		case <-ctx.Done():
		}
	}
}

func (r *Recorder) save(files vfs.FS, path string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	d := &r.disk
	if d.saving || !d.stale && d.failure == nil { // a save of an earlier Run may still hang
		return
	}
	content := r.changes.append(r.users.append(make([]byte, crc32.Size)))
	for _, p := range r.entries {
		content = p.Append(content)
	}
	binary.BigEndian.PutUint32(content, crc32.ChecksumIEEE(content[crc32.Size:]))
	d.stale, d.saving, d.savingFrom, d.last, d.next = false, true, r.now(), d.next, make(chan struct{})
	r.mu.Unlock()
	err := datadir.WriteFileOn(files, path, content)
	r.mu.Lock()
	d.saving, d.failure = false, err
	close(d.last)
}

// load takes up what the process had not forwarded when it last ended. A file that cannot be read is set aside for the operator.
func (r *Recorder) load(files vfs.FS, path string) {
	if r.disk.loaded {
		return
	}
	saved, err := readFile(files, path)
	if err != nil {
		_ = files.Rename(path, path+damagedSuffix) // if this fails, so does the next save, which says why
		err = fmt.Errorf("entries may have been lost, since %s could not be read at the start: %w", path, err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.disk.loaded, r.disk.damage, r.users, r.changes = true, err, saved.users, saved.changes
	for _, e := range saved.entries {
		if p := r.entries[e.ID]; p != nil {
			p.Entry = e.Merge(p.Entry)
		} else {
			r.entries[e.ID] = &pending{e, r.now()}
		}
	}
}

// savedState is what the file has.
type savedState struct {
	users   roster
	changes daysChanges
	entries []trail.Entry
}

func readFile(files vfs.FS, path string) (savedState, error) {
	content, err := datadir.ReadFileOn(files, path)
	if errors.Is(err, fs.ErrNotExist) {
		return savedState{}, nil
	} else if err != nil {
		return savedState{}, err
	}
	if len(content) < crc32.Size || binary.BigEndian.Uint32(content) != crc32.ChecksumIEEE(content[crc32.Size:]) {
		return savedState{}, errors.New("its checksum is wrong")
	}
	in := codec.NewReader(content[crc32.Size:])
	saved := savedState{users: readRoster(in), changes: readDaysChanges(in)}
	saved.entries, err = trail.Decode(in.Rest())
	if err = errors.Join(in.Err(), err); err != nil {
		return savedState{}, err
	}
	return saved, nil
}
