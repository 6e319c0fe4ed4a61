package acceptance

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"holdout/internal/lab/demotest"
)

func TestMain(m *testing.M) { demotest.Main(m) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// expect sends a command, and compares the reply as fmt prints it.
func expect(t *testing.T, client *redis.Client, command string, want any) {
	t.Helper()
	var args []any
	for word := range strings.FieldsSeq(command) {
		args = append(args, word)
	}
	got, err := client.Do(t.Context(), args...).Result()
	if err != nil || fmt.Sprint(got) != fmt.Sprint(want) {
		t.Fatalf("%s gave %v, %v; want %v", command, got, err, want)
	}
}

// expectRefusal runs the binary, which must fail with a message that has the given words.
func expectRefusal(t *testing.T, words string, args ...string) {
	t.Helper()
	if output, err := demotest.Run(t, args...); err == nil || !strings.Contains(output, words) {
		t.Errorf("holdout %s gave %v: %s; want a refusal with %q", strings.Join(args, " "), err, output, words)
	}
}

type processState string

const (
	running processState = "running"
	paused  processState = "paused"
	gone    processState = "gone"
)

// stateOf asks the kernel, and not the demo.
func stateOf(pid int) processState {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	_, fields, _ := strings.Cut(string(stat), ") ")
	switch {
	case err != nil || strings.HasPrefix(fields, "Z") || strings.HasPrefix(fields, "X"):
		return gone
	case strings.HasPrefix(fields, "T"):
		return paused
	}
	return running
}
