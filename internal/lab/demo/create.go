package demo

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"runtime"

	"golang.org/x/sync/errgroup"

	"holdout/internal/backup/dump"
	"holdout/internal/cluster"
	"holdout/internal/folder"
)

// prepareCluster leaves a cluster file in the folder that has this run's ports.
func (d *Demo) prepareCluster() error {
	old, err := cluster.Load(d.path(clusterFile))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return d.create()
	case err != nil:
		return err
	case d.options.Restore != "":
		return fmt.Errorf("%s holds a demo already, and a restore makes a new one; give another --dir, or leave out --restore", d.options.Dir)
	}
	stores := len(old.Sites[0].Stores)
	if d.options.Stores != 0 && d.options.Stores != stores {
		return fmt.Errorf("the data in %s has %d stores a site, not %d; leave out --stores, or give another --dir",
			d.options.Dir, stores, d.options.Stores)
	}
	d.cluster = layOut(d.options.BasePort, stores)
	if old.Name != d.cluster.Name {
		return fmt.Errorf("%s describes the cluster %q, not a demo; give another --dir", d.path(clusterFile), old.Name)
	}
	d.cluster.ID, d.cluster.RestoredFrom, d.cluster.Settings = old.ID, old.RestoredFrom, old.Settings
	if err := checkPorts(d.cluster); err != nil {
		return err
	}
	return d.writeCluster(clusterFile)
}

// create makes a new cluster.
//
// Formatting gives a disk a founder's vote, so it must never touch a cluster that
// has run: an emptied folder has to come back as a replacement. The cluster file
// therefore keeps a draft's name until every format is durable, and no server
// starts before the rename. A draft found later proves that none ever did.
func (d *Demo) create() error {
	d.cluster = layOut(d.options.BasePort, cmp.Or(d.options.Stores, DefaultStores))
	if err := checkPorts(d.cluster); err != nil {
		return err
	}
	if d.options.Restore != "" {
		backup, err := dump.Open(d.options.Restore)
		if err != nil {
			return err
		}
		d.cluster.RestoredFrom = backup.ID
	}
	if err := d.clearPlaces(); err != nil {
		return err
	}
	if err := d.writeCluster(draftFile); err != nil {
		return err
	}
	var formatting errgroup.Group
	for _, p := range d.cluster.Processes() {
		if p.Role() == cluster.RoleLog || p.Role() == cluster.RoleWitness {
			formatting.Go(func() error { return d.prepare(p, "format") })
		} else if p.Role() == cluster.RoleStore && d.options.Restore != "" {
			formatting.Go(func() error { return d.prepare(p, "restore", "--from", d.options.Restore) })
		}
	}
	if err := formatting.Wait(); err != nil {
		return err
	}
	if err := os.Rename(d.path(draftFile), d.path(clusterFile)); err != nil {
		return err
	}
	return folder.SyncDir(d.options.Dir)
}

// clearPlaces removes what an interrupted creation left, and refuses anything else.
func (d *Demo) clearPlaces() error {
	_, err := os.Stat(d.path(draftFile))
	interrupted := err == nil
	for _, place := range d.cluster.Places() {
		if entries, _ := os.ReadDir(d.path(place)); len(entries) > 0 && !interrupted {
			return fmt.Errorf("%s holds data in %s but no %s; put that file back, or give another --dir", d.options.Dir, place, clusterFile)
		}
		if interrupted {
			if err := os.RemoveAll(d.path(place)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *Demo) writeCluster(name string) error {
	if d.options.Settings != nil {
		d.cluster.Settings = *d.options.Settings
	}
	if err := d.cluster.Validate(); err != nil {
		return err
	}
	text, err := d.cluster.Marshal()
	if err != nil {
		return err
	}
	const header = "# Written by `holdout demo` at each start. It keeps the id and the settings.\n"
	return folder.WriteFile(d.path(name), append([]byte(header), text...))
}

// prepare runs a command on the folder of a process of the new cluster.
func (d *Demo) prepare(p cluster.Process, command ...string) error {
	runtime.LockOSThread() // see tiedToParent
	defer runtime.UnlockOSThread()
	cmd := exec.Command(d.options.Binary, append(command, string(p), "--cluster", d.path(draftFile), "--dir", d.DataDir(p))...)
	cmd.SysProcAttr = tiedToParent()
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", command[0], p, err, bytes.TrimSpace(output))
	}
	return nil
}
