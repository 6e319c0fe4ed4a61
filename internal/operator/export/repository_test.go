package export

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/archivegen"
	"holdout/internal/lab/backuptest"
	"holdout/internal/posting"
	"holdout/internal/storage/backuprepo"
)

func TestAnExportFromARepositoryGoesOnOnlyInTheSameHistory(t *testing.T) {
	const postings = 5000
	r, err := archivegen.Make(t.Context(), backuptest.NewBucket(), cluster.Backup{URL: "/memory", Unencrypted: true}, postings, 1)
	if err != nil {
		t.Fatal(err)
	}
	archive, err := r.Postings(t.Context(), backuprepo.PostingsOptions{Read: true})
	if err != nil {
		t.Fatal(err)
	}
	for _, sameHistory := range []bool{true, false} {
		var progress strings.Builder
		o := Options{Repository: r, ClusterID: r.ClusterID, File: filepath.Join(t.TempDir(), "out.csv"), Format: CSV, Progress: &progress}
		state := archiveState{Next: 3, Last: archive.End}
		if !sameHistory {
			state.Last = posting.Cursor{Time: archive.End.Time - 1, Number: archive.End.Number}
		}
		work, _, err := open(o, archiveJob(time.Time{}, time.Time{}), &state)
		if err != nil {
			t.Fatal(err)
		}
		out := newParts[postingRow](work, CSV, &state.Parts)
		err = errors.Join(out.add(postingRow{Cursor: "earlier"}), out.add(postingRow{}), work.Checkpoint(), context.Canceled)
		work.Close(&err)

		summary, err := FromRepository(t.Context(), o, time.Time{}, time.Time{})
		text, _ := os.ReadFile(o.File)
		lines := strings.Split(string(text), "\n")
		if err != nil || summary.Rows != postings || len(lines) != postings+2 || strings.HasPrefix(lines[1], "earlier") != sameHistory {
			t.Fatalf("in the same history (%v), the export gives %+v, %v, and says %s", sameHistory, summary, err, progress.String())
		}
		for number := 3; number <= postings; number++ {
			if !strings.Contains(lines[number], fmt.Sprintf("-%d,%[1]d,", number)) {
				t.Fatalf("row %d is %s", number, lines[number])
			}
		}
	}
}
