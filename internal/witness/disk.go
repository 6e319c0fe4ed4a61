package witness

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/folder"
	"holdout/internal/format"
	"holdout/internal/process"
	"holdout/internal/voting"
)

// stampedFile says that the state has been stamped since release 1.0.0 could last have written it. A state
// without a stamp is then an old one or another cluster's, and the disk is as good as empty.
const stampedFile = "state-stamped"

// disk is a locked folder, and what it held when it was opened.
type disk struct {
	folder *folder.Folder
	slots  *slots
	state  voting.WitnessState
	found  bool
}

func openDisk(c process.Config, fs vfs.FS) (d *disk, err error) {
	d = new(disk)
	voidNote := func(f *folder.Folder) error { // before the raise hides that 1.0.0 may have run here
		if f.Format() >= format.Second {
			return nil
		}
		if err := fs.Remove(fs.PathJoin(f.Path(), stampedFile)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		return folder.SyncDirOn(fs, f.Path())
	}
	if d.folder, err = c.OpenFolder(cluster.RoleWitness, voidNote); err != nil {
		return nil, err
	}
	note := fs.PathJoin(d.folder.Path(), stampedFile)
	_, unnoted := fs.Stat(note)
	if d.slots, d.state, d.found, err = openSlots(fs, d.folder.Path(), c.Stamp(), unnoted == nil); err != nil {
		return nil, errors.Join(err, d.folder.Close())
	}
	if d.found && d.state.Self.Host() != hostOf(c) { // release 1.0.0 left no stamp
		return nil, errors.Join(errForeignState, d.close())
	}
	for n := 0; n < slotCount && d.found && d.slots.unstamped; n++ {
		if err := d.slots.save(d.state); err != nil {
			return nil, errors.Join(err, d.close())
		}
	}
	if unnoted != nil {
		_ = folder.WriteFileOn(fs, note, nil) // on a full disk, at a later start
	}
	return d, nil
}

// prepare leaves a state on the disk that the witness may start from.
func (d *disk) prepare(c process.Config) error {
	if err := c.CheckEra(d.state.Term); err != nil || d.found {
		return err
	}
	c.Logger.Warn("no readable state; starting as a replacement disk", "dir", c.Dir)
	d.state = voting.WitnessBlank(hostOf(c), rand.Uint64())
	return d.slots.save(d.state)
}

func (d *disk) close() error { return errors.Join(d.slots.close(), d.folder.Close()) }

// Format gives a witness of a new cluster its first state. It must never be run
// for a replacement disk, which would then speak for the votes of the old one.
func Format(c process.Config) error {
	d, err := openDisk(c, c.Disk())
	if err != nil {
		return err
	}
	if d.found {
		err = fmt.Errorf("%s already holds the state of %s: a cluster is created only once", c.Dir, c.Self)
	} else {
		err = d.slots.save(voting.WitnessGenesis(hostOf(c)))
	}
	return errors.Join(err, d.close())
}
