package admin

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/voting"
	"holdout/internal/voting/quorum"
)

// remedy turns a refusal into things to do. The refusal itself says how many of them are needed.
func (a answers) remedy(s Status, view *logapi.Status) string {
	if len(a.up) == 0 && len(a.denials) == 0 {
		return "Start the cluster. If it runs, this machine cannot reach its admin addresses."
	}
	outrun := a.outrunLogs(s)
	if a.allLogsBlank(s) && outrun == nil {
		return "Every log is empty. If the cluster is new, it was not formatted: stop it, empty its folders, and `holdout format` each log and witness. " +
			"If it has run before, format nothing, and see whether its disks are mounted."
	}
	var steps []string
	if a.suspended != nil || slices.ContainsFunc(slices.Collect(maps.Values(a.gateways)), a.awaitsRecovery) {
		steps = append(steps, "A forced recovery is unfinished, or its site is down: start that, run `holdout recover` again, or give it up with `holdout recover --abandon`.")
	} else if strings.Contains(view.Refusal, logapi.MissedRecovery) {
		return "A forced recovery has shut the old voters out. Start a site that has heard of it, or run `holdout recover` again, with --abandon if it never began."
	}
	if silent := slices.DeleteFunc(s.needed(view), func(p cluster.Process) bool { return a.up[p] || a.denies(p) }); len(silent) > 0 {
		steps = append(steps, "Start "+andProcesses(s.cluster, silent)+".")
	}
	if denying := slices.DeleteFunc(s.needed(view), func(p cluster.Process) bool { return !a.denies(p) }); len(denying) > 0 {
		steps = append(steps, "Copy the latest keys and users to "+andProcesses(s.cluster, denying)+".")
	}
	if cut := s.cutLinks(); cut != nil {
		steps = append(steps, "Mend the network: "+and(cut)+".")
	}
	if awaited := a.awaitedRedoLogs(s.cluster, view); awaited != nil {
		steps = append(steps, "Mend the disk of "+andProcesses(s.cluster, awaited)+", or take other work off it: see HoldoutWritesSlow in the runbooks.")
	}
	if stranded := a.strandedStores(s); stranded != nil {
		steps = append(steps, fmt.Sprintf("The last voter's log no longer reaches back to %s. Empty no store. If no other site can supply a copy, "+
			"`holdout recover` goes on from the stores: see \"The last log is lost\" in docs/maintenance.md.", andProcesses(s.cluster, stranded)))
	}
	if outrun != nil {
		steps = append(steps, fmt.Sprintf("The log of %s is empty, or older than its stores. Empty none of those. "+
			"If its own disk cannot be put back and no other voter can return, `holdout recover` goes on from the stores.", and(outrun)))
	} else if best := a.bestVoter(s); best != nil && best.Voting.Behind && best.Voting.Members.Sites != 0 && len(s.Vouchable) == 0 {
		steps = append(steps, fmt.Sprintf("Every voter's log runs, and even the longest, at %s, lacks what others have seen: old disks, or a log that has lost its end. "+
			"Empty nothing. If the newest disks, or a good copy of the last segment, cannot be put back, `holdout recover` goes on from what is left.", best.Site))
	} else if steps == nil && strings.Contains(view.Refusal, "`holdout recover`") {
		steps = append(steps, fmt.Sprintf("The log of %s is on an old disk, or has lost its end. Empty nothing. If no voter has more, and its newest disk "+
			"or a good copy of its last segment cannot be put back, `holdout recover` goes on from what is left.", view.Site))
	} else if len(s.Voters) == 1 && a.logs[s.Voters[0]] != nil && a.logs[s.Voters[0]].Voting.Members.Sites == 0 {
		steps = append(steps, fmt.Sprintf("The last voter, %s, runs with an empty log. Put its disks back if you can. "+
			"If not, `holdout recover` shows what is left elsewhere; or restore a backup.", s.Voters[0]))
	} else if m := view.Voting.Members; len(s.Vouchable) > 0 && (steps == nil || view.Voting.Doubted&(m.Voters.Loner()|m.Outgoing.Loner()) != 0) {
		steps = append(steps, fmt.Sprintf("Only you can know that no disk was rolled back. If so, run `holdout vouch %s`.", strings.Join(s.Vouchable, " ")))
	} else if len(s.Vouchable) > 0 {
		steps = append(steps, fmt.Sprintf("If you know that no disk was rolled back, `holdout vouch %s` will do instead.", strings.Join(s.Vouchable, " ")))
	} else if slices.ContainsFunc(s.Voters, func(site string) bool { return !s.Sites[site].LogUp && !s.Sites[site].logDenies }) {
		steps = append(steps, "If voters are gone for good, see HoldoutNotWritable in the runbooks.")
	}
	if stuck := a.unsuppliedStores(s); steps == nil && stuck != nil {
		steps = append(steps, fmt.Sprintf("No store that answers can supply %s. Empty nothing: bring back a site that has the data, "+
			"or see \"A damaged last copy\" in the runbooks.", andProcesses(s.cluster, stuck)))
	}
	if steps == nil && slices.ContainsFunc(slices.Collect(maps.Values(a.gateways)), func(g *gatewayapi.Status) bool { return strings.Contains(g.Reason, gatewayapi.LeaderIsBehind) }) {
		steps = append(steps, "The leader has not shown that it has what a gateway has answered, and may be on an old disk. Restart no gateway, since it would forget that. "+
			"Put the voters' newest disks back. If those disks are gone, `holdout recover` goes on from what is left.")
	}
	if steps == nil {
		return "All that is needed runs. If this lasts more than a few seconds, see HoldoutNotWritable in the runbooks."
	}
	return strings.Join(steps, " ")
}

