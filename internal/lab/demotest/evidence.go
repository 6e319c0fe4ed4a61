package demotest

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// EvidenceVariable names the environment variable for the folder that keeps what failed tests leave.
// By default that is the system's temporary folder.
const EvidenceVariable = "HOLDOUT_EVIDENCE"

// KeepLogsOfFailure saves the whole logs of a demo's folder if the test fails, since the test's own folders are removed.
func KeepLogsOfFailure(t testing.TB, dir string) {
	t.Cleanup(func() {
		logs := filepath.Join(dir, "logs")
		if _, err := os.Stat(logs); err != nil || !t.Failed() {
			return
		}
		kept, err := os.MkdirTemp(cmp.Or(os.Getenv(EvidenceVariable), os.TempDir()), strings.ReplaceAll(t.Name(), "/", "-")+"-logs-")
		if err == nil {
			err = os.CopyFS(kept, os.DirFS(logs))
		}
		if err != nil {
			t.Logf("the logs could not be kept: %v", err)
			return
		}
		t.Logf("the whole logs, which end with the servers' stacks, are in %s", kept)
	})
}

// waitsForCores tells a starved cluster from a faulty one, by how long the threads of a demo and of its servers were ready but not run.
func waitsForCores(demo int) string {
	var lines strings.Builder
	for _, process := range append([]int{demo}, childrenOf(demo)...) {
		var ran, waited time.Duration
		for _, text := range readOfEachThread(process, "schedstat") {
			var threadRan, threadWaited time.Duration
			fmt.Sscan(text, &threadRan, &threadWaited)
			ran, waited = ran+threadRan, waited+threadWaited
		}
		command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", process))
		if words := strings.Split(string(command), "\x00"); len(words) > 2 {
			name := "the links"
			if words[1] == "serve" {
				name = words[2]
			}
			fmt.Fprintf(&lines, "%s ran for %.1f s, and waited %.1f s for a core\n", name, ran.Seconds(), waited.Seconds())
		}
	}
	return lines.String()
}
