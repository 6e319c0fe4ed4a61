package db

import (
	"cmp"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/storage/datadir"
	"holdout/internal/store/lsm"
	"holdout/internal/store/storeconf"
)

// Link makes a directory of hard links to what the last flush left.
func (d *DB) Link(dir string) (err error) {
	defer recoverSystemError(&err)
	if err := d.pebble.Checkpoint(dir); err != nil {
		return err
	}
	if err := linkFiles(d.Dir.Files, d.Dir.Current(), dir); err != nil {
		return err
	}
	return datadir.SyncDirOn(d.Dir.Files, dir)
}

// linkFiles links the files of accounts and the archives.
func linkFiles(files vfs.FS, from, to string) error {
	for _, kind := range filedKinds {
		if err := kind.Link(files, from, to); err != nil {
			return err
		}
	}
	for _, kind := range datasets {
		if err := kind.Link(files, from, to); err != nil {
			return err
		}
	}
	return nil
}

// VerifyLinked opens a directory that link has made for reading, and compares its files with its manifests.
// It leaves out the tables that have been verified before.
func (d *DB) VerifyLinked(dir string, at AppliedState, verified func(name string) bool) (err error) {
	defer recoverSystemError(&err)
	linked := &DB{Environment: d.Environment, tableOptions: d.tableOptions}
	linked.Dir.UseCheckpoint = dir
	names, err := d.Dir.Files.List(linked.Dir.Current())
	if err = cmp.Or(err, removeOptions(linked.Dir, names), linked.loadTableList()); err != nil {
		return err
	}
	unheeded := func(err error) error { return err } // damage to a checkpoint must not quarantine the database
	options := lsm.Options(withoutLocks{linked.files}, storeconf.DivideMemory(storeconf.MinMemoryBytes), d.logger(), unheeded, nil)
	if err := linked.openForReading(options); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, linked.pebble.Close()) }()

	err = cmp.Or(lsm.EachTable(lsm.TablesOfManifest(linked.pebble), func(_ int, t lsm.DescribedTable) error {
		if verified(t.Name) {
			return nil
		}
		return linked.tableFiles().CompareWithManifest(0, t) // as thoroughly as the newest table at a start
	})...)
	if err != nil {
		return err
	}
	state, err := linked.ReadDurable()
	if err != nil {
		return err
	}
	if state.Applied != at {
		return Damaged(RolledBackError{state.Applied.Position})
	}
	if err := linked.checkAccountFiles(state); err != nil {
		return err
	}
	for i, kind := range datasets {
		if err := kind.CheckFiles(linked.files, linked.Dir.Current(), state.manifests[i]); err != nil {
			return err
		}
	}
	return nil
}

// withoutLocks keeps Pebble from leaving a lock file in a checkpoint, which every database made from it would share.
type withoutLocks struct{ vfs.FS }

func (withoutLocks) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
