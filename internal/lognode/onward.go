package lognode

import (
	"fmt"
	"sync"
	"time"

	"holdout/internal/bandwidth"
	"holdout/internal/cluster"
	"holdout/internal/lognode/sequencer"
	"holdout/internal/transport"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// If the leader dies while an entry is crossing, a follower that has it may be the only one that can be elected,
// and must then send it over its own links before any write is served. So those are tried for a huge entry too.
// A limit there refuses it. A follower that says nothing only delays it: its word cannot be had on a busy machine either.

const (
	// onwardBytes is the most that a link which has not failed passes on within promise 5.
	onwardBytes = 9 * voting.Trickle
	// A follower tries its links only while it is asked to, and its answer soon goes out of date.
	onwardEvery, onwardLasts = 50 * time.Millisecond, time.Second
)

// onward is what the followers last said of their links.
type onward struct {
	mu      sync.Mutex
	asked   time.Duration
	answers map[cluster.Process]tried
}

type tried struct {
	wire.LinksTried
	until time.Duration
}

// clearOnward lowers or puts off a clearance that the leader's own links would give.
func (s *Server) clearOnward(c *sequencer.Clearance, bytes int, followers voting.HostSet) {
	layout, now, o := s.layout.Current(), s.clock.Monotonic(), &s.onward
	if bytes <= onwardBytes || followers.Len() < 2 {
		return
	}
	const within = voting.LongestLagBound
	wanted := uint64(float64(bytes)/within.Seconds()) + 1
	o.mu.Lock()
	defer o.mu.Unlock()
	due := now-o.asked >= onwardEvery
	if due {
		o.asked = now
	}
	for h := range followers.All() {
		peer := layout.VoterAt(h)
		if !s.net.Upgraded(peer) { // 1.0.0 logs the question as a bad message, and reads on
			continue
		}
		if due {
			send(s.net, peer, transport.Control, &wire.TryLinks{Rate: wanted})
		}
		switch a := o.answers[peer]; {
		case now < a.until && a.Rate >= wanted:
		case now < a.until && a.Limited != "":
			if most := max(int(float64(a.Rate)*within.Seconds()), onwardBytes); most < c.Bytes {
				c.Bytes, c.Final = most, true
				c.Why = fmt.Sprintf("overload: the link from %s to %.64s carries only %s, too little to pass on more than %d bytes if %s were lost; split the command",
					peer.Place(), a.Limited, bandwidth.Text(a.Rate), most, s.site)
			}
		default:
			c.Pending = true
		}
	}
}

// onTryLinks answers with the worst of this site's links to the other voters: a limit that is too low, or else the least that one has carried.
func (s *Server) onTryLinks(from cluster.Process, m *wire.TryLinks) {
	var others voting.HostSet
	s.voter.between(func() { others = s.voter.node.Followers() })
	worst := wire.LinksTried{Rate: m.Rate}
	for h := range others.All() {
		peer := s.layout.Current().VoterAt(h)
		if peer == from {
			continue
		}
		rate, limited := s.meter.Try(peer, m.Rate)
		if limited && (worst.Limited == "" || rate < worst.Rate) {
			worst = wire.LinksTried{Rate: rate, Limited: peer.Place()}
		} else if worst.Limited == "" {
			worst.Rate = min(worst.Rate, rate)
		}
	}
	send(s.net, from, transport.Control, &worst)
}

func (o *onward) note(from cluster.Process, m *wire.LinksTried, now time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.answers == nil {
		o.answers = map[cluster.Process]tried{}
	}
	o.answers[from] = tried{*m, now + onwardLasts}
}
