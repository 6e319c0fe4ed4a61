package simtest

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
)

// needsOwnProcess reports whether virtual time could crash the race detector here. Go runs all the
// timers of a virtual clock in one context of the detector, even from several threads at once
// (https://go.dev/issue/78156). With a single thread that cannot happen, and the detector finds the
// same races, since it goes by synchronization and not by what overlaps.
func needsOwnProcess() bool {
	build, _ := debug.ReadBuildInfo()
	return runtime.GOMAXPROCS(0) > 1 && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// runInOwnProcess runs just this test again, on a single thread.
func runInOwnProcess(t *testing.T) {
	only := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run="+only, "-test.timeout=10m", fmt.Sprint("-test.short=", testing.Short()))
	child.Env = append(os.Environ(), "GOMAXPROCS=1", "GORACE=atexit_sleep_ms=0 "+os.Getenv("GORACE"))
	starting.RLock()
	printed := &childOutput{started: sync.OnceFunc(starting.RUnlock)}
	child.Stdout, child.Stderr = printed, printed
	err := child.Run()
	printed.started()
	output := printed.text
	ended := func(how string) bool {
		return err == nil && bytes.Contains(output, []byte("--- "+how+": "+t.Name()+" "))
	}
	if ended("SKIP") {
		t.Skipf("%s", output)
	} else if !ended("PASS") {
		t.Fatalf("in a process of its own: %v\n%s", err, output)
	}
}

// starting is held for reading from before each child is forked until it prints something.
var starting sync.RWMutex

// AwaitChildStarts must come between closing a port or a locked folder and opening it again, in a test on the real clock. Env.Config calls it.
// A child that is being started has a copy of each of this process's descriptors, and until it runs, that copy keeps the port or the lock.
func AwaitChildStarts() {
	starting.Lock()
	defer starting.Unlock()
}

type childOutput struct {
	started func()
	text    []byte
}

func (o *childOutput) Write(b []byte) (int, error) {
	o.started()
	o.text = append(o.text, b...)
	return len(b), nil
}
