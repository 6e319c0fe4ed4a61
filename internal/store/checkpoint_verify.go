package store

import (
	"cmp"
	"errors"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A checkpoint is linked by name, while the store reads through the files that it has open. So the store
// may not have noticed that a file was deleted or replaced, and only an older checkpoint has the right one.
//
// Invariant: a checkpoint gets its label, and so can displace an older one, only if it passes the checks of a start.
// Those do not read whole files, since a bad block in a file is in every checkpoint that links it.

// verifyCheckpoint opens a checkpoint that has no label yet for reading, and compares its files with its manifests.
func (r *replica) verifyCheckpoint(c checkpoint) (err error) {
	defer recoverDiskFailure(&err)
	linked := &replica{environment: r.environment, tableOptions: r.tableOptions}
	linked.shelf.checkpoint = r.past.path(c.name())
	names, err := r.shelf.files.List(linked.shelf.current())
	if err = cmp.Or(err, linked.shelf.removeOptions(names), linked.loadTableList()); err != nil {
		return err
	}
	unheeded := func(err error) error { return err } // damage to a checkpoint must not condemn the database
	options := pebbleOptions(withoutLocks{linked.files}, divide(minMemoryBytes), pebbleLogger{r.log, r.stop}, unheeded, nil)
	if err := linked.openForReading(options); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, linked.db.Close()) }()

	err = cmp.Or(eachTable(linked.tablesOfManifest(), func(_ int, t describedTable) error {
		if r.past.newestHas(linked.shelf.current(), t.name) {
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
	if d.mark != c.at {
		return damaged(setBack{d.mark.Position})
	}
	for i, kind := range datasets {
		if err := kind.CheckFiles(linked.files, linked.shelf.current(), d.manifests[i]); err != nil {
			return err
		}
	}
	return nil
}

// patrolUnlinkedFiles reads now the files that the newest checkpoint does not share. The patrol may need
// hours to come to a damaged one, and while no checkpoint can be made, the redo log grows.
func (r *replica) patrolUnlinkedFiles() {
	if len(r.past.list()) == 0 {
		return
	}
	err := r.verifyFiles(r.closing, func(name string) bool { return !r.past.newestHas(r.shelf.current(), name) })
	if errors.Is(err, errDamaged) {
		r.condemn(err)
	}
}

// newestHas reports whether the newest checkpoint is linked to the very file that has a name in dir.
func (p *past) newestHas(dir, name string) bool {
	all := p.list()
	if len(all) == 0 {
		return false
	}
	kept, keptErr := p.files.Stat(p.path(all[len(all)-1].name(), name))
	found, err := p.files.Stat(p.files.PathJoin(dir, name))
	return keptErr == nil && err == nil && sameFile(kept, found)
}

// sameFile is os.SameFile, which does not take the wrapped FileInfo of a vfs.FS. It is false if it cannot tell.
func sameFile(a, b vfs.FileInfo) bool {
	x, _ := a.Sys().(*syscall.Stat_t)
	y, _ := b.Sys().(*syscall.Stat_t)
	return x != nil && y != nil && x.Dev == y.Dev && x.Ino == y.Ino
}

// withoutLocks keeps Pebble from leaving a lock file in a checkpoint, which every database made from it would share.
type withoutLocks struct{ vfs.FS }

func (withoutLocks) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
