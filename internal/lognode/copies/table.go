// Package copies keeps what a log has heard from the stores of all sites, and
// draws two conclusions from it: which store should answer for a partition, and
// how much of the log can go. It does no I/O.
package copies

import (
	"math"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/voting"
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
	sites  [][]*store // the own site first
	byName map[cluster.Process]*store
}

type store struct {
	name    cluster.Process
	placed  cluster.PartitionSet
	silence time.Duration
	report  wire.Report
	heard   bool // ever, since this log started
	heardAt voting.Time
}

func (s *store) inTouch(now voting.Time) bool { return s.heard && now-s.heardAt <= s.silence }

func (s *store) serving(now voting.Time) bool { return s.inTouch(now) && s.report.Serving }

// NewTable makes the table of the log at site home.
func NewTable(c *cluster.Cluster, home string) *Table {
	t := &Table{byName: map[cluster.Process]*store{}}
	t.addSite(c, home, localSilence)
	for _, site := range c.Sites {
		if site.Name != home {
			t.addSite(c, site.Name, remoteSilence)
		}
	}
	return t
}

func (t *Table) addSite(c *cluster.Cluster, place string, silence time.Duration) {
	names := c.Stores(place)
	site := make([]*store, len(names))
	for i, name := range names {
		site[i] = &store{name: name, placed: c.PartitionsOf(name), silence: silence}
		t.byName[name] = site[i]
	}
	t.sites = append(t.sites, site)
}

// Observe records a report. One from a process that is no store is ignored.
func (t *Table) Observe(now voting.Time, from cluster.Process, r wire.Report) {
	if s := t.byName[from]; s != nil {
		s.report, s.heard, s.heardAt = r, true, now
	}
}

// Last is a store's last report, however old, and whether the store is in touch.
func (t *Table) Last(now voting.Time, name cluster.Process) (wire.Report, bool) {
	s := t.byName[name]
	return s.report, s.inTouch(now)
}

// Furthest is the report of the serving store that has applied the most, or zero.
func (t *Table) Furthest() wire.Report {
	var furthest wire.Report
	for _, s := range t.byName {
		if s.report.Serving && s.report.Applied.Index > furthest.Applied.Index {
			furthest = s.report
		}
	}
	return furthest
}

// Own describes the own site's copy, given the base of its log. A store below
// the base is a hole even if it has not noticed yet.
//
// A store that misses a few reports loses its traffic at once, which is cheap.
// It makes a hole, which can cost the site its lead, only after a longer silence.
func (t *Table) Own(now voting.Time, base voting.Index) voting.Copy {
	own := voting.Copy{Whole: true, Applied: math.MaxUint64}
	for _, s := range t.sites[0] {
		alive := s.heard && now-s.heardAt <= remoteSilence
		own.Whole = own.Whole && alive && s.report.Serving && Reaches(s.report.Applied.Index, base)
		own.Applied = min(own.Applied, s.report.Applied.Index)
	}
	return own
}

// Reaches reports whether a store that has applied up to an index can go on
// from a log with this base. Index 1 stands for no data, just like index 0.
func Reaches(applied, base voting.Index) bool { return max(applied, 1) >= base }

// owner is the store of a site that holds p.
func owner(site []*store, p cluster.Partition) *store {
	return site[slices.IndexFunc(site, func(s *store) bool { return s.placed.Has(p) })]
}
