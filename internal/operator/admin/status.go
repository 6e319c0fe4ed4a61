package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/api/scrubapi"
	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/voting/quorum"
)

// Status is the state of the whole cluster. Scripts rely on its JSON form.
type Status struct {
	Cluster string    `json:"cluster"`
	Time    time.Time `json:"time"`
	Health  Health    `json:"health"`
	// Writable means that some gateway could have a write acknowledged now.
	Writable bool   `json:"writable"`
	Reason   string `json:"reason,omitempty"` // why not
	Remedy   string `json:"remedy,omitempty"` // what an operator can do about that
	// Vouchable are restarted hosts that alone keep writes refused, because their disks might be old.
	Vouchable []string `json:"vouchable,omitempty"`
	// CanLose is how many more sites can be lost, whichever they are, one at a
	// time and 15 s apart. Downfall is a series of one more that could stop writes.
	// Where there are regions, each loss may be of a whole region, and Downfall names those.
	CanLose  int      `json:"can_lose"`
	Downfall []string `json:"downfall"`
	// CanLoseSites is CanLose if only sites are lost, each without the rest of its region.
	CanLoseSites int       `json:"can_lose_sites"`
	Concerns     []Concern `json:"concerns"`

	Leader string `json:"leader"` // empty if there is none
	// Term is the leader's, or else the last that is known to have had one. It is as logpos.Term shows it, like Layout and the terms in History.
	Term uint64 `json:"term"`
	// Voters is the last committed voting set, as far as any process that answered knows.
	Voters             []string                `json:"voters"`
	Panel              []string                `json:"panel"`
	PanelVotes         bool                    `json:"panel_votes"` // with an odd number of sites but 1, it only stands by
	VotingSetChanges   uint64                  `json:"voting_set_changes"`
	Writes             uint64                  `json:"writes"` // since the cluster was made
	Sites              map[string]SiteStatus   `json:"sites"`
	Entries            map[string]EntryStatus  `json:"entries"`
	Regions            map[string]RegionStatus `json:"regions,omitempty"`
	Links              []Link                  `json:"links"`
	History            []logapi.Milestone      `json:"history"`   // the latest, oldest first: see History for all
	Events             []logapi.Event          `json:"events"`    // of the best informed log since it started, oldest first
	Layout             uint64                  `json:"layout"`    // its version
	LeadKept           bool                    `json:"lead_kept"` // by `holdout handover`, so that it does not move for speed
	Scrub              scrubapi.Status         `json:"scrub"`
	Software           Software                `json:"software"`
	CertificatesExpire time.Time               `json:"certificates_expire,omitzero"` // the first of them
	// HoldsSlowed means that most places are out of touch, so that holds expire up to a tenth late.
	HoldsSlowed bool `json:"holds_slowed,omitempty"`

	IDRetention      logapi.RetentionStatus `json:"id_retention,omitzero"`
	PostingRetention logapi.RetentionStatus `json:"posting_retention,omitzero"`
	// Importing means that only `holdout import` and RESEND AT may write accounts and holds. Expiry is then paused too.
	Importing bool `json:"importing,omitempty"`
	// ExpiryPaused means that no hold expires until `holdout resume-expiry`.
	ExpiryPaused bool         `json:"expiry_paused,omitempty"`
	Backup       BackupStatus `json:"backup,omitzero"`

	outlook logapi.Outlook
	cluster *cluster.Cluster

	newerLayoutAt cluster.Process
	denial        error
	undecided     bool // see Unknown
}

// NewerLayoutAt names a log whose layout is newer than the one that this status covers, or is empty.
func (s Status) NewerLayoutAt() cluster.Process { return s.newerLayoutAt }

func (a answers) newerLayoutAt(c *cluster.Cluster) (at cluster.Process) {
	newest := c.Version
	for _, site := range c.Sites {
		if log := a.logs[site.Name]; log != nil && log.Layout > newest {
			at, newest = cluster.LogAt(site.Name), log.Layout
		}
	}
	return at
}

