package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"time"

	"holdout/internal/lab/demo"
	"holdout/internal/lab/load"
	"holdout/internal/lab/topology"
)

// cluster is a demo in a temporary folder. It is driven only through its own binary's
// commands, so that one load generator can measure the servers of several releases.
type cluster struct {
	binary, logSize, keptLogs string
	basePort                  int

	dir  string
	stop func()
}

// create starts the demo twice, because the first start writes the file that holds the log's size.
func (c *cluster) create() (gateways []load.Gateway, err error) {
	if c.dir, err = os.MkdirTemp("", "holdout-peak."); err != nil {
		return nil, err
	}
	if _, err := c.start(); err != nil {
		return nil, err
	}
	c.stop()
	file := filepath.Join(c.dir, "cluster.toml")
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	text = regexp.MustCompile(`log_size = .*`).ReplaceAllLiteral(text, fmt.Appendf(nil, "log_size = '%s'", c.logSize))
	if err := os.WriteFile(file, text, 0o600); err != nil {
		return nil, err
	}
	manifest, err := c.start()
	for _, entry := range topology.Entries() {
		gateways = append(gateways, load.Gateway{Entry: entry, Address: manifest.Gateways[entry]})
	}
	return gateways, err
}

// start returns once the demo takes writes, which is when it writes its manifest.
func (c *cluster) start() (demo.Manifest, error) {
	os.Remove(filepath.Join(c.dir, "demo.json"))
	command := exec.Command(c.binary, "demo", "--dir", c.dir, "--base-port", strconv.Itoa(c.basePort))
	command.Stderr = os.Stderr
	if err := command.Start(); err != nil {
		return demo.Manifest{}, err
	}
	ended := make(chan struct{})
	go func() {
		command.Wait()
		close(ended)
	}()
	c.stop = func() {
		command.Process.Signal(syscall.SIGTERM)
		<-ended
	}
	for {
		select {
		case <-ended:
			return demo.Manifest{}, fmt.Errorf("the demo ended with %v", command.ProcessState)
		case <-time.After(100 * time.Millisecond):
			if manifest, err := demo.ReadManifest(c.dir); err == nil {
				return manifest, nil
			}
		}
	}
}

func (c *cluster) remove() {
	if c.stop != nil {
		c.stop()
	}
	if c.keptLogs != "" {
		if err := os.CopyFS(c.keptLogs, os.DirFS(filepath.Join(c.dir, "logs"))); err != nil {
			fmt.Fprintln(os.Stderr, "could not keep the logs:", err)
		}
	}
	os.RemoveAll(c.dir)
}

func (c *cluster) fault(verb, site string) error {
	if output, err := exec.Command(c.binary, "fault", "--dir", c.dir, verb, site).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", verb, site, err, output)
	}
	return nil
}

// roles is the part of `holdout status --json` that the scenario needs.
type roles struct {
	Leader string
	Voters []string
}

func (c *cluster) roles() (r roles, err error) {
	output, _ := exec.Command(c.binary, "status", "--dir", c.dir, "--json").Output() // it fails whenever a site is down
	err = json.Unmarshal(output, &r)
	return r, err
}