// bestVoter is the voter whose log goes furthest, if every voter's answers and none leads. No other could be elected in its place.
func (a answers) bestVoter(s Status) (best *logapi.Status) {
	for _, site := range s.Voters {
		log := a.logs[site]
		if log == nil || log.Voting.Leading {
			return nil
		}
		if best == nil || best.Voting.Last.Before(log.Voting.Last) || best.Voting.Last == log.Voting.Last && !log.Voting.Behind {
			best = log
		}
	}
	return best
}

// allLogsBlank reports whether every log runs undamaged, and yet no process knows of any voter.
func (a answers) allLogsBlank(s Status) bool {
	return len(s.Voters) == 0 && !slices.ContainsFunc(s.siteNames(), func(site string) bool { return a.logs[site] == nil || a.logs[site].Damage != "" })
}

// outrunLogs names the voters, as far as they are known, whose own stores have applied what their log lacks.
func (a answers) outrunLogs(s Status) (sites []string) {
	for _, site := range s.siteNames() {
		outrun := slices.ContainsFunc(a.aheadOfTheirLog(s.cluster, site), func(p cluster.Process) bool { return !a.mistimed[p] })
		if outrun && s.Leader == "" && (len(s.Voters) == 0 || slices.Contains(s.Voters, site)) {
			sites = append(sites, site)
		}
	}
	return sites
}

// strandedStores are those of the only voter that have data, but from before its log begins.
func (a answers) strandedStores(s Status) (stores []cluster.Process) {
	if len(s.Voters) != 1 || a.logs[s.Voters[0]] == nil {
		return nil
	}
	for _, p := range s.cluster.Stores(s.Voters[0]) {
		if own := a.stores[p]; own != nil && own.Applied.Index >= voting.Restored.Index && own.Applied.Index < a.logs[s.Voters[0]].Base {
			stores = append(stores, p)
		}
	}
	return stores
}

// unsuppliedStores are those of the voters that are out of service, and whose copy is held up.
func (a answers) unsuppliedStores(s Status) (stores []cluster.Process) {
	for _, site := range s.Voters {
		for _, p := range s.cluster.Stores(site) {
			if own := a.stores[p]; own != nil && !own.Serving && own.HeldUp != "" && !own.NoRoom {
				stores = append(stores, p)
			}
		}
	}
	return stores
}

// needed lists the processes whose return could end a refusal. A site that was voted out cannot.
func (s Status) needed(view *logapi.Status) (needed []cluster.Process) {
	for _, p := range s.cluster.Processes() {
		switch role := p.Role(); {
		case view.Writable:
			if role == cluster.RoleGateway {
				needed = append(needed, p)
			}
		case role == cluster.RoleWitness && s.PanelVotes && slices.Contains(s.Panel, p.Place()),
			(role == cluster.RoleLog || role == cluster.RoleStore) && (len(s.Voters) == 0 || slices.Contains(s.Voters, p.Place())):
			needed = append(needed, p)
		}
	}
	return needed
}

// vouchable asks every log, since the best informed need not be the one that could be elected.
func (a answers) vouchable(c *cluster.Cluster) []string {
	var doubted quorum.HostSet
	for _, log := range a.logs {
		doubted |= log.Voting.Doubted
	}
	return placesOf(c, doubted)
}
