package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

var (
	sites   = []string{"ash", "chi", "dal", "sjc", "sea"}
	entries = []string{"nyc", "den", "lax"}
)

// A demo is one `holdout demo`, known only through its command line and demo.json.
type demo struct {
	binary, dir string
	port        int
	flags       []string
	process     *exec.Cmd
	ended       chan struct{}
	secure      bool
}

type manifest struct {
	Gateways  map[string]string   // by entry point for its first, and by the name of the process for any other
	All       map[string][]string `json:"all_gateways"`
	Dashboard string
	Processes []struct {
		Name, Dir, Log, Admin string
		Pid                   int
	}
}

type status struct {
	Writable bool
	Leader   string
	Term     int
	Voters   []string
	Panel    []string
	Changes  int `json:"voting_set_changes"`
	Sites    map[string]siteStatus

	Health, Reason, Remedy string
	CanLose                int `json:"can_lose"`
	Downfall               []string
	Software               struct{ Processes map[string]software }
}

type software struct{ Release string }

type siteStatus struct {
	State           string
	Whole, Retiring bool
	Lag             int           `json:"lag_writes"`
	Stores          []storeStatus `json:"store_list"`
}

type storeStatus struct {
	Name, State string
	Partitions  int
}

// start returns once the demo has written a new demo.json.
func (d *demo) start() error {
	out, err := os.OpenFile(d.dir+".out", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer out.Close()
	path := filepath.Join(d.dir, "demo.json")
	old, _ := os.Stat(path)
	d.process = exec.Command(d.binary, append([]string{"demo", "--dir", d.dir, "--base-port", strconv.Itoa(d.port)}, d.flags...)...)
	if d.secure {
		d.process.Args = append(d.process.Args, "--secure")
	}
	d.process.Stdout, d.process.Stderr = out, out
	if err := d.process.Start(); err != nil {
		return err
	}
	process, ended := d.process, make(chan struct{})
	d.ended = ended
	go func() { process.Wait(); close(ended) }()
	written := func() bool {
		now, err := os.Stat(path)
		return err == nil && (old == nil || now.ModTime().After(old.ModTime()))
	}
	if !eventually(time.Minute, func() bool { return written() || !running(process.Process.Pid) }) || !written() {
		return fmt.Errorf("the demo ended, or wrote no demo.json within a minute; see %s.out", d.dir)
	}
	return nil
}

func (d *demo) stop(signal syscall.Signal) error {
	if d.ended == nil {
		return nil
	}
	d.process.Process.Signal(signal)
	select {
	case <-d.ended:
		return nil
	case <-time.After(30 * time.Second):
		d.process.Process.Kill()
		return fmt.Errorf("the demo outlived %v by 30 s", signal)
	}
}

// configure restarts the demo with these lines as the cluster file's settings.
func (d *demo) configure(settings string) error {
	if err := d.stop(syscall.SIGTERM); err != nil {
		return err
	}
	path := filepath.Join(d.dir, "cluster.toml")
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	before, after, _ := strings.Cut(string(text), "[settings]")
	if next := strings.Index(after, "\n["); next >= 0 {
		before += after[next:]
	}
	if err := os.WriteFile(path, []byte(before+"\n[settings]\n"+settings+"\n"), 0o644); err != nil {
		return err
	}
	return d.start()
}

func (d *demo) manifest() (m manifest) {
	text, _ := os.ReadFile(filepath.Join(d.dir, "demo.json"))
	json.Unmarshal(text, &m)
	seen := map[string]int{}
	for _, p := range m.Processes {
		if entry, name, _ := strings.Cut(p.Name, "/"); strings.HasPrefix(name, "gateway") && seen[entry] < len(m.All[entry]) {
			if name != "gateway" {
				m.Gateways[p.Name] = m.All[entry][seen[entry]]
			}
			seen[entry]++
		}
	}
	return m
}

var errHung = errors.New("it did not end in time")

// holdout runs the binary, and returns all that it printed.
func (d *demo) holdout(args ...string) (string, error) { return d.run(20*time.Second, "", args...) }

// run is holdout with a limit of its own, and with what the operator types.
func (d *demo) run(limit time.Duration, typed string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	c := exec.CommandContext(ctx, d.binary, args...)
	c.Stdin, c.WaitDelay = strings.NewReader(typed), time.Second
	out, err := c.CombinedOutput()
	if ctx.Err() != nil {
		err = errHung
	} else if errors.Is(err, exec.ErrWaitDelay) { // it exited with 0, and this program was too busy to see its pipe close
		err = nil
	}
	return string(out), err
}

func (d *demo) fault(words string) error {
	if out, err := d.holdout(append([]string{"fault", "--dir", d.dir}, strings.Fields(words)...)...); err != nil {
		return fmt.Errorf("fault %s: %w: %s", words, err, out)
	}
	return nil
}

func (d *demo) status() (s status, err error) {
	out, err := d.holdout("status", "--dir", d.dir, "--json")
	if err != nil {
		return s, fmt.Errorf("%w: %s", err, out)
	}
	err = json.Unmarshal([]byte(out), &s)
	return s, err
}

// dirs lists the folders of a place or a process.
func (d *demo) dirs(target string) (dirs []string) {
	for _, p := range d.manifest().Processes {
		if p.Name == target || strings.HasPrefix(p.Name, target+"/") {
			dirs = append(dirs, p.Dir)
		}
	}
	return dirs
}

// processes lists those of a place, or all of them for "". A prefix such as "store" narrows it.
func (d *demo) processes(place, prefix string) (names []string) {
	for _, p := range d.manifest().Processes {
		if at, name, _ := strings.Cut(p.Name, "/"); (place == "" || at == place) && strings.HasPrefix(name, prefix) {
			names = append(names, p.Name)
		}
	}
	return names
}

// places lists those that have such a process now: "log" for the sites, "gateway" for the entry points.
func (d *demo) places(process string) (places []string) {
	for _, name := range d.processes("", process) {
		places = append(places, path.Dir(name))
	}
	return places
}

func eventually(limit time.Duration, holds func() bool) bool {
	for end := time.Now().Add(limit); !holds(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}
