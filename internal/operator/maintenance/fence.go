package maintenance

import (
	"fmt"
	"slices"
	"strings"

	"holdout/internal/cluster"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// A fenceCheck says whether the last voters can still be a quorum, if only some processes shun them.
type fenceCheck struct {
	last   protocol.Bulletin // the last voting set that any survivor knows of
	voters quorum.HostSet    // its sites; none if no survivor knows
	loose  quorum.HostSet    // its hosts that are not told of the recovery
	unsure quorum.HostSet    // those that are told, but may have forgotten a change that let the voters do without them
	frail  quorum.HostSet    // those that would make the voters a quorum again by going back to an old disk
}

// mayGoOn reports whether the voters may be a quorum now, with no further fault.
func (f fenceCheck) mayGoOn() bool { return f.voters == 0 || f.last.CouldGoOn(f.loose|f.unsure) }

// holds reports whether they are no quorum, whichever one disk goes back afterwards.
func (f fenceCheck) holds() bool { return !f.mayGoOn() && f.frail == 0 }

// checkFence takes it that the told processes shun the old voters, and that the destroyed hosts never run again.
func (r *Recovery) checkFence(told map[cluster.Process]*cluster.Cluster, destroyed quorum.HostSet) fenceCheck {
	last := lastKnown(r.traces(r.founder)).Bulletin
	f := fenceCheck{last: last, voters: last.Voters.Sites | last.Outgoing.Sites}
	hosts := last.Electors() &^ destroyed
	for h := range hosts.All() {
		if voter := r.layout.VoterAt(h); told[voter] == nil {
			f.loose |= quorum.Hosts(h)
		} else if !r.remembers(voter) {
			f.unsure |= quorum.Hosts(h)
		}
	}
	for h := range (hosts &^ f.loose).All() {
		// Voters do not fear a fence if they hear all sites, as they may if the founder alone was told.
		heedless := r.layout.VoterAt(h) == r.founder && !r.anotherLogIn(told)
		if last.CouldRevive(f.loose|f.unsure, h) || heedless && last.CouldGoOn(f.loose|f.unsure|quorum.Hosts(h)) {
			f.frail |= quorum.Hosts(h)
		}
	}
	return f
}

// fence says what the old voters could still do, if only the told processes shun them.
func (r *Recovery) fence(told map[cluster.Process]*cluster.Cluster, verb string) string {
	f := r.checkFence(told, 0)
	if f.voters == 0 {
		return "No survivor knows who the last voters were, so they CANNOT BE FENCED.\n" +
			"Whatever they acknowledge will be lost too. Make sure that they are off."
	}
	gateways := slices.DeleteFunc(r.known(cluster.RoleGateway), func(gateway cluster.Process) bool { return told[gateway] != nil })
	who := fmt.Sprintf("The last voters that any survivor knows of (%s)", strings.Join(r.places(f.voters), ", "))
	switch {
	case f.last.CouldGoOn(f.loose):
	case f.mayGoOn():
		return fmt.Sprintf("%s MAY NOT BE FENCED: that rests on %s, whose disks may be empty or old.\n"+
			"They may have gone on without those, and whatever they acknowledge will be lost too. Make sure that they are off.",
			who, strings.Join(r.places(f.unsure), ", "))
	case f.frail != 0:
		return fmt.Sprintf("%s MAY NOT STAY FENCED: they are a quorum again if one of %s is, or goes, back on an old disk.\n"+
			"Whatever they acknowledge then will be lost too. Make sure that they are off.",
			who, strings.Join(r.places(f.frail), ", "))
	default:
		return fmt.Sprintf("%s %s fenced: they are no quorum without the witnesses and sites that answer,\n"+
			"even if one of those goes back to an old disk. Switch them off all the same.", who, verb)
	}
	text := fmt.Sprintf("%s CANNOT BE FENCED: %s are out of reach, and a quorum by themselves.\n", who, strings.Join(r.places(f.loose), ", "))
	if len(gateways) == 0 {
		text += fmt.Sprintf("Every gateway that a survivor knows of (%s) answers, and will shun them.\n", entriesOf(r.known(cluster.RoleGateway)))
	} else {
		text += fmt.Sprintf("If they run, they can take writes through the gateway at %s until they hear from a recovered site.\n", entriesOf(gateways))
	}
	// A quorum can change the layout, so no survey can rule this out.
	return text + "They can serve any gateway that was added without a survivor hearing of it.\n" +
		"Whatever they acknowledge will be lost too. Make sure that they are off."
}

func (r *Recovery) anotherLogIn(told map[cluster.Process]*cluster.Cluster) bool {
	return slices.ContainsFunc(r.layout.Logs(), func(log cluster.Process) bool { return log != r.founder && told[log] != nil })
}

// remembers reports whether a log or a witness is known to have all that it ever agreed to.
func (s *survivors) remembers(voter cluster.Process) bool {
	if w, ok := s.witnesses[voter]; ok {
		return !w.Voting.Suspect && w.Voting.Bulletin.Voters.Sites != 0
	}
	status, ok := s.statuses[voter]
	return ok && !status.Voting.Suspect && s.logs[voter].Bulletin.Voters.Sites != 0
}

func entriesOf(gateways []cluster.Process) string {
	var entries []string
	for _, gateway := range gateways {
		if !slices.Contains(entries, gateway.Place()) {
			entries = append(entries, gateway.Place())
		}
	}
	return strings.Join(entries, ", ")
}
