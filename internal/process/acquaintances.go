package process

import (
	"maps"
	"slices"
	"sync"

	"holdout/internal/cluster"
)

// Acquaintances are the logs and witnesses that a process has been connected with since it started.
// Each of them has run, and so must never be formatted. A nil pointer notes nothing.
type Acquaintances struct {
	mu  sync.Mutex
	met map[cluster.Process]bool
}

// Meet notes a peer that has passed the handshake.
func (a *Acquaintances) Meet(p cluster.Process) {
	if a == nil || p.Role() != cluster.RoleLog && p.Role() != cluster.RoleWitness {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.met == nil {
		a.met = map[cluster.Process]bool{}
	}
	a.met[p] = true
}

// List is in the order of their names.
func (a *Acquaintances) List() []cluster.Process {
	if a == nil {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Sorted(maps.Keys(a.met))
}
