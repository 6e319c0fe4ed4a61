package demo

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/operator/admin"
	"holdout/internal/storage/datadir"
)

// ClockFlag is the flag of `holdout serve` that names the clock file to follow.
const ClockFlag = "demo-clock"

const (
	pollEvery = 50 * time.Millisecond
	// stopGrace is how long a process has to close its files before it is killed.
	stopGrace = 2 * time.Second
	// stopPatience is the same for the fault stop, which is there to let a process finish.
	stopPatience = 30 * time.Second
	// startPatience is how long a start waits for a process to answer. One that
	// takes longer is running all the same, only slow to read its disk.
	startPatience = 10 * time.Second
)

// awaitFolders lets the processes of a demo that was killed end: they outlive it by a moment, with their folders and ports.
// A folder that stays in use is left for its process to report.
func (d *Demo) awaitFolders() error {
	deadline := time.Now().Add(startPatience)
	for _, p := range d.Cluster().Processes() {
		for locked(d.DataDir(p)) && time.Now().Before(deadline) {
			time.Sleep(pollEvery)
		}
	}
	return nil
}

func locked(dir string) bool {
	if _, err := os.Stat(dir); err != nil { // to lock it would create it
		return false
	}
	lock, err := datadir.Lock(dir)
	if err == nil {
		lock.Close()
	}
	return errors.Is(err, datadir.ErrInUse)
}

func (d *Demo) startChildren() error {
	if err := d.equip(d.Cluster()); err != nil {
		return err
	}
	d.undo = append(d.undo, d.stopChildren)
	_, err := d.spawn(d.Cluster(), d.Cluster().Processes())
	return err
}

// spawn starts those of the processes that are not running, and returns them.
// The demo never restarts a process by itself: that would hide crashes.
func (d *Demo) spawn(layout *cluster.Cluster, processes []cluster.Process) (map[cluster.Process]*child, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.closing {
		return nil, errors.New("the demo is stopping")
	}
	started := map[cluster.Process]*child{}
	for _, p := range processes {
		if old := d.children[p]; old != nil && old.running() {
			continue
		}
		if err := d.issueIfNew(layout, p); err != nil {
			return nil, err
		}
		cmd := exec.Command(d.options.Binary, "serve", string(p), "--cluster", d.path(clusterFile),
			"--dir", d.DataDir(p), "--"+ClockFlag, d.path(clocksDir, p.Place()))
		cmd.Env = append([]string{"GOMAXPROCS=" + strconv.Itoa(processors(layout, p))}, os.Environ()...) // the user's own wins
		c, err := startChild(cmd, d.LogFile(p), d.disks[p])
		if err != nil {
			return nil, errors.Join(fmt.Errorf("starting %s: %w", p, err), d.updateManifest())
		}
		d.children[p], started[p] = c, c
		go d.watch(p, c)
	}
	return started, d.updateManifest()
}

// processors is a process's share of the machine. Left to think that it has all
// the cores, each of the twenty would wake and spin a thread for every message.
func processors(layout *cluster.Cluster, p cluster.Process) int {
	switch p.Role() {
	case cluster.RoleWitness:
		return 1
	case cluster.RoleStore:
		return max(2, runtime.NumCPU()/2/max(2, len(layout.Stores(p.Place()))))
	}
	return max(2, runtime.NumCPU()/4)
}

func (d *Demo) watch(p cluster.Process, c *child) {
	<-c.ended
	d.follow() // a process that leaves the layout ends by itself
	d.mu.Lock()
	defer d.mu.Unlock()
	if c.dismissed.Load() || d.closing {
		return
	}
	d.notices.Printf("%s ended: %s", p, c.obituary())
	if err := d.updateManifest(); err != nil {
		d.notices.Print(err)
	}
}

// Crashes describes each process that is down although no fault killed it.
func (d *Demo) Crashes() error {
	d.follow()
	var crashes []error
	for _, p := range d.Cluster().Processes() {
		if c := d.child(p); !c.running() && !c.dismissed.Load() {
			crashes = append(crashes, fmt.Errorf("%s ended: %s", p, c.obituary()))
		}
	}
	return errors.Join(crashes...)
}

func (d *Demo) child(p cluster.Process) *child {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.children[p]
}

