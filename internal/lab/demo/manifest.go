package demo

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/operator/admin"
)

// Manifest is the content of demo.json, which appears once the cluster takes writes.
type Manifest struct {
	Gateways    map[string]string   `json:"gateways"`     // the client address of each entry point's first gateway
	AllGateways map[string][]string `json:"all_gateways"` // and those of all
	Dashboard   string              `json:"dashboard"`
	NoDelay     bool                `json:"no_delay"`
	Processes   []ProcessInfo       `json:"processes"`
}

// ProcessInfo locates one process.
type ProcessInfo struct {
	Name cluster.Process `json:"name"`
	// PID is that of the latest start, also once it has ended. It is never 0,
	// which a careless `kill` would take for its own process group.
	PID     int    `json:"pid"`
	Running bool   `json:"running"`
	Dir     string `json:"dir"`
	Log     string `json:"log"`
	Admin   string `json:"admin"`
}

// ReadManifest reads the demo.json in dir.
func ReadManifest(dir string) (Manifest, error) {
	var m Manifest
	text, err := os.ReadFile(filepath.Join(dir, manifestFile))
	if errors.Is(err, fs.ErrNotExist) {
		return m, fmt.Errorf("no demo is ready in %s; start one with `holdout demo`, or give its --dir", dir)
	}
	if err != nil {
		return m, err
	}
	return m, json.Unmarshal(text, &m)
}

// AwaitWritable blocks until the cluster takes writes, then writes demo.json. A
// cluster that has lost too much never does, and a notice says why now and then.
func (d *Demo) AwaitWritable(ctx context.Context) (Manifest, error) {
	const noticeEvery = 10 * time.Second
	lastNotice := time.Now()
	for {
		status := admin.Collect(ctx, d.Operator())
		if ctx.Err() != nil {
			return Manifest{}, errors.Join(fmt.Errorf("waiting for the cluster to take writes: %w", ctx.Err()), d.Crashes())
		}
		overdue := time.Since(lastNotice) > noticeEvery
		if status.Writable && (overdue || d.gatewaysReady(status)) {
			return d.publish()
		}
		if overdue {
			d.notices.Print(status.Headline())
			lastNotice = time.Now()
		}
		time.Sleep(2 * pollEvery)
	}
}

// gatewaysReady spares the first client a gateway that has yet to find the leader.
func (d *Demo) gatewaysReady(status admin.Status) bool {
	for _, entry := range status.Entries {
		for _, gateway := range entry.Gateways {
			if !gateway.Writable && !gateway.Leaving && d.child(gateway.Name).running() {
				return false
			}
		}
	}
	return true
}

func (d *Demo) publish() (Manifest, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.published = true
	return d.manifest(), d.updateManifest()
}

// manifest needs d.mu.
func (d *Demo) manifest() Manifest {
	m := Manifest{Gateways: map[string]string{}, AllGateways: map[string][]string{}, Dashboard: d.url(dashboardAddress(d.Cluster())), NoDelay: d.options.NoDelay}
	for _, entry := range d.Cluster().Entries {
		if entry.WitnessOnly() {
			continue
		}
		m.Gateways[entry.Name] = entry.Gateways[0].Client
		for _, gateway := range entry.Gateways {
			m.AllGateways[entry.Name] = append(m.AllGateways[entry.Name], gateway.Client)
		}
	}
	for _, p := range d.Cluster().Processes() {
		c := d.children[p]
		m.Processes = append(m.Processes, ProcessInfo{
			Name: p, PID: c.process.Pid, Running: c.running(),
			Dir: d.DataDir(p), Log: d.LogFile(p), Admin: d.url(d.Cluster().Endpoint(p).Admin),
		})
	}
	return m
}

// updateManifest needs d.mu. Readers must never see half a file, but it is not
// synced: pids mean nothing after a crash, and a fault must not wait for a busy disk.
func (d *Demo) updateManifest() error {
	if !d.published {
		return nil
	}
	text, err := json.MarshalIndent(d.manifest(), "", "  ")
	if err != nil {
		return err
	}
	draft := d.path(manifestFile + ".tmp")
	if err := os.WriteFile(draft, append(text, '\n'), 0o644); err != nil {
		return err
	}
	return os.Rename(draft, d.path(manifestFile))
}
