package wal

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/format"
	"holdout/internal/storage/blockio"
	"holdout/internal/storage/datadir"
)

// segmentNumber counts segments from 1, without gaps.
type segmentNumber uint32

const (
	segmentSuffix = ".log"
	// A spare file holds nothing that counts. It is on its way to being a segment.
	spareSuffix = ".spare"
	// freshSpare is the spare that the writer makes itself when no other is ready.
	freshSpare = "fresh" + spareSuffix
)

// IsSpare reports whether a file in the log's directory holds nothing that counts.
func IsSpare(name string) bool { return strings.HasSuffix(name, spareSuffix) }

func (s segmentNumber) fileName() string { return fmt.Sprintf("%010d%s", s, segmentSuffix) }

func damaged(s segmentNumber, format string, args ...any) error {
	return fmt.Errorf("segment %s: %s: %w", s.fileName(), fmt.Sprintf(format, args...), ErrDamaged)
}

// undecodable is not damage, for which a log may be set aside: the bytes are those that were written.
func undecodable(s segmentNumber, offset int64) error {
	return fmt.Errorf("segment %s: the record at byte %d is whole, but of an %w; run the release that wrote it", s.fileName(), offset, format.ErrUnsupported)
}

// files is the log's directory. Its methods are durable when they return.
type files struct {
	fs           vfs.FS
	dir          string
	segmentBytes int64
	full         fullDisk
	stamp        uint32
	stampedFrom  segmentNumber // zero until a segment is known to be stamped
}

func (f *files) path(name string) string { return f.fs.PathJoin(f.dir, name) }

// prepare creates the directory, removes spares, and lists the segments in order.
func (f *files) prepare() ([]segmentNumber, error) {
	if err := f.fs.MkdirAll(f.dir, 0o700); err != nil {
		return nil, err
	}
	names, err := f.fs.List(f.dir)
	if err != nil {
		return nil, err
	}
	var numbers []segmentNumber
	for _, name := range names {
		if f.readStampedFrom(name) {
			continue
		}
		if IsSpare(name) {
			if err := f.fs.Remove(f.path(name)); err != nil {
				return nil, err
			}
		} else if n, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 32); err == nil && name == segmentNumber(n).fileName() {
			numbers = append(numbers, segmentNumber(n))
		}
	}
	slices.Sort(numbers)
	// A killed process may have left names that only the kernel knows yet.
	return numbers, errors.Join(datadir.SyncDirOn(f.fs, f.fs.PathDir(f.dir)), datadir.SyncDirOn(f.fs, f.dir))
}

// openToWrite creates the file if need be.
func (f *files) openToWrite(name string) (vfs.File, error) {
	return f.fs.OpenReadWrite(f.path(name), vfs.WriteCategoryUnspecified)
}

func (f *files) overwrite(name string, b []byte, offset int64) error {
	file, err := f.openToWrite(name)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(b, offset); err == nil {
		err = file.SyncData()
	}
	blockio.Uncache(file)
	return errors.Join(err, file.Close())
}

func (f *files) syncBeforeReading(s segmentNumber) error {
	file, err := f.openToWrite(s.fileName())
	if err != nil {
		return err
	}
	return errors.Join(blockio.SyncBeforeReading(file), file.Close())
}

func (f *files) rename(from, to string) error {
	if err := f.fs.Rename(f.path(from), f.path(to)); err != nil {
		return err
	}
	return datadir.SyncDirOn(f.fs, f.dir)
}

func (f *files) remove(name string) error {
	if err := f.fs.Remove(f.path(name)); err != nil {
		return err
	}
	return datadir.SyncDirOn(f.fs, f.dir)
}

func (f *files) size(s segmentNumber) (int64, error) {
	info, err := f.fs.Stat(f.path(s.fileName()))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// readAt puts zeros in place of the blocks that the disk has lost, and lists them: see blockio.ReadAt.
func (f *files) readAt(s segmentNumber, b []byte, offset int64) (unreadable []int64, err error) {
	file, err := f.fs.Open(f.path(s.fileName()))
	if err != nil {
		return nil, err
	}
	unreadable, err = blockio.ReadAt(file, b, offset)
	return unreadable, errors.Join(err, file.Close())
}
