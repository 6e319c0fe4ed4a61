package workdir

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestADirectoryWithOtherContentsIsRefusedAndKept(t *testing.T) {
	var state int
	o := Options{Path: t.TempDir(), Progress: io.Discard}
	precious := filepath.Join(o.Path, "precious")
	if err := os.WriteFile(precious, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, _, err := Open(o, "first", &state); err == nil || !strings.Contains(err.Error(), "not an empty directory") {
		t.Fatalf("a directory with a user's file gave %v", err)
	}
	if err := os.Remove(precious); err != nil {
		t.Fatal(err)
	}

	d, _, err := Open(o, "first", &state)
	if err != nil {
		t.Fatal(err)
	}
	state = 7
	outcome := errors.Join(d.Checkpoint(), errors.New("interrupted"))
	d.Close(&outcome)
	if _, _, err := Open(o, "second", &state); err == nil || !strings.Contains(err.Error(), "another command (first)") {
		t.Errorf("another job got %v", err)
	}

	state = 0
	d, resumed, err := Open(o, "first", &state)
	if err != nil || !resumed || state != 7 {
		t.Fatalf("the same job got state %d, resumed %v, and %v", state, resumed, err)
	}
	if d.Close(&err); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(o.Path); !os.IsNotExist(err) {
		t.Errorf("the directory of a finished job is still there: %v", err)
	}
}

func TestTheWorkOfAnEarlierReleaseIsNotResumed(t *testing.T) {
	o := Options{Path: t.TempDir(), Progress: io.Discard}
	if err := os.WriteFile(filepath.Join(o.Path, jobFile), []byte("export"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, _, err := Open(o, "export", new(int)); err == nil || !strings.Contains(err.Error(), "another release") {
		t.Errorf("the directory gave %v", err)
	}
}
