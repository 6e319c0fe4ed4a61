// Package sums tells a database's own files from others of their names.
//
// Every store has files of the same names, and an operator may put back the wrong one. Its checksums hold, since
// they know nothing of the store, and release 1.0.0 could not read any that did. So one more file lists a sum of
// what was written to each, and a file that has other contents does not open.
//
// Invariant: a file is on the list before anything on the disk depends on it, and the list never speaks of an
// earlier use of a name that counts. Files only grow, so a sum is of the bytes that had been synced.
//
// A list that is missing or damaged says nothing, and is made again from the files as they are.
package sums

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/codec"
	"holdout/internal/folder"
)

// ListName is one that release 1.0.0 removes, before it can use the name of any other file again.
// It also goes into each checkpoint, as the files of ids do.
const ListName = "ids-and-tables.sums"

const (
	edgeBytes = 512
	// A larger file is not read through at a start if it has its edges and the time of its last change.
	alwaysReadBytes = 1 << 20
)

// ErrForeign is why a file does not open.
var ErrForeign = errors.New("is not the file that this store wrote under that name")

// polynomial is not that of the files themselves: over a block that ends in its own checksum, that one always gives the same.
var polynomial = crc32.IEEETable

// FS is the file system of one database.
type FS struct {
	vfs.FS
	dir    string
	listed func(name string) bool
	sound  func(name string, bytes int64) bool

	saving  sync.Mutex // taken before mu
	mu      sync.Mutex
	entries map[string]*entry
	owner   uint64 // see Claim
}

// look is what can be seen of a file without reading it through.
type look struct {
	bytes, changed int64
	head, tail     uint32
}

type entry struct {
	look
	sum uint32

	growing bool // it is open for writing
	judged  look // as it was when it was last read through
	foreign bool // by that reading
}

// Open reads the list in dir. It changes nothing. New files go on the list if listed says so.
// Sound says whether the first bytes of a file pass their own checksums, and reads past the FS.
func Open(files vfs.FS, dir string, listed func(name string) bool, sound func(name string, bytes int64) bool) *FS {
	f := &FS{FS: files, dir: dir, listed: listed, sound: sound, entries: map[string]*entry{}}
	list, _ := folder.ReadFileOn(files, files.PathJoin(dir, ListName))
	if n := len(list) - crc32.Size; n > 0 && crc32.Checksum(list[:n], polynomial) == binary.BigEndian.Uint32(list[n:]) {
		in := codec.NewReader(list[:n])
		for f.owner = in.Uint(); in.Len() > 0 && in.Err() == nil; {
			name := in.Text()
			f.entries[name] = &entry{look: look{in.Int(), in.Int(), uint32(in.Uint()), uint32(in.Uint())}, sum: uint32(in.Uint())}
		}
	}
	return f
}

// Claim comes before anything is written, with the number that the database has kept, or zero.
// It gives the number to keep, by which the list is itself told from another database's.
func (f *FS) Claim(kept uint64) (uint64, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if kept != 0 && f.owner != 0 && kept != f.owner {
		return 0, fmt.Errorf("%s %w; put back the store's own, or remove it once every other file is certainly this store's", ListName, ErrForeign)
	}
	f.owner = cmp.Or(kept, f.owner, rand.Uint64()|1)
	return f.owner, nil
}

// save is called under saving.
func (f *FS) save() error {
	f.mu.Lock()
	list := codec.AppendUint(nil, f.owner)
	for _, name := range slices.Sorted(maps.Keys(f.entries)) {
		if e := f.entries[name]; e.bytes > 0 {
			list = codec.AppendInt(codec.AppendInt(codec.AppendBytes(list, name), e.bytes), e.changed)
			list = codec.AppendUint(codec.AppendUint(codec.AppendUint(list, e.head), e.tail), e.sum)
		}
	}
	f.mu.Unlock()
	return folder.WriteFileOn(f.FS, f.PathJoin(f.dir, ListName), binary.BigEndian.AppendUint32(list, crc32.Checksum(list, polynomial)))
}

// nameOf is empty for a file of another directory.
func (f *FS) nameOf(path string) string {
	if name := f.PathBase(path); f.PathJoin(f.dir, name) == path {
		return name
	}
	return ""
}

func (f *FS) set(name string, e *entry) (old *entry) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if old = f.entries[name]; e == nil {
		delete(f.entries, name)
	} else {
		f.entries[name] = e
	}
	return old
}

