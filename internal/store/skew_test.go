package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/format"
	"holdout/internal/lab/simtest"
	"holdout/internal/storage/backupfile"
	"holdout/internal/wire"
)

// Without it, the first leader of a restored cluster would take the skew for an outage, and expire holds by that much.
func TestABackupKeepsTheSkew(t *testing.T) {
	simtest.Run(t, testABackupKeepsTheSkew)
}

func testABackupKeepsTheSkew(t *testing.T) {
	const self = cluster.Process("one/store-0")
	r, dir := newRig(t), t.TempDir()
	at := backupfile.Moment{Format: format.Second, Times: engine.Times{Time: 1 << 60, Skew: engine.Skew(time.Hour), Uptime: 7}}
	config := r.config(self, dir)
	if err := Build(t.Context(), config, at, func(backupfile.Visitor) error { return nil }); err != nil {
		t.Fatal(err)
	}
	s := r.startOn(self, dir, vfs.Default)
	r.eventually("the log hears of the skew", func() bool {
		report, _ := s.log.reports.Load(self)
		return report != nil && report.(wire.Report).Skew == at.Skew
	})
}
