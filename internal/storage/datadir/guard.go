package datadir

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrLost means that a file or directory that the process relies on is no longer at its path.
// It is neither damage nor a failure of the disk, and only a new start can tell what is left.
var ErrLost = errors.New("was deleted, moved, replaced or hidden by a mount while this process ran")

// These bound the patrol to 800 lookups a second, however many files a store has.
const (
	patrolEvery    = 250 * time.Millisecond
	pathsPerPatrol = 200
)

// A Guard is the machine's file system, and notices when somebody else takes a file out of a process's folder.
// The kernel does not tell: writes and syncs of an unlinked file succeed, and no later start will find them.
//
// The guard knows the inode at each path that the process relies on, and follows the process's own changes.
//
// Invariant: a path in known has that inode, unless it is at or below one in changing, or somebody else has changed it.
//
// Invariant: after a loss the process changes no path, since the folder that is there now may be another's.
type Guard struct {
	vfs.FS
	dir    string
	needed func(name string) bool
	lost   context.Context
	lose   context.CancelCauseFunc

	mu       sync.Mutex
	known    map[string]inode // nil until Open has locked the folder
	changing []string
}

type inode struct {
	device, number uint64
	isDir          bool
}

// NewGuard guards dir from the moment that Open is called on it through the guard. Besides the folder's identity, it
// guards the files and directories for which needed is true. That is given their paths within dir.
func NewGuard(dir string, needed func(name string) bool) *Guard {
	g := &Guard{FS: vfs.Default, dir: filepath.Clean(dir), needed: needed}
	g.lost, g.lose = context.WithCancelCause(context.Background())
	return g
}

// IsReal reports whether the descriptors of a file system's files may be used in place of their methods.
func IsReal(files vfs.FS) bool {
	_, guarded := files.(*Guard)
	return guarded || files == vfs.Default
}

// Confirm fails with ErrLost if a file is no longer at its path. A voter calls it between a sync and the
// acknowledgement. It costs one lookup in the kernel's cache, and nothing on a file system without a Guard.
func Confirm(files vfs.FS, path string) error {
	if g, guarded := files.(*Guard); guarded {
		return g.confirm(path)
	}
	return nil
}

// Patrol looks for each guarded path in turn. It returns the first loss that anybody finds, or nil once ctx ends.
func (g *Guard) Patrol(ctx context.Context) error {
	var round []string
	for tick := time.Tick(patrolEvery); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-g.lost.Done():
			return context.Cause(g.lost)
		case <-tick:
		}
		if len(round) == 0 {
			round = g.paths()
		}
		n := min(len(round), pathsPerPatrol)
		for _, path := range round[:n] {
			_, _ = inodeAt(path) // so that a lookup that must wait for the disk does not hold the mutex
			_ = g.confirm(path)  // a loss ends g.lost
		}
		round = round[n:]
	}
}

func (g *Guard) paths() []string {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Collect(maps.Keys(g.known))
}

// begin takes stock of the folder, which must be locked.
func (g *Guard) begin() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.known == nil {
		g.known = map[string]inode{}
		g.learn(g.dir)
	}
}

func (g *Guard) guards(path string) bool {
	name, err := filepath.Rel(g.dir, path)
	return err == nil && filepath.IsLocal(name) && (name == "." || name == identityFile || g.needed(name))
}

// learn notes what is at and below a path. What cannot be looked up is left to those who read it.
func (g *Guard) learn(path string) {
	if !g.guards(path) {
		return
	}
	found, err := inodeAt(path)
	if err != nil {
		return
	}
	if g.known[path] = found; found.isDir {
		names, _ := g.List(path)
		for _, name := range names {
			g.learn(filepath.Join(path, name))
		}
	}
}

func (g *Guard) forget(path string) {
	if g.known[path].isDir {
		maps.DeleteFunc(g.known, func(other string, _ inode) bool { return isAtOrBelow(other, path) })
	}
	delete(g.known, path)
}

