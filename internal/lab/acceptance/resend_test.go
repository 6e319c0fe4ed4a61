package acceptance

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"holdout/internal/lab/demotest"
	"holdout/internal/operator/admin"
)

func TestTheRunbookForResendingRestoresTheBooks(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../../docs/runbooks.md")
	_, runbook, _ := strings.Cut(string(page), "\n## HoldoutExpiryPaused\n")
	runbook, _, _ = strings.Cut(runbook, "\n## ")
	followed := []string{"List the lost writes.", "Send each once, in the original order.", "At an UNAVAILABLE, stop.", "Resume expiry."}
	if steps := findAll(`(?m)^\d+\. \*\*(.+?)\*\*`, runbook); !slices.Equal(slices.Sorted(slices.Values(steps)), slices.Sorted(slices.Values(followed))) {
		t.Fatalf("the runbook has the steps %q (%v), but this test follows %q", steps, err, followed)
	}

	const order = "TRANSFER buy alice shop 80; INCRBY spent 80"
	lost := []string{
		"HOLD deposit alice shop 100 EX 1",
		order,
		"POST back REFUND buy LEGS shop alice 30",
		"TRANSFER tip alice shop 5; INCRBY spent 5",
		"ALTER freeze alice STATE FROZEN",
	}
	old, backup := demotest.Start(t, "--no-delay", "--stores=1"), filepath.Join(t.TempDir(), "backup")
	expect(t, old.Client("nyc"), "OPEN alice 100", 1)
	expect(t, old.Client("nyc"), "OPEN shop 0", 1)
	mustRun(t, "backup", backup, "--dir", old.Dir)
	for _, write := range lost {
		if write == order {
			demotest.Await(t, "the hold to expire", func() error {
				if got := old.Do("BALANCE alice"); got != "[[100 0]]" {
					return errors.New(got)
				}
				return nil
			})
		}
		sendUntilAvailable(t, old, write)
	}
	old.Stop(syscall.SIGTERM)

	d := demotest.Start(t, "--no-delay", "--stores=1", "--restore", backup)
	d.AwaitStatus("the warning", func(s admin.Status) bool { return s.Entries["nyc"].Writable && warnsOf(s, "HoldoutExpiryPaused") })
	for _, write := range lost {
		if write == order {
			if err := sendTransaction(t, d, write); !redis.HasErrorPrefix(err, "UNAVAILABLE") {
				t.Fatalf("the order got %v while its money was held", err)
			}
			sendUntilAvailable(t, d, "RELEASE deposit")
		}
		sendUntilAvailable(t, d, write)
	}
	operate(t, d, "resume-expiry", "Holds expire")
	expect(t, d.Client("nyc"), "BALANCE alice shop", "[[45 0] [55 0]]")
	expect(t, d.Client("nyc"), "GET spent", "85")
}

// sendTransaction sends the commands that semicolons divide as one MULTI.
func sendTransaction(t *testing.T, d *demotest.Demo, commands string) error {
	transaction := d.Client("nyc").TxPipeline()
	for command := range strings.SplitSeq(commands, ";") {
		var args []any
		for word := range strings.FieldsSeq(command) {
			args = append(args, word)
		}
		transaction.Do(t.Context(), args...)
	}
	_, err := transaction.Exec(t.Context())
	return err
}

func sendUntilAvailable(t *testing.T, d *demotest.Demo, commands string) {
	t.Helper()
	demotest.Await(t, commands, func() error {
		err := sendTransaction(t, d, commands)
		if err != nil && !redis.HasErrorPrefix(err, "UNAVAILABLE") {
			t.Fatalf("%s: %v", commands, err)
		}
		return err
	})
}
