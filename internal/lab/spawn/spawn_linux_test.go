package spawn

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"
)

// The main thread never ends, so keep the tests off it.
func init() { runtime.LockOSThread() }

func TestAChildOutlivesTheThreadThatAskedForIt(t *testing.T) {
	cmd := exec.Command("cat")
	input, err := cmd.StdinPipe()
	if err != nil {
		t.Fatal(err)
	}
	thread, started := 0, make(chan error)
	go func() {
		runtime.LockOSThread() // so the thread ends with this goroutine
		thread = syscall.Gettid()
		started <- Start(cmd)
	}()
	if err := <-started; err != nil {
		t.Fatal(err)
	}
	for ; !errors.Is(err, fs.ErrNotExist); time.Sleep(time.Millisecond) {
		_, err = os.Stat(fmt.Sprint("/proc/self/task/", thread))
	}
	input.Close()
	if err := cmd.Wait(); err != nil {
		t.Fatalf("the child did not live to the end of its input: %v", err)
	}
}

func TestAChildDiesWithThisProcess(t *testing.T) {
	const asParent = "SPAWN_TEST_PARENT"
	if os.Getenv(asParent) != "" {
		child := exec.Command("bash", "-c", "while ((SECONDS < 20)); do :; done; echo survived")
		child.Stdout = os.Stdout
		if err := Start(child); err != nil {
			fmt.Println(err)
		}
		syscall.Kill(os.Getpid(), syscall.SIGKILL)
	}
	parent := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	parent.Env = append(os.Environ(), asParent+"=1")
	// Output reads until both the parent and the child have ended.
	if output, _ := parent.Output(); len(output) > 0 {
		t.Fatalf("the child printed %q", output)
	}
}
