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
	"runtime/debug"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/lab/spawn"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
	"holdout/internal/store"
)

// site is a cluster of one site and one entry point.
type site struct {
	dir, binary string
	cluster     *cluster.Cluster
	servers     map[cluster.Process]*exec.Cmd
	storePID    atomic.Int64
	cgroup      string
}

var theStore = cluster.StoreAt("site", 0)

func startSite(ctx context.Context, o options) (*site, error) {
	dir, err := os.MkdirTemp(o.dir, "holdout-beyond-")
	if err != nil {
		return nil, err
	}
	s := &site{dir: dir, binary: o.binary, servers: map[cluster.Process]*exec.Cmd{}, cluster: cluster.Loopback([]string{"site"}, []string{"door"}, 1, o.port)}
	settings := &s.cluster.Settings
	settings.StoreMemoryBytes, settings.IDRetention, settings.LogBytes = o.memoryMiB<<20, o.retention, 1<<30
	settings.LogMemoryBytes = o.logMemoryMiB << 20
	settings.CommandDeadline = time.Minute // it outlasts a crash of the store
	if o.cacheMiB >= 0 {
		err = s.makeCgroup((o.memoryMiB + o.cacheMiB) << 20)
	}
	if began := time.Now(); err == nil && o.ids > 0 {
		err = cmp.Or(s.build(ctx, o), s.chill())
		fmt.Printf("Built %d ids in %.0f s.\n", o.ids, time.Since(began).Seconds())
	}
	if err == nil {
		err = s.start()
	}
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *site) gateway() string { return s.cluster.Entries[0].Gateways[0].Client }

func (s *site) folder(p cluster.Process) string { return filepath.Join(s.dir, string(p)) }

func (s *site) start() error {
	if s.binary == "" {
		s.binary = filepath.Join(s.dir, "holdout")
		if output, err := exec.Command("go", "build", "-o", s.binary, "holdout/cmd/holdout").CombinedOutput(); err != nil {
			return fmt.Errorf("building holdout: %w\n%s", err, output)
		}
	}
	text, err := s.cluster.Marshal()
	if err := errors.Join(err, os.WriteFile(s.file(), text, 0o644)); err != nil {
		return err
	}
	for _, p := range s.cluster.Processes() {
		if p.Role() == cluster.RoleLog || p.Role() == cluster.RoleWitness {
			if err := spawn.Run(s.command("format", p)); err != nil {
				return err
			}
		}
		if err := s.serve(p); err != nil {
			return err
		}
	}
	return nil
}

func (s *site) file() string { return filepath.Join(s.dir, "cluster.toml") }

func (s *site) command(verb string, p cluster.Process) *exec.Cmd {
	cmd := exec.Command(s.binary, verb, string(p), "--cluster", s.file(), "--dir", s.folder(p))
	cmd.Stderr, cmd.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	return cmd
}

func (s *site) serve(p cluster.Process) error {
	server := s.command("serve", p)
	if err := spawn.Start(server); err != nil {
		return err
	}
	if s.servers[p] = server; p != theStore {
		return nil
	}
	if s.storePID.Store(int64(server.Process.Pid)); s.cgroup == "" {
		return nil
	}
	return os.WriteFile(filepath.Join(s.cgroup, "cgroup.procs"), []byte(strconv.Itoa(server.Process.Pid)), 0)
}

// chill empties the kernel's cache, and gives back the memory that building took.
func (s *site) chill() error {
	debug.FreeOSMemory()
	syscall.Sync()
	return os.WriteFile("/proc/sys/vm/drop_caches", []byte("1"), 0)
}

// storeStatus is zero if the store does not answer.
func (s *site) storeStatus(ctx context.Context) (status store.Status) {
	_ = admin.Ask(ctx, adminrpc.NewClient(s.cluster), theStore, &status)
	return status
}

// crashStore kills the store and starts it cold, and says when it has applied all that it had before.
func (s *site) crashStore(ctx context.Context) error {
	before := s.storeStatus(ctx)
	s.kill(theStore)
	began := time.Now()
	if err := cmp.Or(s.chill(), s.serve(theStore)); err != nil {
		return err
	}
	for clock.Sleep(ctx, 50*time.Millisecond) {
		if now := s.storeStatus(ctx); now.Serving && now.Applied.Index >= before.Applied.Index {
			fmt.Printf("The store serves %.1f s after its crash.\n", time.Since(began).Seconds())
			break
		}
	}
	return nil
}

func (s *site) kill(p cluster.Process) {
	s.servers[p].Process.Kill()
	s.servers[p].Wait()
}

// makeCgroup bounds the store's memory and the kernel's cache of its files together.
func (s *site) makeCgroup(bytes int64) error {
	parent, limitFile := "/sys/fs/cgroup", "memory.max"
	own, _ := os.ReadFile("/proc/self/cgroup")
	if version1 := regexp.MustCompile(`:memory:(.*)`).FindSubmatch(own); version1 != nil {
		parent, limitFile = "/sys/fs/cgroup/memory"+string(version1[1]), "memory.limit_in_bytes"
	}
	group := filepath.Join(parent, filepath.Base(s.dir))
	if err := os.Mkdir(group, 0o755); err != nil {
		return fmt.Errorf("%w; run as root, or with -cache -1 on a machine with little memory", err)
	}
	s.cgroup = group
	return os.WriteFile(filepath.Join(group, limitFile), strconv.AppendInt(nil, bytes, 10), 0)
}

func (s *site) close() {
	for p := range s.servers {
		s.kill(p)
	}
	if s.cgroup != "" {
		os.Remove(s.cgroup)
	}
	os.RemoveAll(s.dir)
}
