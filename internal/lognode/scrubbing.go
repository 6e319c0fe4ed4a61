package lognode

import (
	"context"
	"errors"
	"net/http"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/lognode/operator"
	"holdout/internal/lognode/scrub"
	"holdout/internal/logpos"
	"holdout/internal/net/transport"
	"holdout/internal/wire"
)

func (s *Server) handleScrub(mux *http.ServeMux) {
	logapi.Scrub.Handle(mux, func(context.Context, struct{}) (logapi.ScrubOrder, error) {
		r := s.leadership.Load()
		if r == nil {
			return logapi.ScrubOrder{}, errors.New("it does not lead any more; try again")
		}
		s.memory.Recheck()
		return logapi.ScrubOrder{Term: r.term, Pass: s.scrubber.Order()}, nil
	})
}

const (
	shareScrubEvery = 250 * time.Millisecond
	// repeatScrubAfter so many turns without a change, for a log that has restarted or missed the message.
	repeatScrubAfter = 20
)

// shareScrubProgress returns the task that tells the other logs how far the scrub has got.
func (s *Server) shareScrubProgress() func() error {
	var told logpos.Index
	turns := 0
	return func() error {
		m := s.scrubber.Progress()
		if turns++; m == nil {
			return nil
		}
		if turns >= repeatScrubAfter || m.Stamp != told && s.leadership.Load() != nil {
			told, turns = m.Stamp, 0
			for _, log := range s.otherLogs() {
				send(s.net, log, transport.Control, m)
			}
		}
		return nil
	}
}

// scrubWorld implements scrub.World.
type scrubWorld struct{ *Server }

func (w scrubWorld) Released() logpos.Index {
	progress, _ := w.voter.watch()
	return progress.released.Index
}

func (w scrubWorld) Copies() map[cluster.Process]scrub.Copy {
	c, living := w.layout.Current(), w.stores.Living()
	copies := map[cluster.Process]scrub.Copy{}
	for _, site := range c.Sites {
		for _, store := range c.Stores(site.Name) {
			has := scrub.Copy{Placed: c.PartitionsOf(store)}
			if report := living[store]; report.Serving {
				// A suspect is cleared only by a copy that it has reported as flushed: see noteRepairs.
				has.Serves = report.Serves.Without(c.Suspected(store).Without(report.Durable))
				has.Lacks = cluster.AllPartitions().Without(report.Feed).Without(report.Remnants)
				if report.Layout != c.Version { // so it may not know what it is suspected of
					has.Lacks = has.Lacks.Without(c.Suspected(store))
				}
			} else {
				has.Rebuilding = report.Arrival.Partitions > 0
			}
			copies[store] = has
		}
	}
	return copies
}

func (w scrubWorld) Send(to cluster.Process, m wire.Message) {
	send(w.net, to, transport.Reads, m)
}

func (w scrubWorld) Rulings() map[cluster.Partition]cluster.Ruling {
	c, rulings := w.layout.Current(), map[cluster.Partition]cluster.Ruling{}
	for p := range c.Ruled().All() {
		rulings[p] = c.RulingOn(p)
	}
	return rulings
}

func (w scrubWorld) Record(ctx context.Context, revisions []cluster.Revision) error {
	r := w.leadership.Load()
	if r == nil {
		return operator.ErrDeposed
	}
	w.noteRepairs(revisions)
	return r.layouts.Revise(ctx, revisions)
}

// noteRepairs has the revisions record how far each store that they clear has flushed. See cluster.Store.Repaired.
func (w scrubWorld) noteRepairs(revisions []cluster.Revision) {
	living := w.stores.Living()
	for i, r := range revisions {
		revisions[i].Repaired = map[cluster.Process]logpos.Position{}
		for _, store := range r.Cleared() {
			flushed := living[store].Flushed
			if term, err := w.log.Term(flushed); err == nil && flushed != 0 {
				revisions[i].Repaired[store] = w.log.Marked(logpos.Position{Term: term, Index: flushed})
			}
		}
	}
}
