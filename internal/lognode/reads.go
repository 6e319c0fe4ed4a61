package lognode

import (
	"math/rand/v2"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/lognode/copies"
	"holdout/internal/transport"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// onRead names one position, and has every store answer as of it. Whether this
// log still leads is for the gateway to confirm: see voting.ReadQuorum. A
// leader that cannot vouch yet keeps the read, and with it the connection,
// waiting: the gateway would learn only a round trip later when to ask again.
func (s *Server) onRead(from cluster.Process, read *wire.Read) {
	for r := s.reign.Load(); r != nil && r.term == read.Term; r = s.reign.Load() {
		_, changed := s.voter.watch()
		if at, err := s.voter.vouchForRead(); err == nil && at.Term == read.Term {
			for store, fetch := range routeRead(s.stores.routes.Load().ForRead(rand.Float64()), from, read, at.Index) {
				fetch.Present = r.present()
				send(s.net, store, transport.Reads.Or(read.Heavy), fetch)
			}
			return
		}
		select {
		case <-changed:
		case <-r.ended:
		}
	}
	s.tellStanding(from)
}

// onCancel passes a gateway's word on to every store that the read may have gone to.
func (s *Server) onCancel(from cluster.Process, cancel *wire.Cancel) {
	cancel.Asker = from
	stores := slices.Concat(s.layout.Current().Stores(s.site), s.stores.routes.Load().Readers())
	slices.Sort(stores)
	for _, store := range slices.Compact(stores) {
		send(s.net, store, transport.Reads, cancel)
	}
}

// onConfirm answers at once, whatever the disk or the sequencer is doing.
func (s *Server) onConfirm(from cluster.Process, confirm *wire.Confirm) {
	if a, ok := s.voter.attest(confirm.Round); ok {
		send(s.net, from, transport.Control, &wire.Attested{Attestation: a})
	}
}

func routeRead(routes *copies.Routes, gateway cluster.Process, read *wire.Read, at voting.Index) map[cluster.Process]*wire.Fetch {
	fetches := map[cluster.Process]*wire.Fetch{}
	ask := func(store cluster.Process) *wire.Fetch {
		fetches[store] = &wire.Fetch{ID: read.ID, ReplyTo: gateway, At: at, Exact: true, Abridge: true, Heavy: read.Heavy}
		return fetches[store]
	}
	switch {
	case read.Scan != nil:
		ask(routes.StoreOf(cluster.PartitionOfHash(read.Scan.From))).Scan = read.Scan
	case len(read.Keys) == 0: // it wants only the position and its time
		ask(routes.Stores[0])
	default:
		for _, share := range routes.Split(read.Keys) {
			fetch := ask(share.Store)
			fetch.Keys, fetch.Slots = share.Keys, share.Slots
			for i := 0; i < len(share.Slots) && int(share.Slots[i]) < len(read.Limits); i++ {
				fetch.Limits = append(fetch.Limits, read.Limits[share.Slots[i]])
			}
		}
	}
	return fetches
}
