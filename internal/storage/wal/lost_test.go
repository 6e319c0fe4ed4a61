package wal

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"holdout/internal/storage/datadir"
	"holdout/internal/voting/protocol"
)

func TestNoWriteToAnUnlinkedSegmentIsAcknowledged(t *testing.T) {
	dir := t.TempDir()
	guard := datadir.NewGuard(dir, func(string) bool { return true })
	folder, err := datadir.Open(guard, dir, "ours", "chi/log")
	if err != nil {
		t.Fatal(err)
	}
	defer folder.Close()
	l, err := Open(filepath.Join(dir, "wal"), Options{FS: guard})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	write := []protocol.Write{{State: protocol.State{Self: protocol.FirstID(1)}}}
	if err := errors.Join(l.Append(write), os.Remove(l.tail.file.path)); err != nil {
		t.Fatal(err)
	}
	if err := l.Append(write); !errors.Is(err, datadir.ErrLost) {
		t.Errorf("the next write gave %v", err)
	}
}
