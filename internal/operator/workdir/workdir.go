// Package workdir keeps the progress of a long job in a directory, so that the job
// needs little memory, and goes on from its last checkpoint after any interruption.
//
// Invariant: a checkpoint saves the job's state and all its records atomically.
// Whatever came after the last one is forgotten, and so is done again exactly once.
package workdir

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/schollz/progressbar/v3"

	"holdout/internal/storage/datadir"
)

const (
	jobFile         = "job"
	blockCacheBytes = 128 << 20
	memTableBytes   = 64 << 20
)

// versionLine begins the job's file. Raise its number whenever a job's state or records change their meaning, since nothing in them shows that.
const versionLine = "version 5\n"

// Options say where a job works.
type Options struct {
	Path     string
	Progress io.Writer // for the progress bars
	// CheckpointEvery is the most work that an interruption loses. Zero means ten seconds.
	CheckpointEvery time.Duration
}

// Dir is an open work directory.
type Dir struct {
	Options
	// BeforeCheckpoint, if set, makes durable whatever else the state refers to.
	BeforeCheckpoint func() error

	state any
	records
	lastSaved     time.Time
	hasCheckpoint bool
}

// Open makes the directory, or takes up the same job there. The text of job must tell it from any job with another result.
// state points at what Checkpoint saves, and is replaced if the job is resumed. It is saved by gob, since JSON alters a name that is not UTF-8.
func Open[State any](o Options, job string, state *State) (d *Dir, resumed bool, err error) {
	if err := claim(o.Path, job); err != nil {
		return nil, false, err
	}
	options := &pebble.Options{CacheSize: blockCacheBytes, MemTableSize: memTableBytes, Logger: quiet{}, FS: vfs.OnDiskFull(files, func() { exitForLackOfRoom(o.Path) })}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	db, err := pebble.Open(filepath.Join(o.Path, "records"), options)
	if err != nil {
		return nil, false, fmt.Errorf("opening %s, which only one command can use at a time: %w", o.Path, err)
	}
	d = &Dir{Options: o, state: state, records: records{db: db, cached: map[string]cachedRecord{}}, lastSaved: time.Now()}
	saved, err := d.read(stateKey)
	if d.hasCheckpoint = saved != nil; d.hasCheckpoint {
		fmt.Fprintf(o.Progress, "Going on with the work in %s.\n", o.Path)
		*state = *new(State) // gob leaves alone the fields that were saved as zero
		err = gob.NewDecoder(bytes.NewReader(saved)).Decode(state)
	}
	if err != nil {
		return nil, false, errors.Join(err, db.Close())
	}
	return d, saved != nil, nil
}

// files is replaced only by tests.
var files = vfs.Default

// exitForLackOfRoom ends the command, as any interruption may. Pebble cannot return a failed write of its log: it panics, and the cause is lost.
func exitForLackOfRoom(path string) {
	fmt.Fprintf(os.Stderr, "\nholdout: there is no space left on the disk of %s. Make room, and run the same command to go on.\n", path)
	os.Exit(1)
}

// claim refuses a directory that has anything but this job, since Remove will delete it.
func claim(path, job string) error {
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	text, err := os.ReadFile(filepath.Join(path, jobFile))
	other, sameVersion := strings.CutPrefix(string(text), versionLine)
	if err == nil && !sameVersion {
		return fmt.Errorf("%s has the unfinished work of another release; finish it with that release, or delete the directory", path)
	} else if err == nil && other != job {
		return fmt.Errorf("%s has the unfinished work of another command (%s); finish that, or delete the directory", path, other)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if entries, err := os.ReadDir(path); err != nil || len(entries) > 0 {
		return errors.Join(err, fmt.Errorf("%s is needed for work in progress, but it is not an empty directory", path))
	}
	return datadir.WriteFile(filepath.Join(path, jobFile), []byte(versionLine+job))
}

// quiet drops Pebble's notes on its routine work.
type quiet struct{}

func (quiet) Infof(string, ...any)              {}
func (quiet) Errorf(format string, args ...any) { slog.Error(fmt.Sprintf(format, args...)) }
func (quiet) Fatalf(format string, args ...any) { pebble.DefaultLogger.Fatalf(format, args...) }

// Checkpoint saves the state and the records. Call it only when they agree with each other.
func (d *Dir) Checkpoint() error {
	if d.BeforeCheckpoint != nil {
		if err := d.BeforeCheckpoint(); err != nil {
			return err
		}
	}
	var state bytes.Buffer
	err := gob.NewEncoder(&state).Encode(d.state)
	if err == nil {
		err = d.commit(state.Bytes())
	}
	d.lastSaved, d.hasCheckpoint = time.Now(), d.hasCheckpoint || err == nil
	return err
}

// Reset forgets the checkpoint and all records. It tells the user the cause, unless that is nil.
func (d *Dir) Reset(cause error) error {
	if cause != nil {
		fmt.Fprintf(d.Progress, "Beginning again: %v\n", cause)
	}
	d.hasCheckpoint = false
	return d.deleteAll()
}

// CheckpointIfDue is Checkpoint, if enough has happened since the last.
func (d *Dir) CheckpointIfDue() error {
	if d.cachedBytes < maxCachedBytes && time.Since(d.lastSaved) < cmp.Or(d.CheckpointEvery, 10*time.Second) {
		return nil
	}
	return d.Checkpoint()
}

// Bar shows the progress of one step of the job, of which so much is done already.
func (d *Dir) Bar(step string, done, total uint64) *progressbar.ProgressBar {
	return NewBar(d.Progress, step, done, total)
}

// NewBar is Dir.Bar for a job without a directory.
func NewBar(progress io.Writer, step string, done, total uint64) *progressbar.ProgressBar {
	bar := progressbar.NewOptions64(int64(max(1, total)),
		progressbar.OptionSetWriter(progress), progressbar.OptionSetDescription(step),
		progressbar.OptionThrottle(500*time.Millisecond), progressbar.OptionOnCompletion(func() { fmt.Fprintln(progress) }))
	bar.Set64(int64(done))
	return bar
}

// Close ends the work. It deletes the directory if the job succeeded or saved nothing, and otherwise adds to its error how to go on.
func (d *Dir) Close(outcome *error) {
	closed := d.db.Close()
	if *outcome == nil || !d.hasCheckpoint {
		*outcome = errors.Join(*outcome, closed, os.RemoveAll(d.Path))
	} else {
		*outcome = fmt.Errorf("%w\nThe work so far is kept in %s. Run the same command to go on, or delete that directory to start again", *outcome, d.Path)
	}
}