func isAtOrBelow(path, dir string) bool {
	rest, found := strings.CutPrefix(path, dir)
	return found && (rest == "" || rest[0] == filepath.Separator)
}

// nearestKnown gives a path if it is known, or else the closest directory above it that is. It also gives the last step
// before that, at which anything that the process makes at the path must begin.
func (g *Guard) nearestKnown(path string) (known, below string) {
	for below = path; ; below, path = path, filepath.Dir(path) {
		if _, found := g.known[path]; found || path == filepath.Dir(path) {
			return path, below
		}
	}
}

// confirm takes only a missing path or another inode for a loss. Any other failure of a lookup is no evidence.
func (g *Guard) confirm(path string) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	path, _ = g.nearestKnown(filepath.Clean(path))
	want, known := g.known[path]
	if known && !slices.ContainsFunc(g.changing, func(own string) bool { return isAtOrBelow(path, own) }) {
		if found, err := inodeAt(path); isMissing(err) || err == nil && found != want {
			g.lose(fmt.Errorf("%s %w, so it stops; start it again, and it goes on from what its folder holds then, or rebuilds that from the other sites", path, ErrLost))
		}
	}
	return context.Cause(g.lost)
}

// change makes one of the process's own changes, which may create, replace or remove what is at some paths.
func (g *Guard) change(do func() error, paths ...string) error {
	for i := range paths {
		paths[i] = filepath.Clean(paths[i])
	}
	if err := g.confirmAll(paths...); err != nil {
		return err
	}
	g.mu.Lock()
	g.changing = append(g.changing, paths...)
	g.mu.Unlock()

	err := do()

	g.mu.Lock()
	for _, path := range paths {
		at := slices.Index(g.changing, path)
		g.changing = slices.Delete(g.changing, at, at+1)
		if g.known != nil {
			g.forget(path)
			g.learn(path)
		}
	}
	g.mu.Unlock()
	return err
}

func (g *Guard) confirmAll(paths ...string) error {
	for _, path := range paths {
		_ = g.confirm(path) // the next returns any loss
	}
	return g.confirm(filepath.Join(g.dir, identityFile))
}

// add is change for a call that leaves alone whatever is there already.
func (g *Guard) add(do func() error, path string) error {
	if err := g.confirmAll(path); err != nil {
		return err
	}
	err := do()
	g.mu.Lock()
	defer g.mu.Unlock()
	if known, below := g.nearestKnown(filepath.Clean(path)); g.known != nil && known != below {
		g.learn(below)
	}
	return err
}

func (g *Guard) Create(name string, category vfs.DiskWriteCategory) (f vfs.File, err error) {
	err = g.change(func() error { f, err = g.FS.Create(name, category); return err }, name)
	return f, err
}

func (g *Guard) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (f vfs.File, err error) {
	err = g.change(func() error { f, err = g.FS.ReuseForWrite(from, to, category); return err }, from, to)
	return f, err
}

func (g *Guard) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (f vfs.File, err error) {
	err = g.add(func() error { f, err = g.FS.OpenReadWrite(name, category, options...); return err }, name)
	return f, err
}

func (g *Guard) MkdirAll(dir string, mode fs.FileMode) error {
	return g.add(func() error { return g.FS.MkdirAll(dir, mode) }, dir)
}

func (g *Guard) Link(from, to string) error {
	_ = g.confirm(from) // add returns any loss
	return g.add(func() error { return g.FS.Link(from, to) }, to)
}

func (g *Guard) Rename(from, to string) error {
	return g.change(func() error { return g.FS.Rename(from, to) }, from, to)
}

func (g *Guard) Remove(name string) error {
	return g.change(func() error { return g.FS.Remove(name) }, name)
}

func (g *Guard) RemoveAll(name string) error {
	return g.change(func() error { return g.FS.RemoveAll(name) }, name)
}

func (g *Guard) Unwrap() vfs.FS { return g.FS }

// isMissing includes the answer of a network file system for a directory that another machine has deleted.
func isMissing(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ESTALE)
}
