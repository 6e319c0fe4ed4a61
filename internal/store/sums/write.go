package sums

import (
	"errors"
	"hash/crc32"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Create begins a file's sum.
func (f *FS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	name := f.nameOf(path)
	f.set(name, nil)
	file, err := f.FS.Create(path, category)
	if err != nil || name == "" || !f.listed(name) {
		return file, err
	}
	w := &writer{File: file, files: f, entry: &entry{growing: true}, table: strings.HasSuffix(name, ".sst")}
	f.set(name, w.entry)
	return w, nil
}

// writer is a file that is written from its start to its end.
type writer struct {
	vfs.File
	files *FS
	entry *entry
	table bool

	bytes      int64
	sum        uint32
	head, tail []byte
	failed     bool // so what the file holds is unknown
}

func (w *writer) Write(b []byte) (int, error) {
	w.bytes, w.sum = w.bytes+int64(len(b)), crc32.Update(w.sum, polynomial, b) // first, since a vfs.File may change what it is given
	w.head = append(w.head, b[:min(len(b), edgeBytes-len(w.head))]...)
	w.tail = append(w.tail, b[max(0, len(b)-edgeBytes):]...)
	w.tail = w.tail[:copy(w.tail, w.tail[max(0, len(w.tail)-edgeBytes):])]
	n, err := w.File.Write(b)
	w.failed = w.failed || err != nil
	return n, err
}

func (w *writer) Sync() error { return w.synced(w.File.Sync()) }

func (w *writer) SyncData() error { return w.synced(w.File.SyncData()) }

func (w *writer) synced(err error) error {
	if w.failed = w.failed || err != nil; w.failed {
		return err
	}
	now := look{bytes: w.bytes, head: crc32.Checksum(w.head, polynomial), tail: crc32.Checksum(w.tail, polynomial)}
	if info, err := w.Stat(); err == nil {
		now.changed = info.ModTime().UnixNano()
	}
	w.files.mu.Lock()
	defer w.files.mu.Unlock()
	w.entry.look, w.entry.judged, w.entry.sum = now, now, w.sum
	return nil
}

// Close saves the list after each table, which is before Pebble's MANIFEST names it. That also
// covers the ids: they are synced before the batch that has their manifest, which only a table makes durable.
func (w *writer) Close() error {
	err, f := w.File.Close(), w.files
	f.mu.Lock()
	w.entry.growing = false
	whole := w.table && !w.failed && w.entry.bytes > 0
	f.mu.Unlock()
	if !whole {
		return err
	}
	f.saving.Lock()
	defer f.saving.Unlock()
	return errors.Join(err, f.save())
}
