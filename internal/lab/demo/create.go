package demo

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"

	"golang.org/x/sync/errgroup"

	"holdout/internal/cluster"
	"holdout/internal/cluster/demodir"
	"holdout/internal/format"
	"holdout/internal/lab/topology"
	"holdout/internal/operator/backup"
	"holdout/internal/storage/datadir"
)

// prepareCluster leaves a cluster file in the folder that has this run's ports.
func (d *Demo) prepareCluster() error {
	old, err := demodir.Load(d.options.Dir)
	switch {
	case errors.Is(err, demodir.ErrNoDemo):
		return d.create()
	case err != nil:
		return err
	case d.options.Restore != "":
		return fmt.Errorf("%s holds a demo already, and a restore makes a new one; give another --dir, or leave out --restore", d.options.Dir)
	case d.options.Import && !old.Import:
		return fmt.Errorf("%s holds a demo already, and only a new one can import; give another --dir, or leave out --import", d.options.Dir)
	}
	c := d.newest(rebased(old, d.options.BasePort))
	if stores := len(c.Sites[0].Stores); d.options.Stores != 0 && d.options.Stores != stores {
		return fmt.Errorf("the data in %s has %d stores a site, not %d; leave out --stores and use `holdout store`, or give another --dir",
			d.options.Dir, stores, d.options.Stores)
	}
	if copies := c.Sites[0].Copies; d.options.Copies != 0 && d.options.Copies != copies {
		return fmt.Errorf("the data in %s has --copies %d, not %d; leave that out and use `holdout store copies`, or give another --dir",
			d.options.Dir, copies, d.options.Copies)
	}
	if gateways := len(c.Entries[0].Gateways); d.options.Gateways != 0 && d.options.Gateways != gateways {
		return fmt.Errorf("the data in %s has --gateways %d, not %d; leave that out and use `holdout gateway`, or give another --dir",
			d.options.Dir, gateways, d.options.Gateways)
	}
	if d.options.Regions && len(c.Regions()) == 0 {
		return fmt.Errorf("the data in %s has no regions; leave out --regions and use `holdout region`, or give another --dir", d.options.Dir)
	}
	if err := d.beginWith(c); err != nil {
		return err
	}
	return d.writeCluster(clusterFile, c)
}

// beginWith makes c the cluster of this run, if it is valid and its ports are free.
func (d *Demo) beginWith(c *cluster.Cluster) error {
	if d.options.Settings != nil {
		c.Settings = *d.options.Settings
	}
	c.Backup = cmp.Or(d.options.BackupTo, c.Backup)
	if err := c.Validate(); err != nil {
		return err
	}
	d.cluster.Store(c)
	return checkPorts(c)
}

// create makes a new cluster.
//
// Formatting gives a disk a founder's vote, so it must never touch a cluster that
// has run: an emptied folder has to come back as a replacement. The cluster file
// therefore keeps a draft's name until every format is durable, and no server
// starts before the rename. A draft found later proves that none ever did.
func (d *Demo) create() error {
	var regions []topology.Region
	if d.options.Regions {
		regions = topology.Regions()
	}
	c := layOut(d.options.BasePort, cmp.Or(d.options.Stores, DefaultStores), d.options.Copies, d.options.Gateways, regions)
	build, err := BuildOf(d.options.Binary)
	if err != nil {
		return err
	}
	if build.Newest < format.Oldest {
		return fmt.Errorf("%s has no format after %d, and this release runs in none below %d: use its own `holdout demo`", d.options.Binary, build.Newest, format.Oldest)
	}
	c.HashSecret, c.Format, c.Import = cluster.NewHashSecret(), build.Newest, d.options.Import
	if d.options.Restore != "" {
		source, err := backup.Choice{From: d.options.Restore, Until: d.options.Until, Identity: d.options.Identity, Unproven: d.options.Unproven}.Open(context.Background())
		if err != nil {
			return err
		}
		source.About().Seed(c)
	}
	if err := d.beginWith(c); err != nil {
		return err
	}
	if err := d.clearPlaces(); err != nil {
		return err
	}
	if err := d.writeCluster(draftFile, c); err != nil {
		return err
	}
	restore := []string{"restore", "--from", d.options.Restore}
	if d.options.Identity != "" {
		restore = append(restore, "--identity", d.options.Identity)
	}
	if d.options.Unproven {
		restore = append(restore, "--unproven")
	}
	var formatting errgroup.Group
	for _, p := range d.Cluster().Processes() {
		if p.Role() == cluster.RoleLog || p.Role() == cluster.RoleWitness {
			formatting.Go(func() error { return d.prepare(p, "format") })
		} else if p.Role() == cluster.RoleStore && d.options.Restore != "" {
			formatting.Go(func() error { return d.prepare(p, restore...) })
		}
	}
	if err := formatting.Wait(); err != nil {
		return err
	}
	if err := os.Rename(d.path(draftFile), d.path(clusterFile)); err != nil {
		return err
	}
	return datadir.SyncDir(d.options.Dir)
}

// BuildOf asks a holdout executable what it is.
func BuildOf(binary string) (build format.Build, err error) {
	text, err := exec.Command(binary, "version", "--json").Output()
	if err != nil {
		return build, fmt.Errorf("%s version --json: %w", binary, err)
	}
	return build, json.Unmarshal(text, &build)
}

// clearPlaces removes what an interrupted creation left, and refuses anything else.
func (d *Demo) clearPlaces() error {
	_, err := os.Stat(d.path(draftFile))
	interrupted := err == nil
	for _, place := range d.Cluster().Places() {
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

func (d *Demo) writeCluster(name string, c *cluster.Cluster) error {
	text, err := c.Marshal()
	if err != nil {
		return err
	}
	const header = "# Written by `holdout demo` at each start and each change of layout. Edit only the settings.\n"
	return datadir.WriteSecret(d.path(name), append([]byte(header), text...))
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
