//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/lab/spawn"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
)

const (
	// patience bounds each wait for the cluster.
	patience        = 4 * time.Minute
	portsPerCluster = 30
)

// site has one log and one store, of one build.
type site struct {
	name string
	build
}

func (s site) store() cluster.Process { return cluster.StoreAt(s.name, 0) }

func (s site) log() cluster.Process { return cluster.Process(s.name + "/log") }

func (s site) processes() []cluster.Process { return []cluster.Process{s.log(), s.store()} }

// testbed is a cluster on the loopback address, with one entry point and without TLS.
// All its sites are of one build, which writes the cluster file and so chooses the format.
type testbed struct {
	*bench
	sites  []site
	folder string
	layout *cluster.Cluster
	client *adminrpc.Client

	mu      sync.Mutex
	servers map[cluster.Process]*exec.Cmd
}

// withTestbed runs work once all the sites vote and the first one leads, and then removes the cluster.
// Two clusters can run at once if they differ in their build.
func (b *bench) withTestbed(ctx context.Context, sites []site, storeMiB int, work func(*testbed) error) error {
	c := &testbed{bench: b, sites: sites, folder: filepath.Join(b.dir, sites[0].name), servers: map[cluster.Process]*exec.Cmd{}}
	defer os.RemoveAll(c.folder)
	if err := c.create(ctx, storeMiB); err != nil {
		return err
	}
	defer c.kill(c.layout.Processes()...)
	err := c.serve(c.layout.Processes()...)
	if err == nil {
		err = c.awaitVoters(ctx, len(sites))
	}
	if err == nil && len(sites) > 1 {
		err = c.operate(ctx, "handover", sites[0].name)
	}
	if err == nil {
		err = work(c)
	}
	if err != nil {
		text, _ := os.ReadFile(c.serversLog())
		b.say("The servers' log ends with:\n%s", text[max(len(text)-6000, 0):])
	}
	return err
}

func (c *testbed) file() string       { return filepath.Join(c.folder, "cluster.toml") }
func (c *testbed) serversLog() string { return filepath.Join(c.folder, "servers.log") }

func (c *testbed) folderOf(p cluster.Process) string { return filepath.Join(c.folder, string(p)) }

func (c *testbed) binary() string { return c.binaries[c.sites[0].build] }

func execute(ctx context.Context, binary string, words ...string) error {
	if output, err := exec.CommandContext(ctx, binary, words...).CombinedOutput(); err != nil {
		return fmt.Errorf("holdout %s: %w: %s", strings.Join(words, " "), err, output)
	}
	return nil
}

func (c *testbed) operate(ctx context.Context, words ...string) error {
	return execute(ctx, c.binary(), append(words, "--cluster", c.file())...)
}

func (c *testbed) create(ctx context.Context, storeMiB int) error {
	port := c.port + portsPerCluster*int(c.sites[0].build)
	words := []string{"init", c.folder, "--entry", "entry=127.0.0.1", "--client-port", strconv.Itoa(port), "--first-port", strconv.Itoa(port + 1)}
	for _, s := range c.sites {
		words = append(words, "--site", s.name+"=127.0.0.1")
	}
	if err := execute(ctx, c.binary(), words...); err != nil {
		return err
	}
	text, err := os.ReadFile(c.file())
	if err != nil {
		return err
	}
	// The log is one store's share of that in bench/peak, so a site that is away soon needs a copy.
	for name, mebibytes := range map[string]int{"store_memory": storeMiB, "log_size": max(int(128*c.scale), 16)} {
		text = regexp.MustCompile(`(?m)^`+name+` = .*\n`).ReplaceAll(text, nil)
		text = regexp.MustCompile(`(?m)^\[settings\]\n`).ReplaceAll(text, fmt.Appendf(nil, "${0}%s = '%dMiB'\n", name, mebibytes))
	}
	if err := cmp.Or(os.WriteFile(c.file(), text, 0o600), os.RemoveAll(filepath.Join(c.folder, "keys"))); err != nil {
		return err
	}
	if c.layout, err = cluster.Load(c.file()); err != nil {
		return err
	}
	c.client = adminrpc.NewClient(c.layout)
	for _, p := range c.layout.Processes() {
		if p.Role() == cluster.RoleLog || p.Role() == cluster.RoleWitness {
			err = errors.Join(err, execute(ctx, c.binary(), "format", string(p), "--cluster", c.file(), "--dir", c.folderOf(p)))
		}
	}
	return err
}

func (c *testbed) serve(processes ...cluster.Process) error {
	output, err := os.OpenFile(c.serversLog(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer output.Close()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range processes {
		server := exec.Command(c.binary(), "serve", string(p), "--cluster", c.file(), "--dir", c.folderOf(p))
		server.Stderr, server.SysProcAttr = output, &syscall.SysProcAttr{Setpgid: true} // an interrupt leaves it for the audit
		if err := spawn.Start(server); err != nil {
			return err
		}
		c.servers[p] = server
	}
	return nil
}

func (c *testbed) kill(processes ...cluster.Process) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range processes {
		if server := c.servers[p]; server != nil {
			server.Process.Kill()
			server.Wait()
		}
	}
}

func (c *testbed) pid(p cluster.Process) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.servers[p].Process.Pid
}

func (c *testbed) status(ctx context.Context) admin.Status { return admin.Collect(ctx, c.client) }

func (c *testbed) awaitVoters(ctx context.Context, count int) error {
	return await(ctx, fmt.Sprintf("%d voters", count), func() bool {
		status := c.status(ctx)
		return status.Writable && len(status.Voters) == count
	})
}

func await(ctx context.Context, what string, done func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for !done() {
		if !clock.Sleep(ctx, 200*time.Millisecond) {
			return fmt.Errorf("waiting for %s: %w", what, context.Cause(ctx))
		}
	}
	return nil
}
