package backup

import (
	"errors"
	"io"
	"strings"
	"testing"

	"filippo.io/age"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/lab/backuptest"
	"holdout/internal/lab/simtest"
	"holdout/internal/storage/backuprepo"
	"holdout/internal/storage/objstore"
)

func (f *pretence) report(archiver logapi.Backup, voters ...string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.archiver, f.voters = archiver, voters
}

func TestNoSecondRepositoryIsMadeWhereALogHasSeenOne(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		f := pretend(t, func(cluster.Process, string) error { return nil })
		f.client.Cluster.Backup = &cluster.Backup{URL: "/memory", Unencrypted: true}
		for _, found := range []bool{true, false} {
			empty := backuptest.NewBucket()
			f.report(logapi.Backup{Repository: empty.String(), Found: found})
			if _, err := OpenOwn(t.Context(), f.client, empty); errors.Is(err, backuprepo.ErrNoRepository) != found || (empty.Names("") == nil) != found {
				t.Errorf("with found = %v, it gives %v and writes %v", found, err, empty.Names(""))
			}
		}
	})
}

func TestNoSnapshotIsTakenWhileALogMayArchiveForAnotherKey(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		f, bucket := pretend(t, func(cluster.Process, string) error { return nil }), backuptest.NewBucket()
		withNewKey := func() *backuprepo.Repository {
			key, _ := age.GenerateX25519Identity()
			r, err := backuprepo.Create(t.Context(), bucket, f.client.Cluster, cluster.Backup{URL: "/memory", Recipients: []string{key.Recipient().String()}})
			if err != nil {
				t.Fatal(err)
			}
			return r
		}
		old, changed, o := withNewKey(), withNewKey(), SnapshotOptions{Options: Options{Log: io.Discard}}
		if _, _, err := Snapshot(t.Context(), f.client, old, o); err != nil {
			t.Fatal(err)
		}
		o.StoresUpload = true
		for _, c := range []struct{ keys, voter, want string }{
			{old.Keys(), "ash", "ash/log runs with others"}, {changed.Keys(), "chi", "chi/log does not say"},
		} {
			f.report(logapi.Backup{Repository: bucket.String(), Keys: c.keys}, c.voter)
			if _, _, err := Snapshot(t.Context(), f.client, changed, o); err == nil || !strings.Contains(err.Error(), c.want) {
				t.Errorf("%+v gives %v", c, err)
			}
		}
		for r, voter := range map[*backuprepo.Repository]string{old: "chi", changed: "ash"} { // a silent log is no obstacle unless it votes and the keys change
			f.report(logapi.Backup{Repository: bucket.String(), Keys: r.Keys()}, voter)
			if err := (&snapshotting{SnapshotOptions: o, client: f.client, repository: r}).checkArchiversKeys(t.Context()); err != nil {
				t.Error(err)
			}
		}
	})
}

func TestTheSameBucketOnAnotherServerIsANewLocation(t *testing.T) {
	bucket, err := objstore.Open("s3://backups/ledger?endpoint=http://127.0.0.1:9001") // which sends nothing
	if err != nil {
		t.Fatal(err)
	}
	for endpoint, want := range map[string]bool{"127.0.0.1:9000": false, "127.0.0.1:9001": true, "": true} {
		if got := hasSeenRepository(logapi.Backup{Repository: bucket.String(), Endpoint: endpoint, Found: true}, bucket); got != want {
			t.Errorf("a log that has seen a repository at %q gives %v", endpoint, got)
		}
	}
}
