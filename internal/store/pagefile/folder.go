package pagefile

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/codec"
	"holdout/internal/storage/datadir"
	"holdout/internal/store/damage"
	"holdout/internal/store/dataset"
)

// Member is a file of a Folder. Its random ID gives it both its name and its salt, so only the
// database whose manifest lists the ID can read it, and no name is ever used for two contents.
type Member struct {
	*File
	ID uint64

	// The folder's lock guards the rest.
	version  uint64 // the last that used the file
	manifest uint64 // the number of the last that listed it, or zero
	writing  bool
	pages    int64 // as far as any version has used it
}

// Extent is some pages of a file.
type Extent struct {
	*Member
	First int64
	Pages int64 // of data
	// Derived counts the pages that follow, which the archive no longer reads, or can make again from the data. They are never verified.
	Derived int64
}

// State is what an archive has at one moment. It never changes once a Folder has been given it.
type State interface {
	Extents() iter.Seq[Extent]
	AppendManifest(b []byte) []byte
}

// Version is a State whose files stay open until it is released.
type Version[S State] struct {
	Shared
	State S
}

// Folder is the files of one archive, in a directory that it shares with others.
//
// Invariant: a file is deleted only if the current state does not use it, and neither does the durable manifest or any later one.
//
// One goroutine at a time may call Seal and use the writers that come from Create. All other methods are safe for concurrent use.
type Folder[S State] struct {
	options dataset.Options
	kind    Kind
	writers []*Writer // from Create, and still to be synced or written to
	created bool      // a name has yet to be synced

	pinnedBytes atomic.Int64

	mu       sync.Mutex
	members  []*Member   // all that are on the disk
	current  *Version[S] // nil once closed
	version  uint64
	sealed   uint64 // the version that manifest has
	number   uint64 // of manifest
	manifest []byte
}

// Kind is the name of a dataset. It implements those methods of dataset.Kind that only concern the names of files.
// Those end in ".records", unless the kind has an extension of its own, as in "accounts.sorted".
type Kind string

// Name is the kind without its extension.
func (k Kind) Name() string { return strings.TrimSuffix(string(k), k.suffix()) }

func (k Kind) suffix() string { return cmp.Or(path.Ext(string(k)), ".records") }

// HoldsData reports whether a file is one of the dataset's.
func (k Kind) HoldsData(name string) bool {
	return strings.HasPrefix(name, k.Name()+"-") && strings.HasSuffix(name, k.suffix())
}

// Link links all files of the dataset. A later opening never writes to a file of an earlier one, so both directories can be opened.
func (k Kind) Link(files vfs.FS, from, to string) error { return Link(files, from, to, k.HoldsData) }

func (k Kind) fileName(id uint64) string { return fmt.Sprintf("%s-%016x%s", k.Name(), id, k.suffix()) }

// ManifestReader decodes the part of a manifest that a State wrote.
type ManifestReader struct {
	*codec.Reader
	members map[uint64]*Member
}

// maxPages is beyond any disk, and keeps sums of offsets from overflowing.
const maxPages = 1 << 40

// Append encodes the extent for a manifest.
func (e Extent) Append(b []byte) []byte {
	b = codec.AppendUint(binary.LittleEndian.AppendUint64(b, e.ID), uint64(e.First))
	return codec.AppendUint(codec.AppendUint(b, uint64(e.Pages)), uint64(e.Derived))
}

// Extent reads what Extent.Append wrote. Its file is opened once the whole manifest has been read.
func (r ManifestReader) Extent() Extent {
	var id uint64
	if raw := r.Raw(8); raw != nil {
		id = binary.LittleEndian.Uint64(raw)
	}
	first, pages, derived := r.Uint(), r.Uint(), r.Uint()
	if pages == 0 || max(first, pages, derived) > maxPages {
		r.Fail()
	}
	if r.members[id] == nil {
		r.members[id] = &Member{ID: id}
	}
	return Extent{r.members[id], int64(first), int64(pages), int64(derived)}
}

