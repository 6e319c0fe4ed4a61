package storedir

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrNoHardLinks is why RequireHardLinks refuses.
var ErrNoHardLinks = errors.New("the file system has no hard links, which a store needs for its checkpoints; " +
	"move the data directory to one that has them, such as ext4 or XFS")

// RequireHardLinks refuses a file system on which the store could make no checkpoint. The store would serve there,
// but nobody would learn that its site cannot be recovered until the last log was lost.
// Any other failure passes, because a store must start on a full disk, and a failing one shows elsewhere.
func (s Dir) RequireHardLinks() error {
	original, link := s.Files.PathJoin(s.Root, "link-probe"), s.Files.PathJoin(s.Root, "link-probe.link")
	file, err := s.Files.Create(original, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil
	}
	_ = file.Close()
	_ = s.Files.Remove(link) // a crash may have left it
	err = s.Files.Link(original, link)
	_, _ = s.Files.Remove(link), s.Files.Remove(original)
	if errors.Is(err, syscall.EPERM) || errors.Is(err, syscall.EXDEV) || errors.Is(err, errors.ErrUnsupported) {
		return fmt.Errorf("%w: %w", ErrNoHardLinks, err)
	}
	return nil
}
