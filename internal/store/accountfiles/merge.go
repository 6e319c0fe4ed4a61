package accountfiles

import (
	"cmp"
	"errors"
	"slices"

	"holdout/internal/storage/blockio"
	"holdout/internal/store/pagefile"
)

// ErrNoRoom says that a merge or a conversion must wait for free space. It has changed nothing.
var ErrNoRoom = errors.New("the disk has too little room to merge the files of accounts")

const (
	// stepBytes of entries take well under a millisecond.
	stepBytes = 32 << 10
	// checkRoomEveryBytes is how much may be written between two looks at the free space.
	checkRoomEveryBytes = 4 << 20
)

// Work is what a merge or a conversion asks of its store.
type Work struct {
	// Room is how many more bytes may be written to the disk.
	Room func() int64
	// Step is told every millisecond or so how many more bytes of keys and values have been handled, and may rest. An error ends the work.
	Step func(bytes int) error
}

// Backlog is how many more runs the deepest partition has than merges that keep up would leave. The store slows its writers by it.
func (f *Files) Backlog() int {
	if s := f.folder.Current(); s != nil {
		return max(0, s.deepest-f.policy.maxRuns)
	}
	return 0
}

// Excess is by how much the changes pass what rolling merges would leave, as a share of that. The store sets the merges' rate by it.
func (f *Files) Excess() float64 {
	if s := f.folder.Current(); s != nil && s.imageBytes > 0 {
		return max(0, float64(s.changeBytes)/f.policy.meanChanges(s.imageBytes)-1)
	}
	return 0
}

// Merge writes one file, if a merge is due, and reports whether one was. It reads from the disk, with a buffer for each
// run. What it replaces can be deleted once the next manifest is durable. Any error leaves the files as they were.
func (f *Files) Merge(work Work) (merged bool, err error) {
	version := f.folder.Pin()
	defer version.Release()
	jobs, inputBytes := f.policy.plan(version.State)
	if len(jobs) == 0 {
		return false, nil
	}
	if work.Room() < inputBytes {
		return false, ErrNoRoom
	}
	made := make([]*run, len(jobs))
	err = f.writeWhole(work, func(w *pacedWriter) (err error) {
		for i := 0; i < len(jobs) && err == nil; i++ {
			made[i], err = w.merge(jobs[i])
		}
		return err
	}, func() {
		f.change(func(s *state) {
			for i, j := range jobs {
				s.stacks[j.partition] = s.stacks[j.partition].replace(j.parts, made[i])
			}
		})
	})
	return err == nil, err
}

// replace puts a run, or nil, in the place of some adjacent ones. It does nothing if those have been dropped meanwhile.
func (s stack) replace(parts stack, made *run) stack {
	first := slices.Index(s, parts[0])
	switch {
	case first < 0:
		return s
	case made == nil:
		return slices.Concat(s[:first], s[first+len(parts):])
	}
	return slices.Concat(s[:first], stack{made}, s[first+len(parts):])
}

func (f *Files) writeWhole(work Work, write func(*pacedWriter) error, install func()) error {
	err := f.folder.WriteWhole(func(out *pagefile.Writer) error {
		return write(&pacedWriter{runWriter: runWriter{blockBytes: f.policy.blockBytes}, out: out, work: work})
	}, install)
	if blockio.Full(err) {
		return errors.Join(ErrNoRoom, err)
	}
	return err
}

// A pacedWriter writes a file in the background.
type pacedWriter struct {
	runWriter
	out     *pagefile.Writer
	work    Work
	handled int   // bytes, since the last step
	checked int64 // the offset at the last look at the room
}

// step is called for each entry. It gives up before the file takes the room that a write-back needs.
func (w *pacedWriter) step(key, value []byte) error {
	if w.handled += len(key) + len(value); w.handled < stepBytes {
		return nil
	}
	if w.out.Offset()-w.checked >= checkRoomEveryBytes {
		if w.checked = w.out.Offset(); w.work.Room() < 0 {
			return ErrNoRoom
		}
	}
	handled := w.handled
	w.handled = 0
	return w.work.Step(handled)
}

func (w *pacedWriter) merge(j job) (_ *run, err error) {
	w.begin(w.out, w.out.Member, w.blockBytes, !j.image)
	c := newCursor(j.parts, nil)
	for ; c.Valid() && err == nil; c.Next() {
		if err = w.step(c.Key(), c.Value()); err == nil && (c.Value() != nil || !j.image) {
			err = w.add(c.Key(), c.Value())
		}
	}
	return w.finish(j.parts.epoch()), cmp.Or(err, c.Err())
}
