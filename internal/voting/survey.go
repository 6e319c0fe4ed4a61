package voting

import (
	"time"

	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// A Policy says which site should lead, and which hosts should have seats. It must be a pure function.
//
// The core takes its answer as advice. It gives a seat only to a host that has earned one, hands the lead only
// to a current voter, and makes every change by joint consensus. So a bad policy can cost time and spare copies, but no answer.
type Policy func(*Survey) Advice

// A Survey is all that one site knows of the cluster's condition.
type Survey struct {
	Leader           quorum.Host // zero before an election
	Voters, Outgoing quorum.Half
	Sites            quorum.HostSet // the other hosts are witnesses
	Regions          quorum.Regions `json:",omitempty"`

	Fit        quorum.HostSet // in touch with the leader, and keeping up
	Eligible   quorum.HostSet // those that have a seat, and those that are healthy and may earn one
	Contenders quorum.HostSet // the voters that may be given the lead
	Holed      quorum.HostSet // sites whose stores are missing or behind
	WhyHoled   string         `json:",omitempty"` // what the leader has, if it is one of those
	Cold       quorum.HostSet // sites whose stores are filling their caches
	Starved    quorum.HostSet `json:",omitempty"` // sites that are kept from running, unless the load is to blame: see slowparts.go
	Suspects   quorum.HostSet
	Voteless   quorum.HostSet `json:",omitempty"` // witnesses that answer the leader, but would elect no successor
	Standbys   quorum.HostSet `json:",omitempty"` // the twins without a vote that are healthy, current and whole; none is Eligible

	Reach map[quorum.Host]protocol.Reach // each site's latest word on its links
	Disks map[quorum.Host]time.Duration  // how long each host's syncs take now
	Lateness
	Demand protocol.Demand
	// ThinBelow is the rate from which a link is sound, whatever the demand. If it is zero, every limit counts.
	ThinBelow uint64                 `json:",omitempty"`
	Noise     time.Duration          // how much queues add to round trips; a smaller difference means nothing
	Names     map[quorum.Host]string `json:"-"`
}

// Named lists hosts by their names.
func (s *Survey) Named(hosts quorum.HostSet) string { return (&Config{Names: s.Names}).names(hosts) }

// Advice is a policy's answer.
type Advice struct {
	Ranking []quorum.Host          // the contenders, best first
	Rivals  []Rival                // those of them that are clearly better than the leader, best first
	Without map[quorum.Host]string // the eligible hosts that should have no seat under this leader, and why
	Worse   quorum.HostSet         // the contenders whose links or disks are worse than the leader's
	Spare   quorum.HostSet         // the voters with a hole whose seats it could do without
}

// A Rival is a site that should lead instead.
type Rival struct {
	Host   quorum.Host
	Reason string
	Urgent bool // requests go unserved, or seats would be lost, until it does
	// Outside says that its advantage lies only in its links to entry points, and is no more than a thief at one can feign.
	Outside bool
	// ForSpeed says that its only advantage is a slightly shorter wait, which no fault explains.
	ForSpeed bool
}

// Survey is the zero value unless this site leads. It shares nothing that the core will modify.
func (n *Node) Survey() Survey {
	l, m := n.lead, &n.members
	if l == nil {
		return Survey{}
	}
	s := n.survey(n.hears())
	s.Leader, s.Fit, s.Eligible, s.Contenders = n.cfg.Host, s.Fit&l.verdict.fit, n.eligible(), m.Voters.Sites.Where(n.mayLead)
	if !m.Joint() && (m.Voters.Sites&s.Fit).Without(n.cfg.Host).Where(func(h quorum.Host) bool { return l.peers[h].knows < m.Index }) != 0 {
		s.Outgoing = l.left // a voter that has not heard of the change would still need it
	}
	s.Standbys, s.Voteless = n.readyStandbys(), n.voteless()
	s.Suspects = s.Fit.Where(func(h quorum.Host) bool { return l.peers[h].suspect })
	s.Cold = n.cfg.Sites.Where(func(h quorum.Host) bool { return l.peers[h].copy.Cold })
	if s.Holed = n.cfg.Sites.Where(n.holed); s.Holed.Has(s.Leader) {
		s.WhyHoled = n.whyIncomplete(s.Leader)
	}
	return s
}

// survey is the part that any site knows, of the given hosts.
func (n *Node) survey(fit quorum.HostSet) Survey {
	m := &n.members
	s := Survey{
		Voters: m.Voters, Outgoing: m.Outgoing, Sites: n.cfg.Sites | m.Sites, Fit: fit, Eligible: m.Voters.Sites | m.Voters.Panel,
		Reach: map[quorum.Host]protocol.Reach{n.cfg.Host: n.reach()}, Disks: map[quorum.Host]time.Duration{n.cfg.Host: n.syncs.Latency(n.awake, n.diskWait())},
		Demand: n.measured.Demand, ThinBelow: n.cfg.Timing.ThinBelow(), Lateness: n.late, Noise: n.noise(), Names: n.cfg.Names, Regions: n.cfg.Regions,
	}
	for h := range n.others().All() {
		s.Disks[h] = n.links[h].disk
		if gossip := n.gossip(h); gossip != nil {
			s.Reach[h] = gossip.Reach
		}
	}
	if !n.starvedByLoad() {
		s.Starved = n.cfg.Sites.Where(n.starved)
	}
	return s
}

// ranking is the voters in the order in which they should stand for election.
func (n *Node) ranking() []quorum.Host {
	s := n.survey(n.hears())
	s.Contenders = s.Voters.Sites &^ (n.members.Drained | n.members.Retired)
	s.Holed = s.Contenders.Where(func(h quorum.Host) bool { return !s.Reach[h].Whole })
	gone := n.givenUp()
	s.Eligible, s.Contenders = s.Eligible&^gone, s.Contenders&^gone
	for h, reach := range s.Reach {
		reach.Hears &^= gone
		s.Reach[h] = reach
	}
	return n.advise(&s).Ranking
}

// givenUp is the leader if it is overdue. All reckon without it, though some may not yet count it as silent.
func (n *Node) givenUp() quorum.HostSet {
	if n.leaderOverdue() {
		return quorum.Hosts(n.leader)
	}
	return 0
}

func (n *Node) advise(s *Survey) Advice {
	if n.cfg.Policy == nil {
		return Advice{}
	}
	return n.cfg.Policy(s)
}

// adviceState is the leader's latest advice, and since when each part of it has stood.
type adviceState struct {
	Advice
	given    time.Duration
	members  logpos.Index
	eligible quorum.HostSet

	better, urgent, unwanted, worse, spare [quorum.MaxHost + 1]streak
	why                                    [quorum.MaxHost + 1]string // the reason for Without, as of when each host was last eligible
	contested                              streak                     // by an urgent rival that is in touch
}

// consultEvery is how often a leader asks the policy, unless a seat is in question.
// The policy searches through arrangements, which is too costly for each tick, and its input changes only with the probes.
const consultEvery = 100 * time.Millisecond

func (n *Node) consult() {
	c := &n.lead.advice
	if n.awake-c.given < consultEvery && c.members == n.members.Index && c.eligible == n.eligible() {
		return
	}
	s := n.Survey()
	c.Advice, c.given, c.members, c.eligible = n.advise(&s), n.awake, n.members.Index, s.Eligible
	var better, urgent quorum.HostSet
	for _, r := range c.Rivals {
		if better = better.With(r.Host); r.Urgent && !(r.Outside && n.restless()) {
			urgent = urgent.With(r.Host)
		}
	}
	// Either end of a bad link may go, and the advice can waver between them. That must not put it off for ever.
	misseated := (s.Voters.Sites | s.Voters.Panel).Where(func(h quorum.Host) bool { _, unwanted := c.Without[h]; return unwanted }) != 0
	c.contested.note(urgent&n.hears() != 0, n.awake)
	for h := range n.others().All() {
		why, unwanted := c.Without[h]
		if s.Eligible.Has(h) {
			c.why[h] = why
		}
		c.better[h].note(better.Has(h), n.awake)
		c.urgent[h].note(urgent.Has(h), n.awake)
		c.unwanted[h].noteOrPause(unwanted, misseated, n.awake)
		c.worse[h].note(c.Worse.Has(h), n.awake)
		c.spare[h].note(c.Spare.Has(h), n.awake)
	}
}

// streak times how long something has been so without a break.
type streak struct {
	so     bool
	since  time.Duration
	paused time.Duration // how long it had lasted
}

func (s *streak) note(so bool, now time.Duration) { s.noteOrPause(so, false, now) }

// noteOrPause carries on after a break, if that was a pause throughout.
func (s *streak) noteOrPause(so, pause bool, now time.Duration) {
	switch {
	case so && !s.so:
		*s = streak{so: true, since: now - s.paused}
	case !so && !pause:
		*s = streak{}
	case !so && s.so:
		*s = streak{paused: now - s.since}
	}
}

func (s *streak) lasted(least, now time.Duration) bool { return s.so && now-s.since >= least }
