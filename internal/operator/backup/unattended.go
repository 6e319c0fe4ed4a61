package backup

import (
	"context"
	"io"

	"holdout/internal/net/adminrpc"
	"holdout/internal/storage/backuprepo"
	"holdout/internal/storage/objstore"
)

// DefaultBytesPerSecond is how fast a backup reads each store, unless the operator says otherwise.
const DefaultBytesPerSecond = 50 << 20

// SnapshotUnattended adds a snapshot to the cluster's own repository, for a log that has found a gap in the archive.
// It gives way to any other backup, so that an operator's command is not refused because of it.
func SnapshotUnattended(ctx context.Context, client *adminrpc.Client) error {
	c := client.Cluster
	bucket, err := objstore.Open(c.Backup.URL)
	if err != nil {
		return err
	}
	repository, err := backuprepo.Attach(ctx, bucket, c, *c.Backup)
	if err != nil {
		return err
	}
	_, _, err = Snapshot(ctx, client, repository, SnapshotOptions{StoresUpload: true, Options: Options{BytesPerSecond: DefaultBytesPerSecond, Log: io.Discard, yields: true}})
	return err
}
