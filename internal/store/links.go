package store

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var errNoHardLinks = errors.New("the file system has no hard links, which a store needs for its checkpoints; " +
	"move the folder to one that has them, such as ext4 or XFS")

// requireHardLinks refuses a file system on which the store could make no checkpoint. The store would serve there,
// but nobody would learn that its site cannot be recovered until the last log was lost.
// Any other failure passes, because a store must start on a full disk, and a failing one shows elsewhere.
func (s Dir) requireHardLinks() error {
	original, link := s.files.PathJoin(s.root, "link-probe"), s.files.PathJoin(s.root, "link-probe.link")
	file, err := s.files.Create(original, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil
	}
	_ = file.Close()
	_ = s.files.Remove(link) // a crash may have left it
	err = s.files.Link(original, link)
	_, _ = s.files.Remove(link), s.files.Remove(original)
	if errors.Is(err, syscall.EPERM) || errors.Is(err, syscall.EXDEV) || errors.Is(err, errors.ErrUnsupported) {
		return fmt.Errorf("%w: %w", errNoHardLinks, err)
	}
	return nil
}
