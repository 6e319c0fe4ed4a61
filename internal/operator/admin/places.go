package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
)

// SiteState is a site's part in the cluster.
type SiteState string

// A site is down if its log does not answer, or if a working leader cannot hear it.
// A standby is a twin that is current and healthy, and has no vote only because the other twin has it.
const (
	Voting     SiteState = "voting"
	Standby    SiteState = "standby"
	CatchingUp SiteState = "catching-up"
	Down       SiteState = "down"
)

// SiteStatus describes one site.
type SiteStatus struct {
	Rank   int    `json:"rank"` // from 1
	Region string `json:"region,omitempty"`
	Twin   string `json:"twin,omitempty"` // the other site of its region
	// StandsBy means that its twin has the region's vote. Its State says whether it is ready to take over.
	StandsBy  bool          `json:"stands_by,omitempty"`
	State     SiteState     `json:"state"`
	LogUp     bool          `json:"log_up"`
	Drained   bool          `json:"drained"`
	Retiring  bool          `json:"retiring"`
	Whole     bool          `json:"whole"`      // its stores serve every partition between them
	LagWrites uint64        `json:"lag_writes"` // acknowledged writes that its slowest store lacks
	Stores    int           `json:"stores"`
	StoresUp  int           `json:"stores_up"`
	StoreList []StoreStatus `json:"store_list"`
	LogRoom   logapi.Room   `json:"log_room"`
	LogMemory logapi.Memory `json:"log_memory,omitzero"`
	Problem   string        `json:"problem,omitempty"`

	logDenies  bool
	logFenced  bool
	logUnheard bool // see errNoTime
	leftOut    bool // the leader says that it neither votes nor is ready to stand in
	logHidden  bool // it leads, out of this asker's reach
}

// StoreState is what a store is doing.
type StoreState string

// A store that is receiving or draining serves meanwhile. An ailing one runs, but does not serve.
const (
	StoreServing    StoreState = "serving"
	StoreReceiving  StoreState = "receiving"
	StoreDraining   StoreState = "draining"
	StoreRebuilding StoreState = "rebuilding"
	StoreAiling     StoreState = "ailing"
	StoreDown       StoreState = "down"
)

// StoreStatus describes one store.
type StoreStatus struct {
	Name       cluster.Process `json:"name"`
	State      StoreState      `json:"state"`
	Partitions int             `json:"partitions"`      // that it is to hold
	Going      int             `json:"going,omitempty"` // that it has yet to hand on
	LagWrites  uint64          `json:"lag_writes"`
	Copying    *Copying        `json:"copying,omitempty"`
	Outage     *planner.Outage `json:"outage,omitempty"`
	Problem    string          `json:"problem,omitempty"`

	ShortOfSpace bool `json:"short_of_space,omitempty"` // so writes depend on the other copies of its partitions
	RunningLow   bool `json:"running_low,omitempty"`    // on room, so that it is ShortOfSpace or will soon be
	PassedOver   bool `json:"passed_over,omitempty"`    // writes have gone on without its redo log, so a forced recovery from it can lose over 3 s

	excused bool
}

// replaced is true of a store that was down for so long that the others of its site now hold all that it did.
func (s StoreStatus) replaced() bool { return s.Outage != nil && s.Outage.Failed && s.Going == 0 }

// outOfService is true of a store that is a concern by itself.
func (s StoreStatus) outOfService() bool {
	return s.State == StoreDown || s.State == StoreRebuilding || s.State == StoreAiling
}

