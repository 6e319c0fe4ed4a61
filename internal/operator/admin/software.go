package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/format"
)

// Software says who runs what.
type Software struct {
	Format    format.Version              `json:"format"`    // the active one
	Processes map[cluster.Process]Running `json:"processes"` // those that answer

	cluster *cluster.Cluster
}

// Running is what one process runs.
type Running struct {
	format.Build
	Format format.Version `json:"format"` // the active one, as far as it has heard
}

// check refuses a process that says that it runs in a format below format.Oldest.
func (r Running) check(p cluster.Process) error {
	if r.Format == 0 {
		return nil
	}
	return format.CheckRunning(string(p), r.Format)
}

func (a answers) software(c *cluster.Cluster) Software {
	s := Software{Format: c.Format, Processes: a.running, cluster: c}
	var heard format.Version
	for _, r := range a.running {
		heard = max(heard, r.Format)
	}
	if heard > s.Format || heard != 0 && heard < format.Oldest { // a cluster file never reads as older than that
		s.Format = heard
	}
	return s
}

// newest is the latest format that any process speaks.
func (s Software) newest() format.Version {
	newest := s.Format
	for _, r := range s.Processes {
		newest = max(newest, r.Newest)
	}
	return newest
}

// Next is the format at which an upgrade ends, or the reason why it cannot be made active yet.
// Ignored are regions, places or processes that need not answer. One that does answer always counts.
func (s Software) Next(ignored []string) (format.Version, error) {
	next := s.newest()
	if old := s.lacking(next); old != "" {
		return 0, fmt.Errorf("format %d is unknown to %s; install the new release there", next, old)
	}
	silent := s.names(func(p cluster.Process) bool {
		_, answers := s.Processes[p]
		return !answers && !slices.ContainsFunc(ignored, func(name string) bool { return slices.Contains(s.cluster.ProcessesOf(name), p) })
	})
	if silent != "" {
		return 0, fmt.Errorf("there is no answer from %s; start each, or name with --ignore whatever is known to stay away", silent)
	}
	return next, format.Check(next)
}

func (s Software) lacking(v format.Version) string {
	return s.names(func(p cluster.Process) bool {
		r, answers := s.Processes[p]
		return answers && r.Newest < v
	})
}

// names lists the processes of which something holds. It is empty if there are none.
func (s Software) names(holds func(cluster.Process) bool) string {
	return andProcesses(s.cluster, slices.DeleteFunc(s.cluster.Processes(), func(p cluster.Process) bool { return !holds(p) }))
}

// builds lists those that are running, the oldest first.
func (s Software) builds() []format.Build {
	seen := map[format.Build]bool{}
	for _, r := range s.Processes {
		seen[r.Build] = true
	}
	return slices.SortedFunc(maps.Keys(seen), func(a, b format.Build) int {
		return cmp.Or(cmp.Compare(a.Newest, b.Newest), cmp.Compare(a.String(), b.String()))
	})
}

func (s Software) String() string {
	var parts []string
	builds := s.builds()
	for _, b := range builds {
		text := fmt.Sprint("holdout ", b)
		if len(builds) > 1 {
			text += " on " + s.names(func(p cluster.Process) bool { return s.Processes[p].Build == b })
		}
		parts = append(parts, text)
	}
	return notes(append(parts, fmt.Sprint("format ", s.Format))...)
}

func (list *concerns) addSoftware(s Software) {
	const unfinished = "HoldoutUpgradeUnfinished"
	older := s.names(func(p cluster.Process) bool { return s.Processes[p].check(p) != nil })
	switch shutOut, next := s.lacking(s.Format), s.newest(); {
	case older != "":
		list.loss("HoldoutReleaseTooOld", "This release refuses %s, whose active format is below %d. %s.", older, format.Oldest, format.WaysToUpgrade)
	case shutOut != "":
		list.loss("HoldoutReleaseTooOld", "The active format, %d, is unknown to %s, which the others therefore refuse. Install the new release there.", s.Format, shutOut)
	case next > s.Format && s.lacking(next) == "":
		list.notice(unfinished, "Every process that answers speaks format %d. Run `holdout finish-upgrade` once you are sure that you will not go back.", next)
	case len(s.builds()) > 1:
		list.notice(unfinished, "The processes run different releases. Go on with the upgrade, or go back.")
	}
}
