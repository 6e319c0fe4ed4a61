package memory

import (
	"context"
	"errors"
	"sync"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/lognode/resident"
	"holdout/internal/net/transport"
	"holdout/internal/sched"
	"holdout/internal/wire"
)

const (
	// preloadEvery is how often a log looks for partitions that it has yet to load or compare.
	preloadEvery = 500 * time.Millisecond
	// loadingLasts is how long after its last page the memory counts as still loading.
	loadingLasts = 4 * preloadEvery
	// pageTimeout is longer than a store waits to reach a position.
	pageTimeout = 6 * time.Second
	// A scan that loads does not rest while writes are on time. Otherwise it rests so many times as long as a page took:
	// little in a leader, whose writes may be late for want of the memory, and elsewhere as long as the stores' scrub.
	leadingRest, comparingRest = 1, 19
	// coresPerTaker bounds the share of the log's cores that takes pages at any moment.
	coresPerTaker = 3
	// longestPage bounds the time that counts for a page, since most of a longer one was spent waiting.
	longestPage = 10 * time.Millisecond
)

var errNoPage = errors.New("the store has sent no page that the log can use")

// runPreloads fills the memory from the stores of the own site, from all of them at once. It
// scans them again after each scrub_every, which compares all that the memory has.
func (m *Memory) runPreloads(ctx context.Context) {
	var scanners sync.WaitGroup
	defer scanners.Wait()
	var busy sync.Map // the stores that have a scanner
	for checkedAt := m.cfg.Clock.Monotonic(); clock.Sleep(ctx, preloadEvery); {
		layout := m.cfg.Layout.Current()
		if every := layout.Settings.ScrubEvery; every > 0 && m.cfg.Clock.Monotonic()-checkedAt >= every {
			m.Recheck()
			checkedAt = m.cfg.Clock.Monotonic()
		}
		for _, store := range layout.Stores(m.cfg.Site) {
			if _, has := busy.LoadOrStore(store, true); !has {
				scanners.Go(func() {
					defer busy.Delete(store)
					m.scanStore(ctx, store)
				})
			}
		}
	}
}

// IsLoading reports that the memory is being filled. The lead does not move to such a log for the sake of speed. This goes
// by progress and not by what is missing, or a memory that can never hold everything would keep the lead away for good.
func (m *Memory) IsLoading() bool {
	until := time.Duration(m.loadingUntil.Load())
	return until != 0 && m.cfg.Clock.Monotonic() < until
}

// preloadable is the partitions that a store serves, and for which the routes prefer no other.
func (m *Memory) preloadable(store cluster.Process) cluster.PartitionSet {
	if report, inTouch := m.cfg.Stores.Last(store); inTouch && report.Serving {
		return report.Serves.Intersect(m.cfg.Stores.Routes().PartitionsOf(store))
	}
	return cluster.PartitionSet{}
}

// scanStore returns once no scan of the store is due, or one has failed.
func (m *Memory) scanStore(ctx context.Context, store cluster.Process) {
	for ctx.Err() == nil {
		scan := m.BeginScan(m.preloadable(store))
		if scan == nil {
			return
		}
		err := m.runScan(ctx, store, scan)
		if scan.Close(); err != nil {
			m.reportMismatch(store, err)
			return
		}
	}
}

// runScan asks for each page before it takes the one before, so that the store and the log work at the same time.
func (m *Memory) runScan(ctx context.Context, store cluster.Process, scan *resident.Scan) error {
	ctx, stop := context.WithCancel(ctx)
	pages := make(chan *wire.Preloaded)
	var asker sync.WaitGroup
	defer asker.Wait()
	defer stop()
	asker.Go(func() { m.askForPages(ctx, store, scan, pages) })
	for page := range pages {
		if !m.reaches(ctx, page) {
			break
		}
		if !scan.OnlyCompares() {
			m.loadingUntil.Store(int64(m.cfg.Clock.Monotonic() + loadingLasts))
		}
		if done, err := m.take(scan, page); done || err != nil {
			return err
		}
	}
	return errNoPage
}

// askForPages passes on a scan's pages in order. It closes the channel after the last, or once one is missing.
func (m *Memory) askForPages(ctx context.Context, store cluster.Process, scan *resident.Scan, pages chan<- *wire.Preloaded) {
	defer close(pages)
	for request := scan.Request(); ctx.Err() == nil; {
		began, active := m.cfg.Clock.Monotonic(), m.cfg.Layout.Current().Format
		page, ok := ask[*wire.Preloaded](ctx, m, store, pageTimeout, func(id uint64) {
			sent := request
			sent.ID, sent.WantsCeiling, sent.Brief = id, sent.WantsCeiling && active >= format.Fifth, sent.IDs && active >= format.Sixth
			m.cfg.World.Send(store, transport.Reads, &sent)
		})
		if _, inTouch := m.cfg.Stores.Last(store); !ok && inTouch && request.IDs {
			continue // a scan of ids can take hours, so one lost message must not end it
		}
		if !ok || page.Failure != "" {
			return
		}
		arrived := m.cfg.Clock.Monotonic()
		select {
		case pages <- page:
		case <-ctx.Done():
		}
		if request = scan.After(request, page); len(request.Cursor) == 0 {
			return
		}
		restUntil := arrived + m.restPerPage(scan, arrived)*min(arrived-began, longestPage) // the store has been resting since it sent the page
		clock.Sleep(ctx, restUntil-m.cfg.Clock.Monotonic())
	}
}

func (m *Memory) take(scan *resident.Scan, page *wire.Preloaded) (done bool, err error) {
	m.takers <- struct{}{}
	defer func() { <-m.takers }()
	return scan.Take(page)
}

func (m *Memory) restPerPage(scan *resident.Scan, now time.Duration) time.Duration {
	switch {
	case scan.OnlyCompares():
		return comparingRest
	case !m.cfg.World.WritesAreLate(now):
		return 0
	case m.cfg.World.Leads():
		return leadingRest
	}
	return comparingRest
}

// reaches waits for the memory to get as far as a page, and reports whether that is of the log's own history.
func (m *Memory) reaches(ctx context.Context, page *wire.Preloaded) bool {
	for deadline := m.cfg.Clock.Monotonic() + pageTimeout; m.Applied() < page.At.Index; {
		sched.Nudge(m.hurry)
		if m.cfg.Clock.Monotonic() >= deadline || !clock.Sleep(ctx, applyGap/20) {
			return false
		}
	}
	return m.logHas(page.At)
}

// ask has a question sent to a store, and waits a while for the answer.
func ask[Answer any](ctx context.Context, m *Memory, store cluster.Process, timeout time.Duration, send func(id uint64)) (answer Answer, ok bool) {
	id, answers := m.cfg.Questions.Open(store)
	defer m.cfg.Questions.Close(id)
	send(id)
	select {
	case got := <-answers:
		answer, ok = got.(Answer)
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return answer, ok
}
