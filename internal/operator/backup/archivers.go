package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
	"holdout/internal/storage/backuprepo"
	"holdout/internal/storage/objstore"
)

// This file checks that a snapshot goes where the logs archive, and for the same keys.

var errLogsRecipients = errors.New("no snapshot is taken until every log has the backup recipients of this cluster file")

// askArchivers returns what each log that answers knows of the repository.
func askArchivers(ctx context.Context, client *adminrpc.Client) map[cluster.Process]logapi.Backup {
	return adminrpc.FromAll(client.Cluster.Logs(), func(log cluster.Process) (logapi.Backup, error) {
		var status logapi.Status
		err := admin.AskPatiently(ctx, client, log, &status)
		return status.Backup, err
	})
}

// OpenOwn opens the repository that the cluster file names. If there is none it makes one, unless the cluster may have one there already.
func OpenOwn(ctx context.Context, client *adminrpc.Client, bucket objstore.Bucket) (*backuprepo.Repository, error) {
	c := client.Cluster
	r, err := backuprepo.Attach(ctx, bucket, c, *c.Backup)
	if !errors.Is(err, backuprepo.ErrNoRepository) {
		return r, err
	}
	archivers := askArchivers(ctx, client)
	if len(archivers) == 0 {
		return nil, fmt.Errorf("%w, and no log answers whether there was one. If it is on a share, mount that; or give another location", err)
	}
	for _, log := range c.Logs() {
		if hasSeenRepository(archivers[log], bucket) {
			return nil, fmt.Errorf("%w, but %s has seen one there. If it is on a share, mount that. If it is lost for good, name a new location in the cluster file", err, log)
		}
	}
	return backuprepo.Create(ctx, bucket, c, *c.Backup)
}

// hasSeenRepository reports whether a log has seen a repository in a bucket. A log that names no endpoint may mean any.
func hasSeenRepository(b logapi.Backup, bucket objstore.Bucket) bool {
	return b.Repository == bucket.String() && (b.Endpoint == "" || b.Endpoint == objstore.Endpoint(bucket)) && (b.Found || !b.Archived.IsZero())
}

// checkArchiversKeys fails if a log may archive what follows the snapshot for other keys. The snapshot's key alone would then not restore those moments.
// While the keys change, each voter must say which it has. A site that neither votes nor answers is left to status, which shows it when it returns.
func (s *snapshotting) checkArchiversKeys(ctx context.Context) error {
	if !s.StoresUpload { // no log is applied to this snapshot
		return nil
	}
	leader, err := confirmedLeader(ctx, s.client)
	if err != nil {
		return noLeader(err)
	}
	archivers := askArchivers(ctx, s.client)
	var silent []cluster.Process
	for _, log := range s.client.Cluster.Logs() {
		switch b, answered := archivers[log]; {
		case !answered && slices.Contains(leader.voters, log.Place()):
			silent = append(silent, log)
		case b.Repository == s.repository.String() && b.Keys != s.repository.Keys():
			return fmt.Errorf("%w, and %s runs with others; give both the same file, and restart the log", errLogsRecipients, log)
		}
	}
	if len(silent) == 0 {
		return nil
	}
	changing, err := s.repository.ChangesKeys(ctx)
	if changing {
		return fmt.Errorf("%w. They have changed, and %s does not say which it has", errLogsRecipients, silent[0])
	}
	return err
}
