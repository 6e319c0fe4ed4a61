package admin

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
)

func TestStatusTellsWhatCannotBeRestored(t *testing.T) {
	now := time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)
	recent, old := now.Add(-2*time.Second), now.Add(-time.Hour)
	current := logapi.Backup{Repository: "s3://b", Archiving: true, Restorable: recent, Archived: recent}
	stale := logapi.Backup{Repository: "s3://b", Restorable: old, Archived: old}
	for want, logs := range map[string][2]logapi.Backup{
		"[]":                          {stale, current},
		"is 1h0m0s behind":            {stale, stale},
		"ash cannot archive":          {{Repository: "s3://b", Error: "denied"}, current},
		"a second repository":         {{Repository: "s3://b", Snapshot: old, Restorable: recent, Archived: recent}, {Repository: "s3://b", Archived: recent, Gap: true}},
		"may fail. At chi: both keys": {current, {Repository: "s3://b", Doubt: "both keys"}},
		"names another":               {current, {}},
		"it has no snapshot":          {{Repository: "s3://b"}, {Repository: "s3://b", Archived: recent, Gap: true}},
		"archived log has a gap":      {stale, {Repository: "s3://b", Restorable: old, Archived: recent, Gap: true}},
	} {
		a := answers{logs: map[string]*logapi.Status{"ash": {Backup: logs[0]}, "chi": {Backup: logs[1]}}}
		var list concerns
		list.addBackup(a.backup(cluster.Loopback([]string{"ash", "chi"}, []string{"nyc"}, 1, 1)), true, now)
		if len(list) > 1 || !strings.Contains(fmt.Sprint(list), want) {
			t.Errorf("the concerns are %v, want %q", list, want)
		}
	}
}
