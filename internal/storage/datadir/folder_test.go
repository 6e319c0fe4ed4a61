package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func mustOpen(t *testing.T, dir string) *Folder {
	t.Helper()
	f, err := Open(vfs.Default, dir, "ours", "chi/log")
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func TestOneHolderAtATime(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "chi", "log")
	first := mustOpen(t, dir)
	if _, err := Open(vfs.Default, dir, "ours", "chi/log"); !errors.Is(err, ErrInUse) {
		t.Errorf("second open: %v; want ErrInUse", err)
	}
	first.Close()
	mustOpen(t, dir).Close()
}

func TestAFolderKeepsItsOwner(t *testing.T) {
	dir := t.TempDir()
	mustOpen(t, dir).Close()
	if _, err := Open(vfs.Default, dir, "theirs", "chi/log"); !errors.Is(err, ErrForeign) {
		t.Errorf("another cluster: %v; want ErrForeign", err)
	}
	if _, err := Open(vfs.Default, dir, "ours", "ash/log"); !errors.Is(err, ErrForeign) {
		t.Errorf("another process: %v; want ErrForeign", err)
	}
	mustOpen(t, dir).Close() // the refusals left no lock and no mark
}

func TestWhatAFolderMayHold(t *testing.T) {
	for _, c := range []struct{ file, content, refusal string }{
		{"lost+found", "", ""},
		{identityFile + draftSuffix, `{"form`, ""},
		{"holiday.jpg", "", "holds holiday.jpg"},
		{identityFile, `{"form`, "damaged"},
		{identityFile, `{"format": 99, "cluster": "ours", "process": "chi/log"}`, "format 99"},
		{identityFile, `{"format": 5, "cluster": "ourr", "process": "chi/log"}`, `keep all else and write {"format":5,"cluster":"ours"`},
	} {
		dir := t.TempDir()
		if err := WriteFile(filepath.Join(dir, c.file), []byte(c.content)); err != nil {
			t.Fatal(err)
		}
		if c.refusal == "" {
			mustOpen(t, dir).Close()
		} else if _, err := Open(vfs.Default, dir, "ours", "chi/log"); err == nil || !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("with %s: %v; want a refusal with %q", c.file, err, c.refusal)
		}
	}
}

func TestWriteFileReplacesAllOfAFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	os.WriteFile(path+draftSuffix, []byte("a long draft left by a crash"), 0o644)
	for _, want := range []string{"the first", "2nd"} {
		if err := WriteFile(path, []byte(want)); err != nil {
			t.Fatal(err)
		}
		if got, _ := os.ReadFile(path); string(got) != want {
			t.Errorf("read %q, want %q", got, want)
		}
	}
}
