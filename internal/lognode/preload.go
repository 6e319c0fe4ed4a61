package lognode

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
	"holdout/internal/wire"
)

const (
	// preloadEvery is how often a log looks for partitions that it has yet to load or compare.
	preloadEvery = 500 * time.Millisecond
	// loadingLasts is how long after its last page the memory counts as still loading.
	loadingLasts = 4 * preloadEvery
	// pagePatience is longer than a store waits to reach a position.
	pagePatience = 6 * time.Second
	// A scan rests so many times as long as a page took: little while payments
	// wait for the memory to fill, and as long as the stores' scrub when it only compares or gives way to them.
	loadingRest, comparingRest = 1, 19
	// longestPage bounds the time that counts for a page, since most of a longer one was spent waiting.
	longestPage = 10 * time.Millisecond
)

var errNoPage = errors.New("the store has sent no page that the log can use")

// runPreloads fills the memory from the stores of the own site, from all of them at once. It
// scans them again after each scrub_every, which compares all that the memory has.
func (s *Server) runPreloads(ctx context.Context) {
	var scanners sync.WaitGroup
	defer scanners.Wait()
	var busy sync.Map // the stores that have a scanner
	for checkedAt := s.clock.Monotonic(); clock.Sleep(ctx, preloadEvery); {
		layout := s.layout.Current()
		if every := layout.Settings.ScrubEvery; every > 0 && s.clock.Monotonic()-checkedAt >= every {
			s.memory.Recheck()
			checkedAt = s.clock.Monotonic()
		}
		for _, store := range layout.Stores(s.site) {
			if _, has := busy.LoadOrStore(store, true); !has {
				scanners.Go(func() {
					defer busy.Delete(store)
					s.scanStore(ctx, store)
				})
			}
		}
	}
}

// isLoading reports that the memory is being filled. The lead does not move to such a log for the sake of speed. This goes
// by progress and not by what is missing, or a memory that can never hold everything would keep the lead away for good.
func (s *Server) isLoading() bool {
	until := time.Duration(s.memory.loadingUntil.Load())
	return until != 0 && s.clock.Monotonic() < until
}

// preloadable is the partitions that a store serves, and for which the routes prefer no other.
func (s *Server) preloadable(store cluster.Process) cluster.PartitionSet {
	if report, inTouch := s.stores.last(store); inTouch && report.Serving {
		return report.Serves.Intersect(s.stores.routes.Load().PartitionsOf(store))
	}
	return cluster.PartitionSet{}
}

// scanStore returns once no scan of the store is due, or one has failed.
func (s *Server) scanStore(ctx context.Context, store cluster.Process) {
	for ctx.Err() == nil {
		scan := s.memory.BeginScan(s.preloadable(store))
		if scan == nil {
			return
		}
		err := s.runScan(ctx, store, scan)
		if scan.Close(); err != nil {
			s.reportMismatch(store, err)
			return
		}
	}
}

func (s *Server) runScan(ctx context.Context, store cluster.Process, scan *resident.Scan) error {
	for {
		began, rest := s.clock.Monotonic(), time.Duration(loadingRest)
		if scan.OnlyCompares() || s.leadership.Load() == nil && s.audience.writesAreLate(began) { // a leader's may be late for want of it
			rest = comparingRest
		}
		page, ok := ask[*wire.Preloaded](ctx, s, store, pagePatience, func(id uint64) {
			request := scan.Request()
			request.ID, request.WantsCeiling = id, request.WantsCeiling && s.layout.Current().Format >= format.Fifth
			send(s.net, store, transport.Reads, &request)
		})
		if _, inTouch := s.stores.last(store); !ok && inTouch && ctx.Err() == nil {
			continue // a scan of ids can take hours, so one lost message must not end it
		}
		arrived := s.clock.Monotonic()
		if !ok || page.Failure != "" || !s.memoryReaches(ctx, page) {
			return errNoPage
		}
		if !scan.OnlyCompares() {
			s.memory.loadingUntil.Store(int64(s.clock.Monotonic() + loadingLasts))
		}
		if done, err := scan.Take(page); done || err != nil {
			return err
		}
		restUntil := arrived + rest*min(arrived-began, longestPage) // the store has been resting since it sent the page
		clock.Sleep(ctx, restUntil-s.clock.Monotonic())
	}
}

// memoryReaches waits for the memory to get as far as a page, and reports whether that is of the log's own history.
func (s *Server) memoryReaches(ctx context.Context, page *wire.Preloaded) bool {
	for deadline := s.clock.Monotonic() + pagePatience; s.memory.Applied() < page.At.Index; {
		nudge(s.memory.hurry)
		if s.clock.Monotonic() >= deadline || !clock.Sleep(ctx, applyGap/20) {
			return false
		}
	}
	return s.logHas(page.At)
}

// ask has a question sent to a store, and waits a while for the answer.
func ask[Answer any](ctx context.Context, s *Server, store cluster.Process, patience time.Duration, send func(id uint64)) (answer Answer, ok bool) {
	id, answers := s.memory.questions.open(store)
	defer s.memory.questions.close(id)
	send(id)
	select {
	case got := <-answers:
		answer, ok = got.(Answer)
	case <-time.After(patience):
	case <-ctx.Done():
	}
	return answer, ok
}
