package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"holdout/internal/cluster"
	"holdout/internal/lognode"
	"holdout/internal/voting"
)

// Status is the state of the whole cluster. Scripts rely on its JSON form.
type Status struct {
	Cluster string `json:"cluster"`
	// Writable means that some gateway could have a write acknowledged now.
	Writable bool        `json:"writable"`
	Reason   string      `json:"reason,omitempty"` // why not
	Leader   string      `json:"leader"`           // empty if there is none
	Term     voting.Term `json:"term"`
	// Voters is the last committed voting set, as far as any process that answered knows.
	Voters           []string               `json:"voters"`
	Panel            []string               `json:"panel"`
	VotingSetChanges uint64                 `json:"voting_set_changes"`
	Writes           uint64                 `json:"writes"` // since the cluster was made
	Sites            map[string]SiteStatus  `json:"sites"`
	Entries          map[string]EntryStatus `json:"entries"`
	Events           []lognode.Event        `json:"events"` // the latest decisions, oldest first
}

// SiteState is a site's part in the cluster.
type SiteState string

// A site is down if its log does not answer, or if a working leader cannot hear it.
const (
	Voting     SiteState = "voting"
	CatchingUp SiteState = "catching-up"
	Down       SiteState = "down"
)

// SiteStatus describes one site.
type SiteStatus struct {
	Rank      int       `json:"rank"` // from 1
	State     SiteState `json:"state"`
	LagWrites uint64    `json:"lag_writes"` // acknowledged writes that its slowest store lacks
	Stores    int       `json:"stores"`
	StoresUp  int       `json:"stores_up"`
	Problem   string    `json:"problem,omitempty"`
}

// EntryStatus describes one entry point.
type EntryStatus struct {
	Address   string `json:"address"` // for clients
	GatewayUp bool   `json:"gateway_up"`
	WitnessUp bool   `json:"witness_up"`
	Writable  bool   `json:"writable"`
	Problem   string `json:"problem,omitempty"`
}

func (a answers) sumUp(c *cluster.Cluster) Status {
	view := a.bestInformed(c)
	a.correctOutdated(c, view)
	s := Status{
		Cluster:          c.Name,
		Term:             view.Voting.Term,
		Voters:           sorted(view.Voters),
		Panel:            sorted(view.Panel),
		VotingSetChanges: view.Voting.Changes,
		Writes:           view.Writes,
		Sites:            map[string]SiteStatus{},
		Entries:          map[string]EntryStatus{},
		Events:           append([]lognode.Event{}, view.Events...),
	}
	if view.Voting.Leading {
		s.Leader = view.Site
	}
	for i, site := range c.Sites {
		s.Sites[site.Name] = a.site(c, site.Name, i+1, view)
	}
	for _, entry := range c.Entries {
		s.Entries[entry.Name] = a.entry(entry, view)
		s.Writable = s.Writable || s.Entries[entry.Name].Writable
	}
	if !s.Writable {
		s.Reason = strings.Join(append([]string{a.whyNotWritable(view)}, a.ailmentsAt(c, s.Voters...)...), "; ")
	}
	return s
}

// bestInformed picks the log whose word counts. A leader under its lease is
// current by construction. Failing that, the newest voting set wins, since a
// dropped site, or a deposed leader, goes on believing in the set it last saw.
func (a answers) bestInformed(c *cluster.Cluster) *lognode.Status {
	var logs []*lognode.Status
	for _, site := range c.Sites {
		if log, ok := a.logs[site.Name]; ok {
			logs = append(logs, log)
		}
	}
	if len(logs) == 0 {
		return &lognode.Status{Refusal: "no site answers"}
	}
	return slices.MaxFunc(logs, func(x, y *lognode.Status) int {
		return cmp.Or(
			compareBools(x.Writable, y.Writable),
			cmp.Compare(x.Voting.Term, y.Voting.Term),
			compareBools(x.Voting.Leading, y.Voting.Leading),
			cmp.Compare(x.Voting.Changes, y.Voting.Changes),
			cmp.Compare(x.Voting.Last.Index, y.Voting.Last.Index),
		)
	})
}

