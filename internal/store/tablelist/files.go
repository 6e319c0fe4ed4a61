package tablelist

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/store/damage"
)

// ErrForeign is the damage of a file that is not the table of that name.
var ErrForeign = errors.New("is not the table that " + FileName + " describes, so one of the two is damaged or is another database's")

// Unwrap gives the file system underneath.
func (l *List) Unwrap() vfs.FS { return l.FS }

func (l *List) isTable(path string) bool {
	return strings.HasSuffix(path, ".sst") && l.PathDir(path) == l.dir
}

// Open refuses a file that is not the listed table.
func (l *List) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := l.FS.Open(path, options...)
	if err != nil || !l.isTable(path) {
		return file, err
	}
	if err := l.recognise(path, file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (l *List) recognise(path string, file vfs.File) error {
	want, listed := l.find(l.PathBase(path))
	if !listed {
		return nil
	}
	found, unread := fingerprintOf(file)
	if found == want || unread != nil && !damage.Is(unread) {
		return unread
	}
	// The right table with a bad block at one end must still open, since a peer may need its other blocks.
	// Whoever reads the bad block is told. Another table differs from ours although its checksums hold.
	if found.sharesAnEndWith(want) {
		again, err := l.FS.Open(path)
		if err != nil {
			return err
		}
		if err = l.verify(again); damage.Is(err) {
			return nil
		} else if err != nil {
			return err
		}
	}
	if unread != nil {
		return unread
	}
	return damage.Errorf("%s %w", l.PathBase(path), ErrForeign)
}

// Create lists a table once it has been written and closed, and saves the list before a MANIFEST can name that table.
func (l *List) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := l.FS.Create(path, category)
	switch {
	case err == nil && l.isTable(path):
		return &newTable{File: file, list: l, name: l.PathBase(path)}, nil
	case err == nil && l.PathDir(path) == l.dir && strings.HasPrefix(l.PathBase(path), "MANIFEST-"):
		return manifest{file, l}, nil
	}
	return file, err
}

// manifest saves the list before a write, and not before a sync, because a power cut may keep what was never synced.
type manifest struct {
	vfs.File
	list *List
}

func (m manifest) Write(b []byte) (int, error) {
	if m.list.hasUnsaved() {
		if err := m.list.Save(); err != nil {
			return 0, err
		}
	}
	return m.File.Write(b)
}

type newTable struct {
	vfs.File
	list *List
	name string
	ends writtenEnds
}

func (t *newTable) Write(b []byte) (int, error) {
	t.ends.add(b) // first, because a vfs.File may change what it is given
	return t.File.Write(b)
}

func (t *newTable) Close() error {
	if written := t.ends.fingerprint(); written.bytes > 0 {
		t.list.mu.Lock()
		t.list.tables[t.name], t.list.unsaved[t.name] = written, true
		t.list.mu.Unlock()
	}
	return t.File.Close()
}

// Remove takes a table off the list. That can wait for the next save, since nothing opens the table again.
func (l *List) Remove(path string) error {
	err := l.FS.Remove(path)
	if err == nil && l.isTable(path) {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.tables, l.PathBase(path))
		delete(l.unsaved, l.PathBase(path))
	}
	return err
}

// OpenDir gives a directory whose Sync also saves the list, if that lacks a table. That covers tables which
// are copied in under a MANIFEST that is there already, and does most saves outside Pebble's lock on the MANIFEST.
func (l *List) OpenDir(path string) (vfs.File, error) {
	dir, err := l.FS.OpenDir(path)
	if err != nil || path != l.dir {
		return dir, err
	}
	return listedDir{dir, l}, nil
}

type listedDir struct {
	vfs.File
	list *List
}

func (d listedDir) Sync() error {
	if d.list.hasUnsaved() {
		return d.list.Save()
	}
	return d.File.Sync()
}
