package procfs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAHardLinkCountsOnce(t *testing.T) {
	const size = 1 << 20
	dir := t.TempDir()
	table := filepath.Join(dir, "table")
	if err := errors.Join(os.WriteFile(table, make([]byte, size), 0o600), os.Link(table, filepath.Join(dir, "checkpoint"))); err != nil {
		t.Fatal(err)
	}
	if got := FolderBytes(dir); got < size || got >= 2*size {
		t.Errorf("got %d bytes", got)
	}
}
