// Package copies keeps what a log has heard from the stores of all sites, and
// draws two conclusions from it: which store should answer for a partition, and
// how much of the log can go. It does no I/O.
//
// A store counts for what it reports, not for what the layout gives it. The
// layout only says what not to count on, because it is about to be dropped.
package copies

import (
	"cmp"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/keyhash"
	"holdout/internal/logpos"
	"holdout/internal/voting"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
	"holdout/internal/wire"
)

// A store is taken for dead after this much silence. The own site's stores
// answer every Apply, so their silence means something much sooner: soon enough
// for a gateway's first retry of a read to find another copy.
const (
	localSilence  = 200 * time.Millisecond
	remoteSilence = time.Second
)

// Table holds the last report of every store. It is not safe for concurrent use.
type Table struct {
	home   string
	secret keyhash.Secret
	all    []*store // in the layout's order
	sites  map[string][]*store
	byName map[cluster.Process]*store

	disputed cluster.PartitionSet // by the layout

	ticked          voting.Time
	longestDowntime time.Duration
	releases        []release    // see SetReleased
	writes          []writeCount // see noteWrites
}

type store struct {
	name     cluster.Process
	host     quorum.Host // of its site
	layout   cluster.Store
	silence  time.Duration
	link     Link // to its site
	report   wire.Report
	heard    bool // ever, since this log started
	heardAt  voting.Time
	downtime time.Duration // see Tick
	progress
}

// Link is what is known of the way to a site.
type Link struct {
	RoundTrip time.Duration
	Limited   bool // it has been seen to fill up
}

// unmeasured stands for the link to another site until that has been measured.
var unmeasured = Link{RoundTrip: time.Hour}

// SetLink notes the link to another site.
func (t *Table) SetLink(site string, link Link) {
	for _, s := range t.sites[site] {
		s.link = link
	}
}

func (s *store) inTouch(now voting.Time) bool { return s.heard && now-s.heardAt <= s.silence }

// quiet reports a store that has missed several reports. Its site may just have
// died, so it is sent reads only if no other store can answer them.
func (s *store) quiet(now voting.Time) bool { return now-s.heardAt > localSilence }

// alive is inTouch by the longer limit, even for an own store.
func (s *store) alive(now voting.Time) bool { return s.heard && now-s.heardAt <= remoteSilence }

func (s *store) serving(now voting.Time) bool { return s.inTouch(now) && s.report.Serving }

// recoverable is the partitions that a log with this base can bring up to date from the
// store's disk. One that has not been heard since the log started may have all that it should.
func (s *store) recoverable(base logpos.Index) cluster.PartitionSet {
	switch {
	case !s.heard:
		return s.layout.Partitions
	case wire.Reaches(s.report.Flushed, base):
		return s.report.Durable
	}
	return cluster.PartitionSet{}
}

// NewTable makes the table of the log at site home.
func NewTable(c *cluster.Cluster, home string) *Table {
	t := &Table{home: home, secret: c.HashSecret}
	t.Follow(c)
	return t
}

// Follow takes up a newer layout, and keeps the reports of the stores that stay.
// It ignores one without the own site, whose log is about to stop.
func (t *Table) Follow(c *cluster.Cluster) {
	if _, ok := c.Site(t.home); !ok {
		return
	}
	old := t.byName
	t.longestDowntime, t.disputed = c.Settings.RebuildAfter, c.Disputed
	t.all, t.sites, t.byName = nil, map[string][]*store{}, map[cluster.Process]*store{}
	for _, site := range c.Sites {
		for _, layout := range site.Stores {
			name := cluster.StoreAt(site.Name, layout.Number)
			s := cmp.Or(old[name], &store{name: name, silence: remoteSilence, link: unmeasured})
			s.host, s.layout = site.Host, layout
			if site.Name == t.home {
				s.silence, s.link = localSilence, Link{}
			}
			t.all, t.sites[site.Name], t.byName[name] = append(t.all, s), append(t.sites[site.Name], s), s
		}
	}
}

func (t *Table) own() []*store { return t.sites[t.home] }

func serving(now voting.Time, stores []*store) []*store {
	return slices.DeleteFunc(slices.Clone(stores), func(s *store) bool { return !s.serving(now) })
}

