// Package backup takes a backup of a running cluster. Take writes a plain folder, in the format of package
// backupfile, and Snapshot adds to a repository, in that of backuprepo. store.Restore fills a new cluster from either.
//
// Invariant: all partitions are read at one position, which the leader had released
// after the backup was asked for. So it holds every write acknowledged before then,
// and each write wholly or not at all. If no leader vouched for that, its manifest says so.
package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"holdout/internal/api/storeapi"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/engine/schema"
	"holdout/internal/net/adminrpc"
	"holdout/internal/storage/backupfile"
	"holdout/internal/storage/datadir"
	"holdout/internal/storage/objstore"
)

const (
	// A transfer that breaks is tried again for about as long as a store keeps its pin.
	retryFor   = 90 * time.Second
	retryPause = time.Second

	reportEvery = 5 * time.Second
)

// Options says how to take a backup.
type Options struct {
	Dir  string // must not exist yet, or be empty
	Site string // to read; by default a current one that does not lead. With Disputed it may be a store
	// BytesPerSecond caps what is read from each store. Zero is no cap.
	BytesPerSecond int64
	// Leaderless takes what the site has, though nobody vouches that it is current.
	Leaderless bool
	// Disputed takes the copy of Site even where the scrub has found that it may be wrong. It is off
	// by default, since such a backup is only evidence for settling the dispute: see journal/bug-disputed-partition-is-served.md.
	Disputed bool
	Log      io.Writer

	failures map[string]int   // by site, in earlier attempts at the same snapshot
	unfit    map[string]error // why each site that is passed over cannot take part in it
	readers  int              // of each store's pin
	yields   bool             // see storeapi.PinRequest
	pinID    uint64           // the same for all those attempts, so that each can replace the pins of the last
}

// taking is a backup under way.
type taking struct {
	Options
	source *source
	bytes  atomic.Int64
	files  atomic.Int64

	mu     sync.Mutex
	backup *backupfile.Backup
}

// Take returns once the backup is on the disk, synced. Every record has been
// checked on its way there. After a failure the folder has no manifest.
func Take(ctx context.Context, client *adminrpc.Client, o Options) (*backupfile.Backup, error) {
	if objstore.IsURL(o.Dir) { // the file system would take it for a local folder such as "s3:"
		return nil, errors.New("the location is a URL, but a plain backup must be a folder on this machine")
	}
	dir, err := datadir.Lock(o.Dir)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	if entries, err := os.ReadDir(o.Dir); err != nil || len(entries) > 0 {
		return nil, errors.Join(err, fmt.Errorf("%s is not empty; a backup needs a folder of its own", o.Dir))
	}
	from, err := pinSource(ctx, client, o)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(o.Log, "Reading position %d from the stores of %s.\n", from.at.Index, from.site)
	t := &taking{Options: o, source: from, backup: &backupfile.Backup{Dir: o.Dir}}
	t.backup.Cluster, t.backup.ClusterID, t.backup.At = client.Cluster.Name, client.Cluster.ID, from.at
	t.backup.HashSecret, t.backup.MayLackWrites = client.Cluster.HashSecret, !from.current
	if err := t.fetchAll(ctx); err != nil {
		return nil, fmt.Errorf("%w; %s is no backup, and can be deleted", err, o.Dir)
	}
	return t.backup, t.backup.Seal()
}

func (t *taking) fetchAll(ctx context.Context) error {
	fetching, ctx := errgroup.WithContext(ctx)
	for name, share := range t.source.shares {
		fetching.Go(func() error {
			defer t.source.unpin(ctx, name)
			pace := &throttle{bytesPerSecond: t.BytesPerSecond}
			for p := range share.All() {
				if err := t.persist(ctx, name, p, pace); err != nil {
					return fmt.Errorf("partition %d: %w", p, err)
				}
			}
			return nil
		})
	}
	var reporting sync.WaitGroup
	defer reporting.Wait()
	reporting.Go(func() { t.report(ctx) })
	return fetching.Wait()
}

func (t *taking) report(ctx context.Context) {
	for began := time.Now(); clock.Sleep(ctx, reportEvery); {
		t.logf("%s", progressLine(began, t.files.Load(), t.bytes.Load()))
	}
}

func progressLine(began time.Time, partitions, bytes int64) string {
	left := "unknown"
	if partitions > 0 { // partitions are much of a size
		left = (time.Since(began) / time.Duration(partitions) * time.Duration(cluster.Partitions-partitions)).Round(time.Second).String()
	}
	return fmt.Sprintf("%d of %d partitions, %d MiB; time left: %s", partitions, cluster.Partitions, bytes>>20, left)
}

func (t *taking) logf(format string, args ...any) {
	t.mu.Lock()
	defer t.mu.Unlock()
	fmt.Fprintf(t.Log, format+"\n", args...)
}

// persist tries again after a failure of the network, but not after a store's refusal or a failure of our disk.
func (t *taking) persist(ctx context.Context, name cluster.Process, p cluster.Partition, pace *throttle) error {
	var firstFailure time.Time
	for {
		err := t.fetch(ctx, name, p, pace)
		if _, ourDisk := errors.AsType[*os.PathError](err); err == nil || ourDisk || errors.Is(err, adminrpc.ErrRefused) || ctx.Err() != nil {
			return err
		}
		if firstFailure.IsZero() {
			firstFailure = time.Now()
			t.logf("Trying partition %d again: %v", p, err)
		}
		if time.Since(firstFailure) > retryFor || !clock.Sleep(ctx, retryPause) {
			return err
		}
	}
}

func (t *taking) fetch(ctx context.Context, name cluster.Process, p cluster.Partition, pace *throttle) error {
	body, err := storeapi.Export.Open(ctx, t.source.client, name, storeapi.Part{Backup: t.source.id, Partition: p})
	if err != nil {
		return err
	}
	defer body.Close()
	file, err := os.OpenFile(t.backup.Path(p), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	restated := t.source.restated(pace.reader(ctx, body), name, p)
	defer restated.Close()
	var tally schema.Tally
	found, err := backupfile.Read(io.TeeReader(restated, file), t.backup.HashSecret, p, t.source.at, func(key, value []byte) error {
		tally.Count(key, value)
		return nil
	})
	if err != nil {
		return fmt.Errorf("what %s sent: %w", name, err)
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	t.bytes.Add(found.Bytes)
	t.files.Add(1)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.backup.Files[p] = found
	t.backup.Tally.Add(&tally)
	return nil
}
