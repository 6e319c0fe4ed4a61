package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"

	"holdout/internal/cluster"
	"holdout/internal/lab/spawn"
)

// site is a cluster of one site and one entry point.
type site struct {
	dir, binary string
	cluster     *cluster.Cluster
	servers     []*exec.Cmd
	storePID    int
	cgroup      string
}

var theStore = cluster.StoreAt("site", 0)

func startSite(o options) (*site, error) {
	dir, err := os.MkdirTemp(o.dir, "holdout-beyond-")
	if err != nil {
		return nil, err
	}
	s := &site{dir: dir, binary: o.binary, cluster: cluster.Loopback([]string{"site"}, []string{"door"}, 1, o.port)}
	settings := &s.cluster.Settings
	settings.StoreMemoryBytes, settings.IDRetention, settings.LogBytes = o.memoryMiB<<20, o.retention, 1<<30
	if err = s.start(); err == nil && o.cacheMiB >= 0 {
		err = s.confineStore((o.memoryMiB + o.cacheMiB) << 20)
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
	file := filepath.Join(s.dir, "cluster.toml")
	text, err := s.cluster.Marshal()
	if err := errors.Join(err, os.WriteFile(file, text, 0o644)); err != nil {
		return err
	}
	for _, p := range s.cluster.Processes() {
		command := func(verb string) *exec.Cmd {
			cmd := exec.Command(s.binary, verb, string(p), "--cluster", file, "--dir", s.folder(p))
			cmd.Stderr, cmd.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setpgid: true}
			return cmd
		}
		if p.Role() == cluster.RoleLog || p.Role() == cluster.RoleWitness {
			if err := spawn.Run(command("format")); err != nil {
				return err
			}
		}
		server := command("serve")
		if err := spawn.Start(server); err != nil {
			return err
		}
		if s.servers = append(s.servers, server); p == theStore {
			s.storePID = server.Process.Pid
		}
	}
	return nil
}

// confineStore bounds the store's memory and the kernel's cache of its files together.
func (s *site) confineStore(bytes int64) error {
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
	return errors.Join(
		os.WriteFile(filepath.Join(group, limitFile), strconv.AppendInt(nil, bytes, 10), 0),
		os.WriteFile(filepath.Join(group, "cgroup.procs"), []byte(strconv.Itoa(s.storePID)), 0))
}

func (s *site) close() {
	for _, server := range s.servers {
		server.Process.Kill()
		server.Wait()
	}
	if s.cgroup != "" {
		os.Remove(s.cgroup)
	}
	os.RemoveAll(s.dir)
}
