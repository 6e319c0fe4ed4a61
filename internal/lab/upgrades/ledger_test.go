package upgrades

import (
	"strings"
	"syscall"
	"testing"

	"holdout/internal/format"
)

func TestTheLedgerBeginsAtTheRaiseAndOlderIDsStillReplay(t *testing.T) {
	t.Parallel()
	d := startRelease(t, releaseBefore(t, format.Third))
	// Each step is a command, and then parts of its reply.
	run := func(steps ...[]string) {
		t.Helper()
		for _, step := range steps {
			got := d.Do(step[0])
			for _, want := range step[1:] {
				if !strings.Contains(got, want) {
					t.Fatalf("%s gave %s; want %s", step[0], got, want)
				}
			}
		}
	}
	older := [][]string{{"TRANSFER paid alice bob 10", "90"}, {"HOLD open alice bob 50 EX 3600", "40"}, {"TRANSFER refused alice bob 41", "NOFUNDS"}}
	run([]string{"OPEN alice 100", "1"}, []string{"OPEN bob 0", "1"})
	run(older...)
	d.Stop(syscall.SIGTERM)

	restartOnThisRelease(d)
	run(older...)
	run(
		[]string{"POST p HOLD open KEEP LEGS alice bob 20", "-1 ", "balance:40"}, // the cluster's first posting
		[]string{"LOOKUP open", "state:held", "amount:50", "held:30", "captured:20", "deadline:"},
		[]string{"CAPTURE open 25", "25"},
		[]string{"POST back REFUND open LEGS bob alice 25", "balance:30"},
		[]string{"POST old REFUND paid LEGS bob alice 1", "NOORIGINAL"},
		[]string{"OPEN alice 7 STRICT", "0"},
		[]string{"OPEN alice 100 UNLIMITED STRICT", "EXISTS"},
		[]string{"BALANCE alice bob", "[[70 0] [30 0]]"},
	)
}
