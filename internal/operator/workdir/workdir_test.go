package workdir

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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

func TestAFullDiskEndsTheCommandWithItsCauseAndKeepsTheLastCheckpoint(t *testing.T) {
	const variable = "HOLDOUT_TEST_FULL_WORKDIR"
	state := 0
	if path := os.Getenv(variable); path != "" {
		var full atomic.Bool
		files = errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full.Load() && op.Kind == errorfs.OpFileWrite {
				return syscall.ENOSPC
			}
			return nil
		}))
		d, _, err := Open(Options{Path: path, Progress: io.Discard}, "job", &state)
		for state = 1; err == nil; state++ {
			for i := range 40 * (state - 1) { // more than a memtable's half, for which Pebble begins a new log
				d.Put(fmt.Sprint(i), make([]byte, 1<<20))
			}
			err = d.Checkpoint()
			full.Store(true)
		}
		t.Fatal(err)
	}
	o := Options{Path: t.TempDir(), Progress: io.Discard}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), variable+"="+o.Path)
	printed, _ := child.CombinedOutput()
	if child.ProcessState.ExitCode() != 1 || !strings.Contains(string(printed), "no space left on the disk of "+o.Path) || strings.Contains(string(printed), "goroutine") {
		t.Errorf("the command ended with %v, and printed:\n%.500s", child.ProcessState, printed)
	}
	d, resumed, err := Open(o, "job", &state)
	if err != nil || !resumed || state != 1 {
		t.Fatalf("the next run got state %d, resumed %v, and %v", state, resumed, err)
	}
	d.Close(&err)
}
