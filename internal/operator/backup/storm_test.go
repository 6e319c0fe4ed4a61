package backup

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"filippo.io/age"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/lab/backuptest"
	"holdout/internal/lab/simtest"
	"holdout/internal/storage/backuprepo"
	"holdout/internal/storage/objstore"
)

var storms = flag.Uint64("storms", 12, "how many seeds TestASnapshotIsTakenOnlyWhereTheArchiveCanFollowIt tries")

// A storm is a cluster whose file, log and storage change between scheduled backups.
type storm struct {
	*pretence
	t       *testing.T
	dice    *rand.Rand
	server  *backuptest.S3
	objects backuptest.Bucket
}

func TestASnapshotIsTakenOnlyWhereTheArchiveCanFollowIt(t *testing.T) {
	for seed := range *storms {
		t.Run(fmt.Sprint("seed ", seed), simtest.Subtest(func(t *testing.T) {
			s := &storm{pretend(t, func(cluster.Process, string) error { return nil }), t, rand.New(rand.NewPCG(seed, 0)), &backuptest.S3{Port: 1}, backuptest.NewBucket()}
			s.editRecipients()
			s.expectSnapshot()
			events := []func(){s.changeKeys, s.loseTheStorage, s.moveToAnotherServer, s.beginAFullBackupMeanwhile, s.revokeCredentials}
			for range 2 {
				s.restartTheLog("ash")
				events[s.dice.IntN(len(events))]()
				s.expectSnapshot()
			}
		}))
	}
}

func (s *storm) editRecipients() {
	key, err := age.GenerateX25519Identity()
	if err != nil {
		s.t.Fatal(err)
	}
	s.client.Cluster.Backup = &cluster.Backup{URL: "/memory", Recipients: []string{key.Recipient().String()}}
}

// restartTheLog has the leader see the repository, with the keys of the cluster file. No other log answers.
func (s *storm) restartTheLog(voters ...string) {
	bucket := s.server.Client(s.t, s.objects)
	s.report(logapi.Backup{Repository: bucket.String(), Endpoint: objstore.Endpoint(bucket), Found: true, Keys: backuprepo.KeysOf(*s.client.Cluster.Backup)}, voters...)
}

func (s *storm) backUp(objects backuptest.Bucket) error {
	r, err := OpenOwn(s.t.Context(), s.client, s.server.Client(s.t, objects))
	if err != nil {
		return err
	}
	s.mu.Lock()
	s.uploadsTo, s.progress = r, s.progress+pinAttempts*pinLead+1
	s.mu.Unlock()
	_, _, err = Snapshot(s.t.Context(), s.client, r, SnapshotOptions{Options: Options{Log: io.Discard}, Full: s.dice.IntN(3) == 0, StoresUpload: true})
	return err
}

func (s *storm) expectSnapshot() {
	before := len(s.objects.Names("snapshots/"))
	if err := s.backUp(s.objects); err != nil || len(s.objects.Names("snapshots/")) != before+1 {
		s.t.Fatalf("the backup gives %v, and leaves %v", err, s.objects.Names("snapshots/"))
	}
}

func (s *storm) expectRefusal(objects backuptest.Bucket, although string) {
	before := len(objects.Names(""))
	if err := s.backUp(objects); err == nil || len(objects.Names("")) != before {
		s.t.Fatalf("the backup gives %v and adds %d objects, although %s", err, len(objects.Names(""))-before, although)
	}
}

func (s *storm) changeKeys() {
	s.editRecipients()
	s.expectRefusal(s.objects, "the log archives for the old key")
	s.restartTheLog("ash", "chi")
	s.expectRefusal(s.objects, "a voter may archive for the old key")
	s.restartTheLog("ash")
}

func (s *storm) loseTheStorage() {
	s.expectRefusal(backuptest.NewBucket(), "the log has seen a repository there")
}

func (s *storm) moveToAnotherServer() {
	s.server, s.objects = &backuptest.S3{Port: s.server.Port + 1}, backuptest.NewBucket()
}

func (s *storm) beginAFullBackupMeanwhile() {
	s.mu.Lock()
	defer s.mu.Unlock()
	begun := false
	s.trouble = func(cluster.Process, string) (err error) {
		if !begun {
			_, err = s.uploadsTo.Begin(s.t.Context(), backuprepo.DraftOptions{Full: true})
		}
		begun = true
		return err
	}
}

// revokeCredentials leaves one site that can use the repository.
func (s *storm) revokeCredentials() {
	refuse := func(sites []string) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.refused = sites
	}
	sites, spared, began := []string{"ash", "chi", "dal"}, s.dice.IntN(3), time.Now()
	refuse(sites)
	if err := s.backUp(s.objects); !errors.Is(err, errMisconfigured) || time.Since(began) > retryFor/2 {
		s.t.Fatalf("with no site left, the backup gives %v after %v", err, time.Since(began))
	}
	refuse(slices.Concat(sites[:spared], sites[spared+1:]))
}