// correctOutdated covers the worst case, in which all who voted last are down and
// only sites dropped earlier answer. The gateways recall what the last leader said.
func (a answers) correctOutdated(c *cluster.Cluster, view *lognode.Status) {
	for _, gateway := range a.gateways {
		last := gateway.Roster
		if view.Writable || last.Voters == 0 || len(view.Voters) > 0 && last.Changes <= view.Voting.Changes {
			continue
		}
		view.Voters, view.Panel = placesOf(c, last.Voters), placesOf(c, last.Panel)
		view.Voting.Changes, view.Voting.Leading = last.Changes, false
		view.Refusal = fmt.Sprintf("no site that answers is known to be current; service resumes when enough of the last voting set return (%s)",
			strings.Join(view.Voters, ", "))
	}
}

func placesOf(c *cluster.Cluster, hosts voting.HostSet) []string {
	var places []string
	for h := range hosts.All() {
		places = append(places, c.VoterAt(h).Place())
	}
	return places
}

func (a answers) site(c *cluster.Cluster, name string, rank int, view *lognode.Status) SiteStatus {
	seen := view.Sites[name]
	site := SiteStatus{Rank: rank, State: CatchingUp, LagWrites: seen.LagWrites, Problem: seen.Problem}
	for _, store := range c.Stores(name) {
		site.Stores++
		if a.up[store] {
			site.StoresUp++
		}
	}
	own, answered := a.logs[name]
	if answered && own.Sites[name].Whole {
		// The site's own word is fresher than reports that cross a slow or cut link.
		site.LagWrites = view.Writes - min(view.Writes, own.Sites[name].Writes)
	}
	switch {
	case !answered:
		site.State, site.Problem = Down, "its log does not answer"
	case view.Writable && name != view.Site && !seen.InTouch:
		site.State, site.Problem = Down, "running, but out of the leader's reach"
	case slices.Contains(view.Voters, name):
		site.State = Voting
	}
	if ailments := a.ailmentsAt(c, name); ailments != nil {
		site.Problem = strings.Join(ailments, "; ")
	}
	return site
}

// ailmentsAt quotes processes on their own data. Others see only that they do not serve.
func (a answers) ailmentsAt(c *cluster.Cluster, sites ...string) (ailments []string) {
	for _, p := range c.Processes() {
		if a.ailments[p] != "" && slices.Contains(sites, p.Place()) {
			ailments = append(ailments, fmt.Sprintf("%s: %s", p, a.ailments[p]))
		}
	}
	return ailments
}

func (a answers) entry(e cluster.Entry, view *lognode.Status) EntryStatus {
	gateway, answered := a.gateways[e.Name]
	entry := EntryStatus{Address: e.Client, GatewayUp: answered, WitnessUp: a.up[cluster.WitnessAt(e.Name)]}
	switch {
	case !answered:
		entry.Problem = "its gateway does not answer"
	case !gateway.Writable && !view.Writable:
		entry.Problem = "waits for a leader that takes writes"
	case !gateway.Writable:
		entry.Problem = gateway.Reason
	case !view.Writable || gateway.Leader != view.Site:
		entry.Problem = fmt.Sprintf("waits for %s, which takes no writes", gateway.Leader)
	default:
		entry.Writable = true
	}
	return entry
}

func (a answers) whyNotWritable(view *lognode.Status) string {
	switch {
	case view.Writable && len(a.gateways) == 0:
		return "no gateway answers"
	case view.Writable:
		return "no gateway is in touch with the leader, " + view.Site
	case view.Voting.Leading:
		return view.Site + " leads, but refuses writes: " + view.Refusal
	}
	return view.Refusal
}

// sorted never gives nil, which JSON would show as null.
func sorted(names []string) []string {
	names = append([]string{}, names...)
	slices.Sort(names)
	return names
}

func compareBools(x, y bool) int {
	switch {
	case x == y:
		return 0
	case x:
		return 1
	}
	return -1
}
