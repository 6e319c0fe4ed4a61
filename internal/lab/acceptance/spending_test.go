package acceptance

import (
	"path/filepath"
	"testing"

	"holdout/internal/lab/demotest"
)

// An import takes a released hold off its payer's sums if its row has a day.
func TestAnExportGivesNoDayToAHoldFromBeforeItsPayersSums(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay", "--stores=1")
	must(t, transact(t.Context(), d.Client("nyc"), []string{
		"OPEN ann 1000 MONTHLY 100", "OPEN bob 1000 MONTHLY 100", "HOLD dropped ann bob 100", "HOLD kept bob ann 100",
		"ALTER off ann MONTHLY NONE", "ALTER on ann MONTHLY 100", "HOLD later ann bob 100",
	}))
	rows, _ := exportedLedger(t, d, filepath.Join(t.TempDir(), "ledger.jsonl"))
	for id, counted := range map[string]bool{"dropped": false, "kept": true, "later": true} {
		if row := rows["hold"+id]; row == nil || (row["day"] != "") != counted {
			t.Errorf("the hold %s is exported as %v", id, row)
		}
	}
}
