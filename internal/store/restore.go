package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/format"
	"holdout/internal/process"
	"holdout/internal/storage/backupfile"
	"holdout/internal/store/db"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/storedir"
	"holdout/internal/voting"
)

// Restore gives a store of a new cluster its partitions of a backup, as the state
// at voting.Restored. The time there is the backup's, and the first leader goes
// on from it, with the expiry of holds paused.
func Restore(ctx context.Context, config process.Config, from backupfile.Source) error {
	b := from.About()
	if err := mayRestore(config.Layout.Current(), b); err != nil {
		return err
	}
	at := b.At
	if at.Times = at.Restored(); config.Layout.Current().Format < format.Sixth {
		at.ForkedAt, at.ForkedUptime, at.ForkedRetention, at.ForkMayBeLate = 0, 0, 0, false
	}
	return Build(ctx, config, at, func(visit backupfile.Visitor) error {
		return from.Records(ctx, config.Layout.Current().PartitionsOf(config.Self), visit)
	})
}

// Records visits all that a new store is to have.
type Records func(backupfile.Visitor) error

// Build is Restore from any source. The database is built aside and then renamed,
// so that no failure of the source and no crash can leave part of one in its place.
func Build(ctx context.Context, config process.Config, at backupfile.Moment, records Records) error {
	dir, err := config.OpenFolder(cluster.RoleStore)
	if err != nil {
		return err
	}
	defer dir.Close()
	if err := requireAccountFiles(dir); err != nil {
		return err
	}
	files := vfs.Default
	home, aside := storedir.Dir{Files: files, Root: config.Dir}, storedir.Dir{Files: files, Root: files.PathJoin(config.Dir, "restoring")}
	if _, err := files.Stat(home.Current()); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s holds a database already; a restore needs an empty directory", config.Dir)
	}
	if err := files.RemoveAll(aside.Root); err != nil {
		return err
	}
	if err = buildAside(ctx, config, aside, at, records); err == nil {
		err = home.Rename(aside.Current(), home.Current())
	}
	return errors.Join(err, files.RemoveAll(aside.Root))
}

func mayRestore(c *cluster.Cluster, b backupfile.Summary) error {
	switch {
	case c.ID == b.ClusterID:
		return errors.New("the backup is of this very cluster; a restore makes a new one, which needs another id, so that no disk or process of the old one can join it")
	case c.RestoredFrom == "":
		return fmt.Errorf("put restored_from = %q at the top of the cluster file, on every machine, before any log is formatted", b.ID)
	case c.RestoredFrom != b.ID:
		return fmt.Errorf("the cluster file is for backup %s, and this is backup %s", c.RestoredFrom, b.ID)
	case c.HashSecret != b.HashSecret:
		return errors.New("the cluster file needs the backup's hash_secret, on every machine, before any log is formatted; `holdout init --restore` writes it, and a folder has it in its manifest.json")
	case c.Format < b.Format:
		return fmt.Errorf("put format = %d, the backup's, or a later one in the cluster file, on every machine, before any log is formatted", b.Format)
	case engine.Retention(c.Settings.IDRetention) < b.At.IDRetention:
		return fmt.Errorf("put id_retention = %q, the backup's, in the cluster file, on every machine: with %v the cluster would forget ids that clients may still retry", b.At.IDRetention, c.Settings.IDRetention)
	case engine.Retention(max(c.Settings.PostingRetention, c.Settings.IDRetention)) < b.At.PostingRetention:
		return fmt.Errorf("put posting_retention = %q, the backup's, in the cluster file, on every machine, or the cluster would drop postings that the backup has", cluster.FormatPeriod(b.At.PostingRetention))
	}
	return nil
}

func buildAside(ctx context.Context, config process.Config, on storedir.Dir, at backupfile.Moment, records Records) error {
	c, ended := config.Layout.Current(), make(chan error, 1)
	end := func(err error) {
		select {
		case ended <- err:
		default:
		}
	}
	env, err := storeconf.NewEnvironment(config, on, storeconf.DefaultTuning, end)
	if err != nil {
		return err
	}
	parts := db.HoldingAll(c.Version, c.PartitionsOf(config.Self))
	parts.BegunAfter = c.LastRepair(config.Self).Index             // which a file that was made from the old cluster's may name
	go func() { end(restoreInto(ctx, env, parts, at, records)) }() // Pebble never returns from some failures of the disk
	return <-ended
}

func restoreInto(ctx context.Context, env storeconf.Environment, parts *db.PartitionState, at backupfile.Moment, records Records) error {
	d, err := db.Open(env, db.AppliedState{Position: voting.Restored, Times: at.Times, Writes: at.Writes}, parts)
	if err != nil {
		return err
	}
	if err := d.Restore(ctx, records); err != nil {
		return errors.Join(err, d.Close(false))
	}
	err = errors.Join(d.Close(true), d.Quarantined())
	if d.IsDiskFull() { // so it has closed without saving, and no log has the rest
		return errors.Join(db.ErrNoRoomToRestore, err)
	}
	return err
}