// Health is the first word of the answer.
type Health string

// A cluster is degraded while it has less redundancy than it was built with.
const (
	Healthy     Health = "healthy"
	Degraded    Health = "degraded"
	NotWritable Health = "not-writable"
	Unknown     Health = "unknown" // no way to write was seen, but the processes that could show one did not answer in time; or see Incomplete
)

func (a answers) sumUp(c *cluster.Cluster) Status {
	view := a.bestInformed(c)
	a.correctOutdated(c, view)
	a.discountEnded(c, view)
	s := Status{
		Cluster: c.Name, Time: time.Now(), Downfall: []string{},
		Term: a.lastLed().Shown(), Voters: sorted(view.Voters), Panel: sorted(view.Panel),
		PanelVotes:       quorum.PanelVotes(len(view.Voters)),
		VotingSetChanges: view.Voting.Changes,
		Writes:           view.Writes,
		Sites:            map[string]SiteStatus{},
		Entries:          map[string]EntryStatus{},
		Links:            a.links(c),
		History:          a.history(),
		Events:           append([]logapi.Event{}, view.Events...),
		Layout:           logpos.Term(c.Version).Shown(), LeadKept: view.Voting.Kept, Scrub: view.Scrub,
		Software: a.software(c), HoldsSlowed: view.HoldsSlowed,
		outlook: view.Outlook, cluster: c, newerLayoutAt: a.newerLayoutAt(c),
	}
	if view.Voting.Leading {
		s.Leader, s.Term = view.Site, view.Voting.Term.Shown()
	}
	for _, p := range c.Processes() {
		if g := a.gateways[p]; g != nil && a.writesThroughUnseenLeader(g, view) {
			s.Leader = g.Leader
		}
	}
	for i, site := range c.Sites {
		s.Sites[site.Name] = a.site(c, site, i+1, view)
	}
	for i, entry := range c.Entries {
		s.Entries[entry.Name] = a.entry(entry, i+1, view)
		s.Writable = s.Writable || s.Entries[entry.Name].Writable
	}
	s.Writable = s.Writable && a.awaitedRedoLogs(c, view) == nil // a gateway notices that only while it has a write under way
	s.Regions = s.regions()
	if s.Writable && view.Writable { // only the leader knows the margin
		s.CanLose, s.CanLoseSites, s.Downfall = view.CanLose(), view.CanLoseSites(), append(s.Downfall, view.Downfall...)
	} else if !s.Writable {
		s.Reason = strings.Join(append([]string{a.whyNotWritable(c, view)}, a.ailmentsAt(c, s.Voters...)...), "; ")
		s.Vouchable = a.vouchable(c)
		s.Remedy = a.remedy(s, view)
		if split, ok := a.split(s); ok {
			s.Reason, s.Remedy, s.Vouchable = split.reason(), split.remedy(), nil
		}
		if s.undecided = a.mayBeWritable(view); s.undecided {
			s.Remedy = "If this machine is only far from the gateways, or cut off, they may be taking writes: ask again from one that is near them. Otherwise: " + s.Remedy
		}
	}
	s.IDRetention, s.PostingRetention, s.ExpiryPaused, s.Importing = view.IDRetention, view.PostingRetention, view.ExpiryPaused, view.Importing
	s.Backup = a.backup(c)
	s.CertificatesExpire = a.firstExpiry()
	s.Concerns = append(append(s.concerns(), a.slowParts(c, view)...), a.keyConcerns(c, s.Time)...)
	s.Concerns = append(s.Concerns, a.trailConcerns(c, s.Writable)...)
	s.Health = s.health()
	if denying := slices.Sorted(maps.Keys(a.denials)); len(denying) > 0 && len(a.up) == 0 {
		s.denial = a.denials[denying[0]]
	}
	s = a.withLookups(c, s)
	rushed := slices.DeleteFunc(slices.Clone(c.Processes()), func(p cluster.Process) bool { return !slices.Contains(a.unheard, p) || a.lookups[p] != nil })
	if len(rushed) > 0 {
		return s.Incomplete(andProcesses(c, rushed) + " (shown as down)")
	}
	return s
}

