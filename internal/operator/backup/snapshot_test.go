package backup

import (
	"errors"
	"io"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/lab/backuptest"
	"holdout/internal/storage/backuprepo"
)

func TestASnapshotGoesOnAtAnotherSiteAfterAStoreHasRestarted(t *testing.T) {
	t.Parallel()
	exports := 0
	f := pretend(t, func(p cluster.Process, doing string) error {
		if p == "dal/store-1" && doing == "export" {
			if exports++; exports > 10 {
				return errors.New("it has restarted")
			}
		}
		return nil
	})
	r, err := backuprepo.Create(t.Context(), backuptest.NewBucket(), f.client.Cluster, cluster.Backup{URL: "/memory", Unencrypted: true})
	if err == nil {
		_, _, err = Snapshot(t.Context(), f.client, r, SnapshotOptions{Options: Options{Log: io.Discard}})
	}
	if err == nil {
		_, err = r.Verify(t.Context(), true)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if err != nil || !f.read["dal"] || !f.read["chi"] || f.read["ash"] {
		t.Errorf("it read %v, and gave %v", f.read, err)
	}
}
