package pace

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// syncCounter counts the pieces for which Pebble reports a full sync.
type syncCounter struct {
	vfs.File
	full int
}

func (c *syncCounter) SyncTo(offset int64) (full bool, err error) {
	if full, err = c.File.SyncTo(offset); full {
		c.full++
	}
	return full, err
}

// A test cannot mount XFS. A file in memory stands in for it, since Pebble treats all but ext2, ext3 and ext4 alike.
func TestAPieceCostsNoFullSyncOutsideExt4(t *testing.T) {
	fd, err := unix.MemfdCreate("pieces", unix.MFD_CLOEXEC)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(fd)
	file, err := vfs.Default.OpenReadWrite(fmt.Sprint("/proc/self/fd/", fd), vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	syncs := &syncCounter{File: file}
	if _, err := (&steadyFile{File: syncs, precedence: new(precedence)}).Write(make([]byte, 4*pieceBytes)); err != nil {
		t.Fatal(err)
	}
	if syncs.full > 0 {
		t.Errorf("4 pieces took %d full syncs", syncs.full)
	}
}
