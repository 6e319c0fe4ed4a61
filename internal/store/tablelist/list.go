// Package tablelist keeps Pebble from reading a table that its database did not write.
//
// Pebble's MANIFEST knows a table by its number and size, and every store has tables of the same
// numbers. So a database lists a fingerprint of each of its tables, and compares it whenever the
// table is opened. A start therefore reads nothing but the list. A table is listed by being written
// through the list's file system, no matter whether Pebble builds it or it is copied from elsewhere.
//
// Invariant: a table is in the list on disk before the MANIFEST names it, because each write to the
// MANIFEST first saves a list that has changed. The exceptions are the tables of an earlier
// release, and all tables once the list has been lost. Adopt enters those.
//
// See journal/bug-wrong-file-put-back.md for the other designs.
package tablelist

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/codec"
	"holdout/internal/storage/datadir"
	"holdout/internal/store/damage"
)

// FileName begins like a file of ids on purpose. Release 1.1.0 removes any such file that it does not
// know, so after a rollback no outdated list is left. Checkpoints link the list along with the ids.
const FileName = "ids-tables.list"

// List is the file system through which a database reaches its tables.
type List struct {
	vfs.FS
	dir    string
	verify func(vfs.File) error

	saving sync.Mutex // keeps saves in order; it is taken before mu, which no write to the disk holds

	mu      sync.Mutex
	tables  map[string]fingerprint // by the file's name
	unsaved map[string]bool        // those that were written since the last save
}

// Load reads the list of a directory. One that is missing or damaged counts as empty, because it holds no data.
// verify checks a whole table against its own checksums, and closes it.
func Load(files vfs.FS, dir string, verify func(vfs.File) error) (*List, error) {
	encoded, err := datadir.ReadFileOn(files, files.PathJoin(dir, FileName))
	if err != nil && !damage.Is(err) {
		return nil, err
	}
	return &List{FS: files, dir: dir, verify: verify, tables: decode(encoded), unsaved: map[string]bool{}}, nil
}

// Has reports whether a table is listed.
func (l *List) Has(name string) bool {
	_, listed := l.find(name)
	return listed
}

func (l *List) find(name string) (fingerprint, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f, listed := l.tables[name]
	return f, listed
}

// Adopt lists a table as it is now. The caller has checked what else can be known of it, and calls Save afterwards.
func (l *List) Adopt(name string) error {
	file, err := l.FS.Open(l.PathJoin(l.dir, name), vfs.RandomReadsOption)
	if err != nil {
		return err
	}
	found, err := fingerprintOf(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.tables[name] = found
	return nil
}

// Retain forgets all other tables, such as those that a crash has taken back.
func (l *List) Retain(names map[string]bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.tables, func(name string, _ fingerprint) bool { return !names[name] })
}

// Save replaces the list on disk, and syncs the directory.
func (l *List) Save() error {
	l.saving.Lock()
	defer l.saving.Unlock()
	l.mu.Lock()
	tables := maps.Clone(l.tables)
	l.mu.Unlock()
	if err := datadir.WriteFileOn(l.FS, l.PathJoin(l.dir, FileName), encode(tables)); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.unsaved, func(name string, _ bool) bool { return tables[name] == l.tables[name] })
	return nil
}

func (l *List) hasUnsaved() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.unsaved) > 0
}

// encode gives the name and the fingerprint of each table, and then a checksum.
func encode(tables map[string]fingerprint) (b []byte) {
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		f := tables[name]
		b = codec.AppendBytes(b, []byte(name))
		b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, f.bytes), f.head), f.tail)
	}
	return binary.LittleEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
}

func decode(b []byte) map[string]fingerprint {
	tables, end := map[string]fingerprint{}, len(b)-crc32.Size
	if end < 0 || binary.LittleEndian.Uint32(b[end:]) != crc32.ChecksumIEEE(b[:end]) {
		return tables
	}
	in := codec.NewReader(b[:end])
	for in.Len() > 0 && in.Err() == nil {
		name := string(in.Bytes())
		tables[name] = fingerprint{in.Uint(), in.Uint(), in.Uint()}
	}
	if in.Err() != nil {
		clear(tables)
	}
	return tables
}
