package backupcmd

import (
	"io"
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/archivegen"
	"holdout/internal/storage/objstore"
)

func TestPruneKeepsPostingsForLessTimeOnlyIfThatIsConfirmed(t *testing.T) {
	const day = 24 * time.Hour
	dir := t.TempDir()
	bucket, err := objstore.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	r, err := archivegen.Make(t.Context(), bucket, cluster.Backup{URL: dir, Unencrypted: true}, 10, 1)
	if err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		flags, typed, refusal string
		kept                  time.Duration
	}{
		{"2000d", "", "", 2000 * day},
		{"1m --yes", "", "shorter than --keep", 2000 * day},
		{"40d", "", "not confirmed", 2000 * day},
		{"0", "no\n", "not confirmed", 2000 * day},
		{"40d --dry-run", "", "", 2000 * day},
		{"50d", "yes\n", "", 50 * day},
		{"50d", "", "", 50 * day},
		{"0 --yes", "", "", 0},
	} {
		cmd := pruneCommand()
		cmd.SetArgs(append([]string{dir, "--keep", "35d", "--keep-postings"}, strings.Fields(step.flags)...))
		cmd.SetIn(strings.NewReader(step.typed))
		cmd.SetOut(io.Discard)
		cmd.SetErr(io.Discard)
		err := cmd.ExecuteContext(t.Context())
		kept, _, _ := r.PostingsKeptFor(t.Context())
		if kept != step.kept || (err != nil) != (step.refusal != "") || err != nil && !strings.Contains(err.Error(), step.refusal) {
			t.Errorf("%+v leaves %v, with the error %v", step, kept, err)
		}
	}
}
