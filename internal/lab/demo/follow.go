package demo

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/process"
)

// The demo does what an operator would after a change of layout: it writes a new
// cluster file, starts what was added, and switches off what has left. It learns
// of layouts from the logs' folders, which works while they are down too.

const followEvery = 200 * time.Millisecond

func (d *Demo) startFollowing() error {
	set := func(follows bool) {
		d.following.Lock()
		defer d.following.Unlock()
		d.follows = follows
	}
	set(true)
	d.undo = append(d.undo, func() { set(false) })
	go func() {
		for d.follow() {
			time.Sleep(followEvery)
		}
	}()
	return nil
}

// newest gives c, or the latest layout that a log has kept, on this run's ports.
func (d *Demo) newest(c *cluster.Cluster) *cluster.Cluster {
	for _, log := range c.Logs() {
		if kept, err := process.KeptLayout(vfs.Default, d.DataDir(log), c); err == nil && kept.Version > c.Version {
			return d.newest(rebased(kept, d.options.BasePort)) // it may name other logs
		}
	}
	return c
}

// follow takes up any newer layout. It reports false, and does nothing, unless the demo is in full swing.
func (d *Demo) follow() bool {
	d.following.Lock()
	defer d.following.Unlock()
	if !d.follows {
		return false
	}
	old := d.Cluster()
	if next := d.newest(old); next != old {
		if err := d.takeUp(old, next); err != nil {
			d.notices.Printf("cannot follow layout %d: %v", next.Version, err)
		}
	}
	return true
}

// takeUp can be repeated after a failure.
func (d *Demo) takeUp(old, next *cluster.Cluster) error {
	if err := errors.Join(d.equip(next), d.links.Extend(next), d.writeCluster(clusterFile, next)); err != nil {
		return err
	}
	changed := func(p cluster.Process) bool { return !slices.Equal(old.Addresses(p), next.Addresses(p)) }
	for _, p := range old.Processes() {
		if changed(p) {
			d.switchOff(p)
		}
	}
	started, err := d.spawn(next, slices.DeleteFunc(next.Processes(), func(p cluster.Process) bool { return !changed(p) }))
	if err != nil {
		return err
	}
	for p := range started {
		d.notices.Printf("layout %d: started %s", next.Version, p)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.cluster.Store(next)
	return d.updateManifest()
}

// switchOff ends a process that has left or moved, if it has not ended by itself.
func (d *Demo) switchOff(p cluster.Process) {
	c := d.child(p)
	c.dismiss(syscall.SIGTERM)
	c.signal(syscall.SIGCONT)
	defer time.AfterFunc(stopGrace, func() { c.signal(syscall.SIGKILL) }).Stop()
	<-c.ended
	d.notices.Printf("stopped %s, which has left the layout or moved", p)
}