func (d *Demo) stopChildren() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.closing = true
	for _, c := range d.children {
		c.dismiss(syscall.SIGTERM)
		c.signal(syscall.SIGCONT)
	}
	grace, cancel := context.WithTimeout(context.Background(), stopGrace)
	defer cancel()
	for _, c := range d.children {
		context.AfterFunc(grace, func() { c.signal(syscall.SIGKILL) })
	}
	for _, c := range d.children {
		<-c.ended
	}
	if err := d.updateManifest(); err != nil {
		d.notices.Print(err)
	}
}

// processesOf resolves a fault's target: a region, a place, or one process.
func (d *Demo) processesOf(target string) ([]cluster.Process, error) {
	if processes := d.Cluster().ProcessesOf(target); processes != nil {
		return processes, nil
	}
	return nil, fmt.Errorf("there is no place or process %q; give one of %s, or a process such as chi/log, chi/store-0, nyc/gateway or nyc/witness",
		target, strings.Join(append(d.Cluster().Places(), d.Cluster().Regions()...), " "))
}

// signalAll signals every process of the target before it waits for any, so that
// a place fails as one.
func (d *Demo) signalAll(target string, signal, await func(*child)) error {
	processes, err := d.processesOf(target)
	if err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, p := range processes {
		signal(d.children[p])
	}
	for _, p := range processes {
		await(d.children[p])
	}
	return d.updateManifest()
}

func (d *Demo) kill(target string) error {
	return d.signalAll(target, func(c *child) { c.dismiss(syscall.SIGKILL) }, func(c *child) { <-c.ended })
}

// stop fails if a process does not end by itself, and well.
func (d *Demo) stop(target string) error {
	var stopped []*child
	err := d.signalAll(target, func(c *child) {
		if c.running() {
			stopped = append(stopped, c)
			c.dismiss(syscall.SIGTERM)
			c.signal(syscall.SIGCONT)
		}
	}, func(c *child) {
		defer time.AfterFunc(stopPatience, func() { c.signal(syscall.SIGKILL) }).Stop()
		<-c.ended
	})
	for _, c := range stopped {
		if c.outcome != nil {
			err = errors.Join(err, fmt.Errorf("a process of %s did not stop well: %s", target, c.obituary()))
		}
	}
	return err
}

func (d *Demo) pause(target string) error {
	return d.signalAll(target, func(c *child) { c.signal(syscall.SIGSTOP) }, (*child).awaitPaused)
}

func (d *Demo) resume(target string) error {
	return d.signalAll(target, func(c *child) { c.signal(syscall.SIGCONT) }, func(*child) {})
}

// Starve lets a process run for only a part of each period, as a quota of CPU time does, until stop is called.
func (d *Demo) Starve(p cluster.Process, running, period time.Duration) (stop func()) {
	d.mu.Lock()
	c := d.children[p]
	d.mu.Unlock()
	ctx, cancel := context.WithCancel(context.Background())
	var starving sync.WaitGroup
	starving.Go(func() {
		for clock.Sleep(ctx, running) {
			c.signal(syscall.SIGSTOP)
			clock.Sleep(ctx, period-running)
			c.signal(syscall.SIGCONT)
		}
	})
	return func() { cancel(); starving.Wait() }
}

// start returns once each process that it started answers, or has ended.
func (d *Demo) start(target string) error {
	processes, err := d.processesOf(target)
	if err != nil {
		return err
	}
	started, err := d.spawn(d.Cluster(), processes)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), startPatience)
	defer cancel()
	var failures []error
	for p, c := range started {
		for c.running() && ctx.Err() == nil && !d.listens(ctx, p) {
			time.Sleep(pollEvery)
		}
		if !c.running() && !c.dismissed.Load() {
			failures = append(failures, fmt.Errorf("%s did not start: %s", p, c.obituary()))
		}
	}
	return errors.Join(failures...)
}

// listens reports that a process has opened its ports. A gateway may open that for clients after the others.
func (d *Demo) listens(ctx context.Context, p cluster.Process) bool {
	var status struct{ Starting bool }
	return admin.Ask(ctx, d.Operator(), p, &status) == nil && !status.Starting
}
