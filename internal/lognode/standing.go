package lognode

import (
	"cmp"
	"fmt"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/transport"
	"holdout/internal/wire"
)

// standing says that this log leads only once there is a reign to take requests.
func (s *Server) standing() *wire.Standing {
	core := s.voter.status()
	progress, _ := s.voter.watch()
	if r := s.reign.Load(); r != nil && progress.leading && progress.term == r.term {
		roster := wire.Roster{Voters: core.Voters, Panel: core.Panel, Changes: core.Changes}
		return &wire.Standing{Term: r.term, Leading: true, Refusal: s.refusal(progress), Roster: roster}
	}
	return &wire.Standing{Term: core.Term, Refusal: cmp.Or(core.Refusal, s.site+" does not lead")}
}

// refusal is why a leader could not get a write acknowledged now, or empty.
func (s *Server) refusal(p progress) string {
	if p.refusal != "" {
		return p.refusal
	}
	if p.fullLogs != 0 {
		return s.whyFull(p.fullLogs)
	}
	routes := s.stores.routes.Load()
	if routes.Uncovered.Len() == 0 {
		return ""
	}
	uncovered := slices.Collect(routes.Uncovered.All())
	return fmt.Sprintf("%d partitions have no current copy in touch; start %s, or a store that holds them at another site",
		len(uncovered), routes.StoreOf(uncovered[0]))
}

// onHello answers a probe on the lane of batches and replies, so that its
// return tells the gateway that the link holds nothing older.
func (s *Server) onHello(from cluster.Process, hello *wire.Hello) {
	if hello.Echo == 0 {
		s.audience.observe(s.clock.Monotonic(), from, hello.Unheard)
		if r := s.reign.Load(); r != nil {
			r.transit.noteHello(s.clock.Monotonic(), from, hello)
		}
	}
	standing, lane := s.standing(), transport.Control
	if standing.Echo = hello.Echo; hello.Echo != 0 {
		lane = transport.Bulk.Or(hello.Heavy)
	}
	send(s.net, from, lane, standing)
}

func (s *Server) tellStanding(to cluster.Process) { send(s.net, to, transport.Control, s.standing()) }

// announce spares the gateways the wait for their next Hello.
func (s *Server) announce() {
	for _, gateway := range s.layout.Current().AllGateways() {
		s.tellStanding(gateway)
	}
}
