package backupcmd

import (
	"strings"
	"testing"

	"holdout/internal/format"
	"holdout/internal/storage/backupfile"
)

func TestABackupsCountOfIDsIsCalledABoundUnlessItIsExact(t *testing.T) {
	for _, c := range []struct {
		format format.Version
		ids    int64
		says   string
	}{
		{format.Second, backupfile.DistinctIDs, "holds, 1048576 settled ids"},
		{format.Second, backupfile.DistinctIDs + 1, "holds, at most 1048577 settled ids"},
		{format.Second - 1, 120, "holds, at most 120 settled ids"},
	} {
		var b backupfile.Backup
		var out strings.Builder
		b.Format, b.Tally.SettledIDs = c.format, c.ids
		if describeBackup(&out, &b, "is sound"); !strings.Contains(out.String(), c.says) {
			t.Errorf("want %q in:\n%s", c.says, &out)
		}
	}
}