// Unwrap is for vfs.Root.
func (f *FS) Unwrap() vfs.FS { return f.FS }

// List leaves out the list, which the archive of ids would take for a stray.
func (f *FS) List(dir string) ([]string, error) {
	names, err := f.FS.List(dir)
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, ListName) }), err
}

// Remove takes a file off the list.
func (f *FS) Remove(path string) error {
	f.set(f.nameOf(path), nil)
	return f.FS.Remove(path)
}

// Rename saves the list first.
func (f *FS) Rename(from, to string) error {
	f.saving.Lock()
	defer f.saving.Unlock()
	e := f.set(f.nameOf(from), nil)
	if f.set(f.nameOf(to), e); e != nil {
		if err := f.save(); err != nil {
			return err
		}
	}
	return f.FS.Rename(from, to)
}

// Open refuses a file that is not the one on the list. One that is only damaged opens, since the rest of it may be needed.
func (f *FS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	if err := f.check(f.nameOf(path), file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (f *FS) check(name string, file vfs.File) error {
	f.mu.Lock()
	kept := f.entries[name]
	if kept == nil || kept.growing || kept.bytes == 0 {
		f.mu.Unlock()
		return nil
	}
	e := *kept
	f.mu.Unlock()
	now, err := lookAt(file, e.bytes)
	if err != nil {
		return err
	}
	switch {
	case now.bytes < e.bytes:
		e.foreign = true
	case now == e.judged:
	case now == e.look && e.bytes > alwaysReadBytes:
		e.foreign = false
	default:
		sum, err := sumOf(file, e.bytes)
		if err != nil {
			return err
		}
		if sum == e.sum {
			e.look = now
		}
		e.judged, e.foreign = now, sum != e.sum && (now.head != e.head && now.tail != e.tail || f.sound(name, e.bytes))
		f.mu.Lock()
		*kept = e
		f.mu.Unlock()
	}
	if e.foreign {
		return fmt.Errorf("%s %w, or not all of it", name, ErrForeign)
	}
	return nil
}

// lookAt looks at so many bytes of a file, if it has them.
func lookAt(file vfs.File, bytes int64) (look, error) {
	info, err := file.Stat()
	if err != nil || info.Size() < bytes {
		return look{}, err
	}
	var sums [2]uint32
	edge := make([]byte, min(bytes, edgeBytes))
	for i, at := range []int64{0, bytes - int64(len(edge))} {
		if n, err := file.ReadAt(edge, at); n < len(edge) {
			return look{}, err
		}
		sums[i] = crc32.Checksum(edge, polynomial)
	}
	return look{bytes, info.ModTime().UnixNano(), sums[0], sums[1]}, nil
}

func sumOf(file vfs.File, bytes int64) (uint32, error) {
	sum := crc32.New(polynomial)
	_, err := io.CopyBuffer(sum, io.NewSectionReader(file, 0, bytes), make([]byte, min(bytes, alwaysReadBytes)))
	return sum.Sum32(), err
}

// Adopt comes once the database has opened, and is given its files with their sizes. It takes on trust those that the list
// lacks, as after a run of release 1.0.0. But not a damaged one, or the good copy would be refused when it is put back.
func (f *FS) Adopt(files map[string]int64) error {
	for name, bytes := range files {
		f.mu.Lock()
		known := f.entries[name] != nil
		f.mu.Unlock()
		if !known && bytes > 0 && f.sound(name, bytes) {
			f.adopt(name, bytes)
		}
	}
	f.saving.Lock()
	defer f.saving.Unlock()
	f.mu.Lock()
	names, err := f.FS.List(f.dir)
	if slices.Sort(names); err == nil {
		maps.DeleteFunc(f.entries, func(name string, _ *entry) bool {
			_, found := slices.BinarySearch(names, name)
			return !found
		})
	}
	f.mu.Unlock()
	return errors.Join(err, f.save())
}

// adopt passes over a file that it cannot read, which may just have been merged into another.
func (f *FS) adopt(name string, bytes int64) {
	file, err := f.FS.Open(f.PathJoin(f.dir, name))
	if err != nil {
		return
	}
	defer file.Close()
	now, lookErr := lookAt(file, bytes)
	if sum, err := sumOf(file, bytes); errors.Join(lookErr, err) == nil {
		f.set(name, &entry{look: now, judged: now, sum: sum})
	}
}