// Incomplete is for a status that lacks some processes because the cluster file did. It can then be neither healthy nor unwritable.
func (s Status) Incomplete(lacks string) Status {
	advice := "Your cluster file is out of date, which left no time to ask " + lacks + ". Renew it with `holdout layout`."
	s.Concerns = append([]Concern{{Runbook: "HoldoutProcessDown", Text: advice}}, s.Concerns...)
	if !s.Writable {
		s.Remedy, s.Vouchable = advice, nil
	}
	if s.Health != Degraded {
		s.Health = Unknown
	}
	return s
}

// Denial is why a process has refused the login, if no other has taken it.
func (s Status) Denial() error { return s.denial }

func (s Status) health() Health {
	switch {
	case s.undecided:
		return Unknown
	case !s.Writable:
		return NotWritable
	case slices.ContainsFunc(s.Concerns, func(c Concern) bool { return c.Degrades }):
		return Degraded
	}
	return Healthy
}

// bestInformed picks the log whose word counts. A writable leader has just been
// confirmed by a quorum. Failing that, the newest voting set wins, since a
// dropped site, or a deposed leader, goes on believing in the set it last saw.
func (a answers) bestInformed(c *cluster.Cluster) *logapi.Status {
	var logs []*logapi.Status
	for _, site := range c.Sites {
		if log, ok := a.logs[site.Name]; ok {
			logs = append(logs, log)
		}
	}
	if len(logs) == 0 {
		return &logapi.Status{Refusal: "no site answers"}
	}
	return slices.MaxFunc(logs, func(x, y *logapi.Status) int {
		return cmp.Or(
			compareBools(x.Writable, y.Writable),
			cmp.Compare(x.Voting.Term, y.Voting.Term),
			compareBools(x.Voting.Leading, y.Voting.Leading),
			cmp.Compare(x.Voting.Changes, y.Voting.Changes),
			cmp.Compare(x.Voting.Last.Index, y.Voting.Last.Index),
		)
	})
}

// lastLed is the latest term in which anybody who answers knows of a leader, and so one that a quorum has held.
// A candidate's term may be known to nobody else, and would be gone from the status while that log is silent.
func (a answers) lastLed() (term logpos.Term) {
	for _, log := range a.logs {
		if term = max(term, log.Voting.Last.Term, log.Voting.LastLed); log.Voting.Leading {
			term = max(term, log.Voting.Term)
		}
	}
	for _, marker := range a.markers {
		term = max(term, marker.Term)
	}
	for _, gateway := range a.gateways {
		term = max(term, gateway.LastLed)
	}
	return term
}

// correctOutdated covers the worst case, in which all who voted last are down and
// only sites dropped earlier answer. The gateways recall what the last leader said.
func (a answers) correctOutdated(c *cluster.Cluster, view *logapi.Status) {
	if view.Voting.Leading && !view.Writable && view.Voting.Term < a.lastLed() {
		view.Voting.Leading = false // it has been deposed
	}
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

func placesOf(c *cluster.Cluster, hosts quorum.HostSet) []string {
	var places []string
	for h := range hosts.All() {
		places = append(places, c.VoterAt(h).Place())
	}
	return places
}

func (a answers) whyNotWritable(c *cluster.Cluster, view *logapi.Status) string {
	switch awaited := a.awaitedRedoLogs(c, view); {
	case view.Writable && len(a.gateways) == 0:
		return "no gateway answers"
	case awaited != nil:
		return "writes wait for the redo log of " + andProcesses(c, awaited)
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
