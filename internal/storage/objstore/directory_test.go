package objstore

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestDeletingAnObjectKeepsALinkedFolder(t *testing.T) {
	ctx, d := t.Context(), directory(t.TempDir())
	err := errors.Join(os.Symlink(t.TempDir(), filepath.Join(string(d), "snapshots")),
		d.Put(ctx, "snapshots/1/a.json", nil), d.Put(ctx, "snapshots/2/b.json", nil), d.Delete(ctx, "snapshots/1/a.json"))
	if left, failure := All(ctx, d, "snapshots/"); err != nil || failure != nil || len(left) != 1 {
		t.Errorf("the folder has %v: %v, %v", left, err, failure)
	}
}
