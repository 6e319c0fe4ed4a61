package lognode

import (
	"math/rand/v2"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lognode/logtime"
	"holdout/internal/net/transport"
	"holdout/internal/wire"
)

// onRead names one position, and has every store answer as of it. Whether this
// log still leads is for the gateway to confirm: see voting.ReadQuorum. A
// leader that cannot vouch yet keeps the read, and with it the connection,
// waiting: the gateway would learn only a round trip later when to ask again.
func (s *Server) onRead(from cluster.Process, read *wire.Read) {
	var arrival logtime.Arrival
	for r := s.leadership.Load(); r != nil && r.term == read.Term && s.superseded() == ""; r = s.leadership.Load() {
		_, changed := s.voter.watch()
		at, err := s.voter.vouchForRead()
		now := r.now()
		if arrival == (logtime.Arrival{}) {
			arrival = s.clocks.Arrive(from, read.Made, now)
		}
		present := now.PresentFor(arrival)
		if err == nil && at.Term == read.Term && present != 0 {
			routes := s.stores.Routes()
			if routes.Refuses(read) {
				return // the gateway asks again without those commands, once it has the layout that says so
			}
			whole := &wire.Fetch{
				ID: read.ID, ReplyTo: from, At: at.Index, Exact: true, Present: present,
				Keys: read.Keys, Scan: read.Scan, Abridge: true, Limits: read.Limits, Heavy: read.Heavy,
			}
			if read.Postings != nil {
				s.readPostings(read.Postings, routes, wire.Fetch{ID: read.ID, ReplyTo: from, At: at.Index, Exact: true, Present: present, Heavy: read.Heavy})
				return
			}
			now := s.clock.Monotonic()
			for store, part := range routes.ForRead(rand.Float64()).Divide(whole) {
				r.hedger.Fetch(now, store, part)
			}
			return
		}
		select {
		case <-changed:
		case <-time.After(logtime.TickEvery):
		case <-r.ended:
		}
	}
	s.tellStanding(from)
}

// onCancel passes a gateway's word on to every store that the read may have gone to.
func (s *Server) onCancel(from cluster.Process, cancel *wire.Cancel) {
	cancel.Asker = from
	stores := slices.Concat(s.layout.Current().Stores(s.site), s.stores.Routes().Readers())
	slices.Sort(stores)
	for _, store := range slices.Compact(stores) {
		send(s.net, store, transport.Reads, cancel)
	}
}

// onConfirm answers at once, whatever the disk or the sequencer is doing.
func (s *Server) onConfirm(from cluster.Process, confirm *wire.Confirm) {
	if a, ok := s.voter.attest(confirm.Round); ok && s.superseded() == "" {
		send(s.net, from, transport.Control, &wire.Attested{Attestation: a})
	}
}
