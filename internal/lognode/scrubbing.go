package lognode

import (
	"context"
	"errors"
	"net/http"

	"holdout/internal/cluster"
	"holdout/internal/lognode/scrub"
	"holdout/internal/net/adminrpc"
	"holdout/internal/net/transport"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// Scrub has the leader compare all copies now. Status.Scrub shows what comes of it.
const Scrub adminrpc.Operation[struct{}, ScrubOrder] = "scrub"

// ScrubOrder names the pass that was ordered. It is lost if the term ends first.
type ScrubOrder struct {
	Term voting.Term
	Pass uint64
}

func (s *Server) handleScrub(mux *http.ServeMux) {
	Scrub.Handle(mux, func(context.Context, struct{}) (ScrubOrder, error) {
		r := s.reign.Load()
		if r == nil {
			return ScrubOrder{}, errors.New("it does not lead any more; try again")
		}
		return ScrubOrder{r.term, s.scrubber.Order()}, nil
	})
}

// scrubWorld implements scrub.World.
type scrubWorld struct{ *Server }

func (w scrubWorld) Released() voting.Index {
	progress, _ := w.voter.watch()
	return progress.released.Index
}

func (w scrubWorld) Copies() map[cluster.Process]scrub.Copy {
	c, living := w.layout.Current(), w.stores.living()
	copies := map[cluster.Process]scrub.Copy{}
	for _, site := range c.Sites {
		for _, store := range c.Stores(site.Name) {
			has := scrub.Copy{Placed: c.PartitionsOf(store)}
			if report := living[store]; report.Serving {
				has.Serves = report.Serves
			}
			copies[store] = has
		}
	}
	return copies
}

func (w scrubWorld) Send(to cluster.Process, m wire.Message) { send(w.net, to, transport.Reads, m) }
