package main

import (
	"encoding/json"
	"fmt"
	"os"
	"sync"
	"time"
)

// An op is one request and its reply. Times count from the start of the story.
type op struct {
	Work         string // the workload, which picks the judge
	Group        string // ops of one group share keys, accounts or ids
	Role         string
	Gateway      string
	Commands     []command
	Multi        bool
	Dialed       time.Duration // when its connection was opened
	Call, Return time.Duration
	Reply        reply
	Closed       bool // no reply came, and the gateway closed the connection in an orderly way
	GaveUp       bool // no reply came within the client's own timeout, so none was owed
}

func (o op) String() string {
	return fmt.Sprintf("%.150s at %s, %.3f-%.3f s: %.200s", fmt.Sprint(o.Commands), o.Gateway, o.Call.Seconds(), o.Return.Seconds(), o.Reply)
}

func (o op) wire() []command {
	if !o.Multi {
		return o.Commands
	}
	return append(append([]command{{"MULTI"}}, o.Commands...), command{"EXEC"})
}

func single(group, role string, c command) op {
	return op{Group: group, Role: role, Commands: []command{c}}
}

func multi(group, role string, commands ...command) op {
	return op{Group: group, Role: role, Commands: commands, Multi: true}
}

// The kinds of window.
const (
	siteLost      = "site lost"      // one site was lost at From, and nothing else happened until To
	leaderChoked  = "leader choked"  // the leader's links became too thin at From, and nothing else happened until To
	noQuorum      = "no quorum"      // no write may be acknowledged
	plannedWork   = "planned work"   // nothing failed, so no client may get an error
	gatewayStops  = "gateway stops"  // the gateway named by What got SIGTERM at From, and had ended by To
	gatewayDown   = "gateway down"   // the gateway named by What owes no answer
	gatewayKilled = "gateway killed" // its connections from before From are dead, though an idle client learns it later
)

// A window is a time in which the story knows what the cluster owes.
type window struct {
	Kind, What string
	From, To   time.Duration
}

// A history is all that the judges get.
type history struct {
	Ops         []op
	Windows     []window
	ClocksMoved bool

	mu     sync.Mutex
	began  time.Time
	clocks map[string]wallClock // by place
	faults []fault
}

func (h *history) now() time.Duration { return time.Since(h.began) }

func (h *history) add(ops ...op) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.Ops = append(h.Ops, ops...)
}

func (h *history) mark(w window) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.Windows = append(h.Windows, w)
}

// groups sorts one workload's ops by group. Those of one client keep their order.
func (h *history) groups(work string) map[string][]op {
	h.mu.Lock()
	defer h.mu.Unlock()
	groups := map[string][]op{}
	for _, o := range h.Ops {
		if o.Work == work {
			groups[o.Group] = append(groups[o.Group], o)
		}
	}
	return groups
}

// save writes a line for each window and each op.
func (h *history) save(path string) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	defer f.Close()
	out := json.NewEncoder(f)
	for _, w := range h.Windows {
		if err := out.Encode(w); err != nil {
			return err
		}
	}
	for _, o := range h.Ops {
		if _, err := fmt.Fprintln(f, o.Work, o.Group, o.Role, o); err != nil {
			return err
		}
	}
	return nil
}
