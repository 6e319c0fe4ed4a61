package objstore

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"holdout/internal/storage/datadir"
)

// directory is a Bucket with one file for each object. Only the owner can read the files.
// Every call to the file system goes through unlessStalled.
type directory string

const (
	// partialPrefix begins the name of a file that is still being written. A listing leaves those out.
	partialPrefix = ".partial-"
	// partialLife is the age at which a listing removes such a file, because its writer must have died.
	partialLife = 24 * time.Hour
)

func (d directory) String() string { return string(d) }

func (d directory) path(name string) string {
	return filepath.Join(string(d), filepath.FromSlash(name))
}

func (d directory) Put(ctx context.Context, name string, data []byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	data = slices.Clone(data)
	_, err := unlessStalled(int64(len(data)), func() (any, error) { return nil, d.write(name, data) })
	return err
}

func (d directory) write(name string, data []byte) error {
	parent := filepath.Dir(d.path(name))
	file, err := os.CreateTemp(parent, partialPrefix)
	for try := 0; errors.Is(err, fs.ErrNotExist) && try < 3; try++ { // Delete may remove an empty parent at any time
		if err = makeDurably(parent); err == nil {
			file, err = os.CreateTemp(parent, partialPrefix)
		}
	}
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), d.path(name))
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return datadir.SyncDir(parent)
}

// makeDurably creates a directory and its parents, so that a power cut does not undo any of them.
func makeDurably(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) || dir == filepath.Dir(dir) {
		return err
	}
	if err := makeDurably(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return datadir.SyncDir(filepath.Dir(dir))
}

func (d directory) Get(ctx context.Context, name string) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	var size int64
	if info, err := d.stat(name); errors.Is(err, ErrUnavailable) {
		return nil, err
	} else if err == nil {
		size = info.Size()
	}
	if size > MaxObjectBytes {
		return nil, errTooLarge
	}
	return unlessStalled(size, func() ([]byte, error) { return os.ReadFile(d.path(name)) })
}

func (d directory) stat(name string) (fs.FileInfo, error) {
	return unlessStalled(0, func() (fs.FileInfo, error) { return os.Stat(d.path(name)) })
}

func (d directory) List(ctx context.Context, dir, after string, visit func(Object) bool) error {
	if err := d.walk(ctx, dir, after, visit); !errors.Is(err, fs.SkipAll) {
		return err
	}
	return nil
}

// walk differs from filepath.WalkDir in that it sorts as S3 does, with a slash after the name of each directory.
func (d directory) walk(ctx context.Context, dir, after string, visit func(Object) bool) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	entries, err := unlessStalled(0, func() ([]fs.DirEntry, error) { return os.ReadDir(d.path(dir)) })
	if err != nil {
		return unlessGone(err)
	}
	nameOf := func(e fs.DirEntry) string {
		if e.IsDir() {
			return e.Name() + "/"
		}
		return e.Name()
	}
	slices.SortFunc(entries, func(a, b fs.DirEntry) int { return strings.Compare(nameOf(a), nameOf(b)) })
	for _, e := range entries {
		switch name := dir + nameOf(e); {
		case e.IsDir() && (name > after || strings.HasPrefix(after, name)):
			err = d.walk(ctx, name, after, visit)
		case !e.IsDir() && name > after:
			err = d.visitFile(name, e, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d directory) visitFile(name string, e fs.DirEntry, visit func(Object) bool) error {
	info, err := unlessStalled(0, e.Info)
	switch {
	case err != nil:
		return unlessGone(err)
	case strings.HasPrefix(e.Name(), partialPrefix):
		if time.Since(info.ModTime()) > partialLife {
			_, _ = unlessStalled(0, func() (any, error) { return nil, os.Remove(d.path(name)) }) // a reader may lack the right to
		}
	case !visit(Object{Name: name, Bytes: info.Size(), Modified: info.ModTime()}):
		return fs.SkipAll
	}
	return nil
}

func (d directory) Delete(ctx context.Context, name string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	_, err := unlessStalled(0, func() (any, error) { return nil, d.remove(name) })
	return err
}

func (d directory) remove(name string) error {
	if err := os.Remove(d.path(name)); err != nil {
		return unlessGone(err)
	}
	parent := path.Dir(name)
	for parent != "." && syscall.Rmdir(d.path(parent)) == nil { // os.Remove would also unlink a symbolic link to a full directory
		parent = path.Dir(parent)
	}
	return unlessGone(datadir.SyncDir(d.path(parent)))
}

func unlessGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
