package store

import (
	"cmp"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/storage/datadir"
)

// link makes a directory of hard links to what the last flush left.
func (r *replica) link(dir string) (err error) {
	defer recoverDiskFailure(&err)
	if err := r.db.Checkpoint(dir); err != nil {
		return err
	}
	for _, d := range datasets {
		if err := d.Link(r.shelf.files, r.shelf.current(), dir); err != nil {
			return err
		}
	}
	return datadir.SyncDirOn(r.shelf.files, dir)
}

// verifyLinked opens a directory that link has made for reading, and compares its files with its manifests.
// It leaves out the tables that have been verified before.
func (r *replica) verifyLinked(dir string, at mark, verified func(name string) bool) (err error) {
	defer recoverDiskFailure(&err)
	linked := &replica{environment: r.environment, tableOptions: r.tableOptions}
	linked.shelf.checkpoint = dir
	names, err := r.shelf.files.List(linked.shelf.current())
	if err = cmp.Or(err, removeOptions(linked.shelf, names), linked.loadTableList()); err != nil {
		return err
	}
	unheeded := func(err error) error { return err } // damage to a checkpoint must not condemn the database
	options := pebbleOptions(withoutLocks{linked.files}, divide(minMemoryBytes), pebbleLogger{r.log, r.stop}, unheeded, nil)
	if err := linked.openForReading(options); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, linked.db.Close()) }()

	err = cmp.Or(eachTable(linked.tablesOfManifest(), func(_ int, t describedTable) error {
		if verified(t.name) {
			return nil
		}
		return linked.compareWithManifest(0, t) // as thoroughly as the newest table at a start
	})...)
	if err != nil {
		return err
	}
	d, err := linked.readDurable()
	if err != nil {
		return err
	}
	if d.mark != at {
		return damaged(setBack{d.mark.Position})
	}
	for i, kind := range datasets {
		if err := kind.CheckFiles(linked.files, linked.shelf.current(), d.manifests[i]); err != nil {
			return err
		}
	}
	return nil
}

// withoutLocks keeps Pebble from leaving a lock file in a checkpoint, which every database made from it would share.
type withoutLocks struct{ vfs.FS }

func (withoutLocks) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
