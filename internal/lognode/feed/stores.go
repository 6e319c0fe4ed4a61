package feed

import (
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/lognode/copies"
	"holdout/internal/logpos"
	"holdout/internal/sched"
	"holdout/internal/voting"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
	"holdout/internal/wire"
)

// Stores is what the log knows of every store. It shares a copies.Table among goroutines.
type Stores struct {
	clock   clock.Clock
	layout  *cluster.Live
	routes  atomic.Pointer[copies.Routes] // as of the last tick; reads use it without the lock
	covered atomic.Bool

	mu       sync.Mutex
	elapsed  elapsed
	wasWhole bool // the own copy, at the last refresh
	table    *copies.Table
	followed *cluster.Cluster                   // by the table
	watchers map[cluster.Process]*reportWatcher // of the feeds
	indebted map[cluster.Process]bool           // those whose last report had a CompactionDebt
}

// NewStores begins with no report. Home is the own site.
func NewStores(layout *cluster.Live, home string, clk clock.Clock) *Stores {
	c := layout.Current()
	s := &Stores{clock: clk, layout: layout, table: copies.NewTable(c, home), followed: c, watchers: map[cluster.Process]*reportWatcher{}, indebted: map[cluster.Process]bool{}}
	s.Refresh(0, 0, 0)
	return s
}

// Routes says which store answers for each partition, as of the last Refresh. It takes no lock.
func (s *Stores) Routes() *copies.Routes { return s.routes.Load() }

// Covered says that every partition has had a copy in touch since the start. Until then a store may yet prove the log stale.
func (s *Stores) Covered() bool { return s.covered.Load() }

// now needs the lock.
func (s *Stores) now() voting.Time { return s.elapsed.advance(s.clock.Monotonic(), time.Now()) }

// elapsed is the time by which stores are judged. It is the own clock's, but never runs far ahead of twice
// the process's timers: to a clock that races or leaps, every store seems silent between two of its reports.
type elapsed struct {
	own, dropped, ahead time.Duration
	timers              time.Time
}

func (e *elapsed) advance(own time.Duration, timers time.Time) voting.Time {
	const mostAhead = 50 * time.Millisecond // the two are not read at one instant
	if !e.timers.IsZero() {
		ahead := max(0, e.ahead+own-e.own-2*timers.Sub(e.timers))
		e.ahead, e.dropped = min(ahead, mostAhead), e.dropped+max(0, ahead-mostAhead)
	}
	e.own, e.timers = own, timers
	return own - e.dropped
}

// Observe takes a store's report, and wakes its feed if that gives it work.
func (s *Stores) Observe(from cluster.Process, r wire.Report) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.table.Observe(s.now(), from, r)
	if r.CompactionDebt > 0 {
		s.indebted[from] = true
	} else {
		delete(s.indebted, from)
	}
	if w := s.watchers[from]; w != nil {
		w.latest = r
		w.check()
	}
}

// Pace is what holds bulk loads to the pace of some sites' stores: how far the slowest has applied the log, and the
// highest compaction debt. Otherwise such a load would run at the pace of the fastest site, and cost the others their votes.
// A site that does not vote may not slow the cluster.
func (s *Stores) Pace(sites quorum.HostSet) (applied logpos.Index, debt uint8) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for name := range s.indebted {
		if r, inTouch := s.table.Last(s.now(), name); inTouch && r.Serving && sites.Has(s.followed.HostOf(name.Place())) {
			debt = max(debt, r.CompactionDebt)
		}
	}
	applied, lag := s.table.Slowest(s.now(), func(site string) bool { return sites.Has(s.followed.HostOf(site)) })
	if s.followed.Format < format.Fifth { // its gateways know only of debt, and the last release's reach their lowest rate at 27
		const harmless, perRun, most = time.Second, 75 * time.Millisecond, 27
		return 0, max(debt, uint8(min(max(lag-harmless, 0)/perRun, most)))
	}
	return applied, debt
}

// reportWatcher wakes a store's feed for the reports that give it work. Most only say that the store has
// applied what it was sent, which a feed that has nothing more to send can as well learn with the next entry.
type reportWatcher struct {
	mu       *sync.Mutex // that of the stores
	reported chan struct{}

	seen, latest wire.Report
	progress     bool // any change of position wakes the feed
}

// watch gives the watcher of a store's reports, until stop is called.
func (s *Stores) watch(name cluster.Process) (w *reportWatcher, stop func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	w = &reportWatcher{mu: &s.mu, reported: make(chan struct{}, 1)}
	w.latest, _ = s.table.Last(s.now(), name)
	s.watchers[name] = w
	return w, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.watchers, name)
	}
}

// markSeen is called before the feed looks at the store's last report.
func (w *reportWatcher) markSeen() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.seen = w.latest
}

// wantProgress says whether the feed waits for the store to apply more. That counts from markSeen.
func (w *reportWatcher) wantProgress(wanted bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.progress = wanted
	w.check()
}

func (w *reportWatcher) check() {
	was, is := &w.seen, &w.latest
	if is.Start != was.Start || is.Feed != was.Feed || is.Asked && !was.Asked ||
		is.Applied != was.Applied && (w.progress || is.Applied.Index <= was.Applied.Index) {
		sched.Nudge(w.reported)
	}
}

// WakeFeeds is for when the site begins to lead.
func (s *Stores) WakeFeeds() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, w := range s.watchers {
		sched.Nudge(w.reported)
	}
}

// Refresh publishes new routes, and describes the own site's copy. If that was whole until now, newHole says why it is not.
func (s *Stores) Refresh(base, released logpos.Index, voters quorum.HostSet) (own protocol.Copy, newHole string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.layout.Current(); c != s.followed {
		s.table.Follow(c)
		s.followed = c
	}
	now := s.now()
	s.table.Tick(now)
	s.table.SetReleased(now, released)
	routes := s.table.Routes(now, s.routes.Load())
	votes := func(site string) bool { return voters.Has(s.followed.HostOf(site)) }
	routes.Logged, routes.WriteGap = s.table.Logged(now, votes), s.table.WriteGap(now, votes)
	if s.routes.Store(routes); routes.Uncovered.Len() == 0 {
		s.covered.Store(true)
	}
	own = s.table.Own(now, base)
	if s.wasWhole && !own.Whole {
		newHole = s.table.WhyHole(now, base)
	}
	s.wasWhole = own.Whole
	return own, newHole
}

// SetLink and the methods below are those of copies.Table, under the lock and at the present time.
func (s *Stores) SetLink(site string, link copies.Link) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.table.SetLink(site, link)
}

func (s *Stores) Last(name cluster.Process) (r wire.Report, inTouch bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.table.Last(s.now(), name)
}

func (s *Stores) PassedOver(name cluster.Process) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.table.PassedOver(s.now(), name, s.routes.Load().Logged)
}

func (s *Stores) Site(name string) (slowest wire.Report, whole bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.table.Site(s.now(), name)
}

func (s *Stores) Living() map[cluster.Process]wire.Report {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.table.Living(s.now())
}

func (s *Stores) Starvation() uint8 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.table.Starvation(s.now())
}

func (s *Stores) Downtime() map[cluster.Process]time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.table.Downtime()
}

func (s *Stores) AppliedByOwn() logpos.Index {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.table.AppliedByOwn()
}

func (s *Stores) Furthest() wire.Report {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.table.Furthest()
}

func (s *Stores) Needs(base logpos.Index) copies.Needs {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.table.Needs(s.now(), base)
}
