package lognode

import (
	"math/rand/v2"
	"sync"

	"holdout/internal/cluster"
	"holdout/internal/net/transport"
	"holdout/internal/wire"
)

// A store answers a read straight to the gateway. If that cannot hear the store's site, the leader asks
// in its own name, and passes the answer on. So a read is served wherever a write is: both need only the leader.

const (
	// relayBits are both set in the ID of such a fetch, and in no other of a leader's.
	relayBits = 3 << 62
	// mostRelayed is how many of the latest can be answered. A gateway asks again for one that is forgotten.
	mostRelayed = 1 << 16
)

// relay remembers for whom the leader has asked. It is safe for concurrent use.
type relay struct {
	mu    sync.Mutex
	next  uint64 // starts at random, so that an answer to an earlier start of this log fits nothing
	reads map[uint64]relayedRead
}

type relayedRead struct {
	gateway cluster.Process
	id      uint64
	lane    transport.Lane
}

// ask gives the fetch to send in the place of a gateway's.
func (r *relay) ask(f *wire.Fetch) *wire.Fetch {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.reads == nil {
		r.reads, r.next = map[uint64]relayedRead{}, relayBits|rand.Uint64()>>3
	}
	own := *f
	own.ID, own.ReplyTo = r.next, ""
	r.reads[r.next] = relayedRead{f.ReplyTo, f.ID, transport.Reads.Or(f.Heavy)}
	delete(r.reads, r.next-mostRelayed)
	r.next++
	return &own
}

// askedFor may be asked more than once, since a huge answer comes in pieces.
func (r *relay) askedFor(id uint64) (read relayedRead, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	read, ok = r.reads[id]
	return read, ok
}

// fewStores is the most to which one goroutine writes the parts of a read in turn. With more, the last part would wait too long.
const fewStores = 8

func (s *Server) sendFetch(to cluster.Process, f *wire.Fetch) {
	if f.ReplyTo != "" && to.Place() != s.site && s.audience.deaf(f.ReplyTo, s.layout.Current().HostOf(to.Place())) {
		f = s.relay.ask(f)
	}
	if len(s.stores.Routes().Stores) > fewStores || s.executorIsBusy() {
		s.net.SendInBackground(to, transport.Reads.Or(f.Heavy), wire.Encode(f))
	} else {
		send(s.net, to, transport.Reads.Or(f.Heavy), f)
	}
}

// relayed passes an answer on if it is a gateway's, and reports whether it is.
func (s *Server) relayed(answer *wire.Fetched) bool {
	if answer.ID&relayBits != relayBits {
		return false
	}
	if read, ok := s.relay.askedFor(answer.ID); ok {
		answer.ID = read.id
		send(s.net, read.gateway, read.lane, answer)
	}
	return true
}
