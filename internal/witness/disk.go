package witness

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/process"
	"holdout/internal/storage/datadir"
	"holdout/internal/voting"
)

// disk is a locked folder, and what it held when it was opened.
type disk struct {
	folder *datadir.Folder
	slots  *slots
	state  voting.WitnessState
	found  bool
}

func openDisk(c process.Config, fs vfs.FS) (d *disk, err error) {
	d = new(disk)
	if d.folder, err = c.OpenFolder(cluster.RoleWitness); err != nil {
		return nil, err
	}
	if d.slots, d.state, d.found, err = openSlots(fs, d.folder.Path()); err != nil {
		return nil, errors.Join(err, d.folder.Close())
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
