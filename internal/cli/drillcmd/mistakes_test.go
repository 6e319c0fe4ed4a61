package drillcmd

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"holdout/internal/lab/ports"
)

func expectRefusal(t *testing.T, why string, args ...string) {
	t.Helper()
	var printed strings.Builder
	root := Root()
	root.SetArgs(args)
	root.SetOut(&printed)
	root.SetErr(&printed)
	if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), why) {
		t.Errorf("holdout-lab %s: want an error with %q, got %v:\n%s", strings.Join(args, " "), why, err, &printed)
	}
}

func TestAMistypedOrMissingSubcommandFails(t *testing.T) {
	expectRefusal(t, `there is no trial command "recrod"`, "trial", "recrod", "--share=1/2")
	expectRefusal(t, "needs one of these commands", "trial")
}

func TestADrillWithoutTheServersSaysHowToGetThem(t *testing.T) {
	expectRefusal(t, "--binary", "drill", "flap")
	expectRefusal(t, "--binary", "drill", "flap", "--binary", filepath.Join(t.TempDir(), "missing"))
}

// That happens when a command is recalled from the shell's history: the trial's name is taken.
func TestATrialThatCannotBeginSparesAnEarlierRecording(t *testing.T) {
	file := filepath.Join(t.TempDir(), "1.json")
	if err := os.WriteFile(file, []byte("a day's work"), 0o644); err != nil {
		t.Fatal(err)
	}
	expectRefusal(t, "did not run", "trial", "record", "monday", file, "--gateway", fmt.Sprint("127.0.0.1:", ports.Reserve(t)), "--patience=1ms")
	if text, err := os.ReadFile(file); string(text) != "a day's work" {
		t.Errorf("the file holds %q (%v)", text, err)
	}
}
