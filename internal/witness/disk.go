package witness

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/process"
	"holdout/internal/storage/datadir"
	"holdout/internal/voting"
	"holdout/internal/voting/protocol"
)

// disk is a locked folder, and what it held when it was opened.
type disk struct {
	folder *datadir.Folder
	slots  *slots
	state  protocol.WitnessState
	found  bool
}

func openDisk(c process.Config, fs vfs.FS) (d *disk, err error) {
	d = new(disk)
	d.folder, err = c.OpenFolder(cluster.RoleWitness, func(folder *datadir.Folder) (err error) {
		if d.slots, d.state, d.found, err = openSlots(fs, folder.Path(), c.Stamp()); err != nil {
			return err
		}
		return d.stamp(c, folder.Format())
	})
	if err != nil {
		if d.slots != nil {
			err = errors.Join(err, d.slots.close())
		}
		return nil, err
	}
	if len(d.slots.unreadable) > 0 {
		c.Logger.Warn("a part of the state could not be read, and was written anew; suspect the disk", "dir", c.Dir, "offsets", d.slots.unreadable)
	}
	return d, nil
}

// stamp rewrites a state that an earlier release has left, with the stamp in both slots.
//
// Invariant: this happens before the folder is raised to format.Third, which those releases refuse.
// So in a folder of that format, a state without a stamp has come from elsewhere.
func (d *disk) stamp(c process.Config, folderFormat format.Version) error {
	if !d.found || !d.slots.unstamped {
		return nil
	}
	// A cluster file that is older than this witness does not know its host.
	if host := hostOf(c); folderFormat >= format.Third || host != 0 && d.state.Self.Host() != host {
		return errForeignState
	}
	for range slotCount {
		if err := d.slots.save(d.state); err != nil {
			return err
		}
	}
	return nil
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
