package datadir

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/format"
)

func TestAnUnreadableIdentityIsMadeAgainFromItsSpare(t *testing.T) {
	var bad error
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename && filepath.Base(op.Path) == identityFile+draftSuffix {
			bad = nil
		} else if op.Kind == errorfs.OpFileRead && filepath.Base(op.Path) == identityFile {
			return bad
		}
		return nil
	}))
	f, err := Open(disk, "/store", "ours", "ash/store-0")
	if err != nil || f.Raise(format.Second) != nil || f.Close() != nil {
		t.Fatal(err)
	}
	bad = syscall.ENOMEM
	if _, err := Open(disk, "/store", "ours", "ash/store-0"); !errors.Is(err, syscall.ENOMEM) {
		t.Errorf("an error that is no evidence of damage gave %v", err)
	}
	bad = syscall.EIO
	if _, err := Open(disk, "/store", "ours", "ash/store-1"); !errors.Is(err, ErrForeign) {
		t.Errorf("another process got %v", err)
	}
	if f, err = Open(disk, "/store", "ours", "ash/store-0"); err != nil || f.Format() != format.Second || bad != nil {
		t.Fatalf("its own process got %v, and the file still gives %v", err, bad)
	}
}