// Open opens the files that a manifest lists, and checks the last page of each extent. It changes nothing on the disk.
// With Options.Damaged it checks nothing, and a missing file is one whose pages are all bad.
func Open[S State](kind Kind, o dataset.Options, manifest []byte, decode func(ManifestReader) S) (*Folder[S], error) {
	f := &Folder[S]{options: o, kind: kind, manifest: manifest}
	r := ManifestReader{codec.NewReader(manifest), map[uint64]*Member{}}
	if len(manifest) > 0 {
		f.number = r.Uint()
	}
	state := decode(r)
	if r.Finish() != nil {
		return nil, fmt.Errorf("the manifest of the %s is malformed", kind.Name())
	}
	page := make([]byte, PageBytes)
	for e := range state.Extents() {
		err := f.open(e.Member)
		if err == nil && !o.Damaged {
			err = e.Read(e.First+e.Pages-1, page)
		}
		if err != nil {
			f.Close()
			return nil, err
		}
	}
	f.publish(state)
	f.sealed = f.version
	return f, nil
}

func (f *Folder[S]) open(m *Member) error {
	if m.File != nil {
		return nil
	}
	name := f.kind.fileName(m.ID)
	handle, err := f.options.Files.Open(f.path(name), vfs.RandomReadsOption)
	if f.options.Damaged && damage.Is(err) {
		handle = vfs.NewMemFile(nil)
	} else if err != nil {
		return err
	}
	m.File, m.manifest = NewFile(handle, name, PageBytes, Salt(m.ID)), f.number
	m.Acquire()
	f.members = append(f.members, m)
	return nil
}

func (f *Folder[S]) path(name string) string { return f.options.Files.PathJoin(f.options.Dir, name) }

// RemoveStrays deletes the files that a crash has left behind. It must come before the first file is created.
func (f *Folder[S]) RemoveStrays() error {
	listed := map[string]bool{}
	for _, m := range f.members {
		listed[m.Name] = true
	}
	names, err := f.options.Files.List(f.options.Dir)
	for _, name := range names {
		if err == nil && f.kind.HoldsData(name) && !listed[name] {
			err = f.options.Files.Remove(f.path(name))
		}
	}
	return err
}

// Create begins a file that each Seal syncs, until the writer is given to Finish.
func (f *Folder[S]) Create() (*Writer, error) {
	w, err := f.create()
	if err == nil {
		f.writers, f.created = append(f.writers, w), true
	}
	return w, err
}

func (f *Folder[S]) create() (*Writer, error) {
	id := rand.Uint64()
	name := f.kind.fileName(id)
	handle, err := f.options.Files.Create(f.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	m := &Member{File: NewFile(handle, name, PageBytes, Salt(id)), ID: id, writing: true}
	m.Acquire()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.members = append(f.members, m)
	return &Writer{Member: m}, nil
}

// Finish says that nothing more will be appended to a file from Create. The next Seal still syncs it.
func (f *Folder[S]) Finish(w *Writer) { w.finished, w.pending = true, nil }

// WriteWhole has write fill a new file, makes that durable, and then calls install, which may change the state
// to use it. Otherwise the file is deleted at once. Unlike Create, it is for any goroutine.
func (f *Folder[S]) WriteWhole(write func(*Writer) error, install func()) error {
	w, err := f.create()
	if err != nil {
		return err
	}
	if err = write(w); err == nil {
		err = errors.Join(w.Flush(), w.Sync(), f.syncDir())
	}
	if err == nil {
		install()
	}
	f.mu.Lock()
	w.writing = false
	f.mu.Unlock()
	return errors.Join(err, f.deleteUnused(0))
}

func (f *Folder[S]) syncDir() error { return datadir.SyncDirOn(f.options.Files, f.options.Dir) }

// Pin gives the current version, which the caller must release. The folder must not have been closed.
func (f *Folder[S]) Pin() *Version[S] {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.current.Acquire()
	return f.current
}

// Current is the state as it is now, or the zero state once the folder is closed. Its files may be closed at any time.
func (f *Folder[S]) Current() (state S) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.current != nil {
		state = f.current.State
	}
	return state
}