func (a answers) site(c *cluster.Cluster, laid cluster.Site, rank int, view *logapi.Status) SiteStatus {
	name := laid.Name
	seen := view.Sites[name]
	own, answered := a.logs[name]
	site := SiteStatus{
		Region: laid.Region, Twin: c.TwinOf(name), StandsBy: c.StandsBy(name, view.Voters),
		Rank: rank, State: CatchingUp, LogUp: answered, Drained: view.Voting.Members.Drained.Has(laid.Host),
		LagWrites: seen.LagWrites, Problem: seen.Problem, Retiring: laid.Retiring, Whole: seen.Whole || answered && own.Sites[name].Whole,
	}
	site.leftOut = view.Writable && !slices.Contains(view.Voters, name) && !(site.StandsBy && view.Voting.Sites[laid.Host].Ready)
	if answered {
		site.LogRoom, site.LogMemory, site.logFenced = own.Room, own.Memory, a.isFenced(cluster.LogAt(name))
	}
	for _, laid := range laid.Stores {
		store := a.store(cluster.StoreAt(name, laid.Number), laid, view)
		site.StoreList = append(site.StoreList, store)
		if site.Stores++; store.State != StoreDown {
			site.StoresUp++
		}
	}
	if answered && own.Sites[name].Whole {
		// The site's own word is fresher than reports that cross a slow or cut link.
		site.LagWrites = view.Writes - min(view.Writes, own.Sites[name].Writes)
	}
	switch {
	case a.denies(cluster.LogAt(name)):
		site.State, site.Problem, site.logDenies = Down, "its log runs with other keys or users", true
	case slices.Contains(a.unheard, cluster.LogAt(name)):
		site.State, site.Problem, site.logUnheard, site.logHidden = Down, a.whyUnheard(cluster.LogAt(name)), true, name == a.hiddenLeader
	case !answered && name == a.hiddenLeader:
		site.State, site.Problem, site.logHidden = Down, "its log leads, but does not answer this machine", true
	case !answered:
		site.State, site.Problem = Down, "its log does not answer"
	case view.Writable && name != view.Site && !seen.InTouch:
		site.State, site.Problem = Down, "running, but "+cmp.Or(when(site.logFenced, "fenced by a forced recovery"), "out of the leader's reach")
	case slices.Contains(view.Voters, name):
		site.State = Voting
	case site.StandsBy && !site.Drained && !site.Retiring && site.Whole && (view.Voting.Sites[laid.Host].Ready || !view.Voting.Leading):
		site.State = Standby // only a leader can say that it is behind
	}
	if ailments := a.ailmentsAt(c, name); ailments != nil {
		site.Problem = strings.Join(ailments, "; ")
	}
	return site
}

func (a answers) store(name cluster.Process, laid cluster.Store, view *logapi.Status) StoreStatus {
	store := StoreStatus{Name: name, State: StoreDown, Partitions: laid.Goal().Len(), Going: laid.Going.Len(), Copying: a.copying(name, view), excused: a.excused(name)}
	if i := slices.IndexFunc(view.Outages, func(o planner.Outage) bool { return o.Store == name }); i >= 0 {
		store.Outage = &view.Outages[i]
	}
	writes := view.Sites[name.Place()].Stores[name].Writes
	if own := a.stores[name]; own != nil {
		writes, store.State, store.Problem = own.Writes, StoreServing, own.Problem
		switch foreign := a.foreign(name, view); {
		case foreign != "":
			writes, store.State, store.Problem, store.Copying = 0, StoreAiling, foreign, nil
		case own.Rebuilding:
			store.State = StoreRebuilding
		case !own.Serving:
			store.State = StoreAiling
		case laid.Draining:
			store.State = StoreDraining
		case store.Copying != nil:
			store.State = StoreReceiving
		}
	}
	store.ShortOfSpace, store.PassedOver = view.Store(name).ShortOfSpace, view.Store(name).PassedOver
	store.RunningLow = view.Store(name).RunningLow
	store.LagWrites = view.Writes - min(view.Writes, writes)
	return store
}

// foreign is why a store's data does not count, by its own log or else by the best informed. The store itself cannot know.
func (a answers) foreign(name cluster.Process, view *logapi.Status) string {
	for _, log := range []*logapi.Status{a.logs[name.Place()], view} {
		if log != nil && log.Sites[name.Place()].Stores[name].Foreign != "" {
			return log.Sites[name.Place()].Stores[name].Foreign
		}
	}
	return ""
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

// siteNames is in rank order.
func (s Status) siteNames() []string {
	return slices.SortedFunc(maps.Keys(s.Sites), func(a, b string) int { return s.Sites[a].Rank - s.Sites[b].Rank })
}

func (s Status) entryNames() []string {
	return slices.SortedFunc(maps.Keys(s.Entries), func(a, b string) int { return s.Entries[a].Rank - s.Entries[b].Rank })
}

func (s Status) stores() (all []StoreStatus) {
	for _, name := range s.siteNames() {
		all = append(all, s.Sites[name].StoreList...)
	}
	return all
}