// Observe records a report. One from a process that is no store is ignored.
func (t *Table) Observe(now voting.Time, from cluster.Process, r wire.Report) {
	if s := t.byName[from]; s != nil {
		s.noteProgress(now, r)
		s.report, s.heard, s.heardAt = r, true, now
	}
}

// Last is a store's last report, however old, and whether the store is in touch.
func (t *Table) Last(now voting.Time, name cluster.Process) (wire.Report, bool) {
	if s := t.byName[name]; s != nil {
		return s.report, s.inTouch(now)
	}
	return wire.Report{}, false
}

// Furthest is the report of the serving store that has applied the most, or zero.
func (t *Table) Furthest() wire.Report {
	var furthest wire.Report
	for _, s := range t.all {
		if s.report.Serving && s.report.Applied.Index > furthest.Applied.Index {
			furthest = s.report
		}
	}
	return furthest
}

// Own describes the own site's copy, given the base of its log. A store below
// the base is a hole even if it has not noticed yet, and so is one that a crash would put there.
//
// A store that misses a few reports loses its traffic at once, which is cheap.
// It makes a hole, which can cost the site its lead, only after a longer silence.
func (t *Table) Own(now voting.Time, base logpos.Index) protocol.Copy {
	slowest, whole := slowestOf(t.own(), func(s *store) bool { return s.whyUseless(now, base) == "" })
	cold := slices.ContainsFunc(t.own(), func(s *store) bool { return s.alive(now) && s.report.Cold })
	var certain, possible cluster.PartitionSet
	for _, s := range t.own() {
		if s.alive(now) {
			certain = certain.Union(s.recoverable(base))
		} else {
			possible = possible.Union(s.recoverable(base).Intersect(s.layout.Partitions)) // the log is not kept for the rest
		}
	}
	all, possible := cluster.AllPartitions(), possible.Union(certain)
	return protocol.Copy{Whole: whole && certain == all, Dependent: possible != all, Cold: cold, Applied: slowest.Applied.Index}
}

// Starvation is the highest that a serving store of the own site has lately reported.
func (t *Table) Starvation(now voting.Time) (percent uint8) {
	for _, s := range t.own() {
		if s.alive(now) && s.report.Serving {
			percent = max(percent, s.report.Starvation)
		}
	}
	return percent
}

// Site gives the report of the store that holds back a site's copy, and whether
// serving stores in touch have all its partitions.
func (t *Table) Site(now voting.Time, site string) (slowest wire.Report, whole bool) {
	return slowestOf(t.sites[site], func(s *store) bool { return s.serving(now) })
}

// slowestOf takes each partition at the best of a site's good stores that serve
// it. For a hole, it takes what was last heard of those that should.
func slowestOf(site []*store, good func(*store) bool) (slowest wire.Report, whole bool) {
	site = slices.SortedFunc(slices.Values(site), func(a, b *store) int {
		return cmp.Compare(b.report.Applied.Index, a.report.Applied.Index)
	})
	missing, found := cluster.AllPartitions(), false
	cover := func(s *store, with cluster.PartitionSet) {
		if missing.Intersect(with).Len() > 0 && (!found || s.report.Applied.Index < slowest.Applied.Index) {
			slowest, found = s.report, true
		}
		missing = missing.Without(with)
	}
	for _, s := range site {
		if good(s) {
			cover(s, s.report.Serves)
		}
	}
	whole = missing.Len() == 0
	for _, s := range site {
		cover(s, s.layout.Partitions)
	}
	return slowest, whole
}

// Living gives the last reports of the stores that have not been silent for long.
func (t *Table) Living(now voting.Time) map[cluster.Process]wire.Report {
	reports := map[cluster.Process]wire.Report{}
	for _, s := range t.all {
		if s.alive(now) {
			reports[s.name] = s.report
		}
	}
	return reports
}

// owner is the first own store that should hold p.
func (t *Table) owner(p cluster.Partition) *store {
	own := t.own()
	return own[slices.IndexFunc(own, func(s *store) bool { return s.layout.Partitions.Has(p) })]
}