// Change replaces the state by what edit makes of it. edit must not change the old state, or call the folder.
func (f *Folder[S]) Change(edit func(S) S) {
	f.mu.Lock()
	old := f.current
	f.publish(edit(old.State))
	f.mu.Unlock()
	old.Release()
}

func (f *Folder[S]) publish(state S) {
	f.version++
	for e := range state.Extents() {
		e.Acquire()
		e.version, e.pages = f.version, max(e.pages, e.First+e.Pages+e.Derived)
	}
	f.current = &Version[S]{State: state}
	f.current.Free = func() {
		for e := range state.Extents() {
			e.Release()
		}
	}
	f.current.Acquire()
}

// Seal makes the current state durable, and gives the manifest that opens it. That is empty if the state has never changed.
func (f *Folder[S]) Seal() ([]byte, error) {
	for _, w := range f.writers {
		if err := w.Sync(); err != nil {
			return nil, err
		}
	}
	if f.created {
		if err := f.syncDir(); err != nil {
			return nil, err
		}
		f.created = false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.writers = slices.DeleteFunc(f.writers, func(w *Writer) bool {
		w.writing = !w.finished
		return w.finished
	})
	if f.sealed != f.version {
		f.sealed, f.number = f.version, f.number+1
		f.manifest = f.current.State.AppendManifest(codec.AppendUint(make([]byte, 0, len(f.manifest)+64), f.number))
		for e := range f.current.State.Extents() {
			e.manifest = f.number
		}
	}
	return f.manifest, nil
}

// Durable says that no crash can bring back an older manifest than this one, and deletes the files that only those need.
func (f *Folder[S]) Durable(manifest []byte) error {
	number, _ := binary.Uvarint(manifest)
	return f.deleteUnused(number)
}

func (f *Folder[S]) deleteUnused(durable uint64) (err error) {
	var unused []*Member
	f.mu.Lock()
	f.members = slices.DeleteFunc(f.members, func(m *Member) bool {
		if m.writing || m.version == f.version || m.manifest >= max(durable, 1) {
			return false
		}
		unused = append(unused, m)
		return true
	})
	f.mu.Unlock()
	for _, m := range unused {
		err = errors.Join(err, f.options.Files.Remove(f.path(m.Name)))
		size, closeFile := m.pages*PageBytes, m.Free
		f.pinnedBytes.Add(size)
		m.Free = func() {
			closeFile()
			f.pinnedBytes.Add(-size)
		}
		m.Release()
	}
	return err
}

// Verify checks the data in the wanted files against its checksums, as dataset.Archive describes.
func (f *Folder[S]) Verify(wanted func(name string) bool, pause func(bytes int) bool) error {
	return f.VerifyExtents(f.Current().Extents(), wanted, pause)
}

// VerifyExtents is Verify for some parts of the current state's files.
func (f *Folder[S]) VerifyExtents(extents iter.Seq[Extent], wanted func(name string) bool, pause func(bytes int) bool) error {
	for e := range extents {
		if !wanted(e.Name) {
			continue
		}
		inUse := func() bool {
			f.mu.Lock()
			defer f.mu.Unlock()
			return f.current != nil && e.version == f.version
		}
		if goOn, err := e.File.Verify(f.options.Files, f.options.Dir, e.First, e.Pages, inUse, pause); !goOn {
			return err
		}
	}
	return nil
}

// DiskBytes is the size of the files, with those that wait to be deleted. It is zero once the folder is closed.
func (f *Folder[S]) DiskBytes() (sum int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, m := range f.members {
		sum += m.pages * PageBytes
	}
	return sum
}

// PinnedBytes is the size of the deleted files that old versions keep open, and so on the disk.
func (f *Folder[S]) PinnedBytes() int64 { return f.pinnedBytes.Load() }

// Close closes each file as soon as no version uses it. It syncs nothing.
func (f *Folder[S]) Close() {
	f.mu.Lock()
	last, members := f.current, f.members
	f.current, f.members = nil, nil
	f.mu.Unlock()
	if last != nil {
		last.Release()
	}
	for _, m := range members {
		m.Release()
	}
}
