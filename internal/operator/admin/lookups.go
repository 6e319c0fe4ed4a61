package admin

import (
	"errors"
	"fmt"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/net/hostnames"
)

// addFailedLookup notes a process that could not be asked. It counts as down only if the name server says that its name is gone.
func (a *answers) addFailedLookup(p cluster.Process, err error) {
	a.lookups[p] = err
	if !errors.Is(err, hostnames.ErrNoSuchName) {
		a.unheard, a.late[p.Role()] = append(a.unheard, p), true
	}
}

func (a answers) whyUnheard(log cluster.Process) string {
	if a.lookups[log] != nil {
		return "its log's name could not be looked up"
	}
	return "there was no time to ask its log"
}

// withLookups puts failed lookups before all other advice, which assumes that those processes are down.
func (a answers) withLookups(c *cluster.Cluster, s Status) Status {
	unasked := slices.DeleteFunc(slices.Clone(c.Processes()), func(p cluster.Process) bool { return a.lookups[p] == nil })
	if len(unasked) == 0 {
		return s
	}
	advice := fmt.Sprintf("This machine could not ask %s (shown as down), since %v. Check its name servers.", andProcesses(c, unasked), a.lookups[unasked[0]])
	s.Concerns = append([]Concern{{Runbook: "HoldoutProcessDown", Text: advice}}, s.Concerns...)
	if !s.Writable {
		s.Remedy = advice + " Otherwise: " + s.Remedy
	}
	if s.Health == Healthy || len(a.up) == 0 {
		s.Health = Unknown
	}
	return s
}
