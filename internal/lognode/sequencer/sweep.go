package sequencer

import (
	"time"

	"holdout/internal/cluster"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

const (
	// nominateEvery leaves most of the second within which an expired hold must be released.
	nominateEvery = 100 * time.Millisecond
	// nominatePatience is short enough to fit a lost question into that second too.
	nominatePatience = 400 * time.Millisecond
)

// sweep is the cycle of one store: it is asked what is due, the executor checks
// the nominees, and the store applies the outcome. Asking any sooner would
// bring the same keys again.
type sweep struct {
	askAt   voting.Time  // the next question is not due before
	running bool         // its nominees are queued, or in the open entry
	index   voting.Index // of the entry with the last outcome
}

func (w *sweep) proposed(index voting.Index) { w.running, w.index = false, index }

func (s *Sequencer) nominate() {
	if !s.now.Admitted || s.now.Frozen {
		return
	}
	routes := s.now.Routes
	for _, store := range routes.Stores {
		w := s.sweeps[store]
		if w == nil {
			w = &sweep{}
			s.sweeps[store] = w
		}
		if !w.running && routes.Applied >= w.index && s.now.Now >= w.askAt {
			w.askAt = s.now.Now + nominatePatience
			s.world.Send(store, &wire.Nominate{Partitions: routes.PartitionsOf(store), Until: s.executor.Time(), Limit: s.limits.Nominees})
		}
	}
}

func (s *Sequencer) onNominees(from cluster.Process, keys [][]byte) {
	w := s.sweeps[from]
	if w == nil || w.running {
		return
	}
	w.askAt = s.now.Now + nominateEvery
	if len(keys) >= s.limits.Nominees/2 {
		w.askAt = s.now.Now // there is a backlog
	}
	if len(keys) > 0 {
		w.running = true
		s.enqueue(0, &job{queue: &queue{sweep: w}, nominees: keys[:min(len(keys), s.limits.Nominees)]})
	}
}
