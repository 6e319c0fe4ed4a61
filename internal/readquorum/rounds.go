// Package readquorum asks the voters whether the leader is still the leader, so
// that no read or status depends on anybody's clock. The rule is voting.ReadQuorum; this
// package sends its rounds.
//
// One round serves all the reads that arrived before it was sent, and so does
// any later round, which makes up for a lost one. Without reads, nothing is sent.
//
// A full round asks every host that may count, so the quickest quorum decides, and the death of a host costs no
// timeout. While rounds follow each other closely, most ask only the hosts that confirmed the last full one. If one of
// those dies, the next full round makes up for them, at most fullGap later. Who is asked has no bearing on safety.
package readquorum

import (
	"holdout/internal/logpos"
	"holdout/internal/voting/quorum"
	"math/rand/v2"
	"sync"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/net/transport"
	"holdout/internal/sched"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

const (
	// gap is the least time from a round that is still under way to the next, which bounds their cost at any load.
	// It is shorter than the gap between a busy gateway's batches, so that each of those has its round at once.
	gap = sched.LongestGap * 3 / 4
	// Every round whose number is a multiple of fullEvery is full, and so is any that leaves fullGap after the last full one.
	fullEvery = 5
	fullGap   = (fullEvery + 1) * sched.LongestGap
	// AskAgain is how often a caller that waits for a round should start another.
	AskAgain = 50 * time.Millisecond
	// statusTimeout is less than the second for which an operator's tools wait.
	statusTimeout = 750 * time.Millisecond
)

// Sender is a transport.Network.
type Sender interface {
	Send(to cluster.Process, lane transport.Lane, frame []byte) bool
}

// Rounds is safe for concurrent use, and calls nothing but its Sender. It paces
// itself by real time, so a clock that stands still cannot hold a round back.
type Rounds struct {
	network Sender
	layout  *cluster.Live

	mutex     sync.Mutex
	quorum    voting.ReadQuorum
	first     uint64 // random, so that an answer to an earlier start fits no round
	next      uint64
	sentAt    time.Time
	wanted    bool           // Next has named the next round
	holds     int            // see Hold
	timer     *sched.Timer   // sends the next round
	scheduled bool           // the timer is running
	fullAt    time.Time      // when the last full round left
	lastFull  bool           // no other has left since
	followUp  *sched.Timer   // sends a full round after the last of the others
	quickest  quorum.HostSet // the hosts that confirmed a recent full round, or none
	electors  quorum.HostSet // as last heard; they decide only which witnesses are asked
	term      logpos.Term    // the one that callers last asked about
	confirmed uint64         // the latest round that confirms it
	advanced  chan struct{}  // nil unless somebody waits; closed when confirmed moves
}

// New sends nothing yet.
func New(network Sender, layout *cluster.Live) *Rounds {
	first := rand.Uint64()>>1 + 1
	r := &Rounds{network: network, layout: layout, first: first, next: first}
	r.timer = sched.NewFuncTimer(func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.scheduled {
			r.send()
		}
	})
	r.followUp = sched.NewFuncTimer(func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if !r.lastFull && r.underWay() {
			r.send()
		}
	})
	return r
}

// Next names a round that had not been sent when it was called, and sees to it that it is.
func (r *Rounds) Next(term logpos.Term) (round uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if term != r.term {
		r.term, r.confirmed, r.quickest = term, 0, 0
	}
	round, r.wanted = r.next, true
	if r.holds == 0 {
		r.sendSoon()
	}
	return round
}

// Hold keeps the next round back until Release, so that all who call Next meanwhile share it.
// If several hold it, it waits for the last of them, but for no longer than a gap after the first.
func (r *Rounds) Hold() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.holds++
}

// Release ends a Hold.
func (r *Rounds) Release() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.holds--
	r.sendSoon()
}

// sendSoon sends the next round, if it is wanted: at once if none is under way, and otherwise after the gap.
func (r *Rounds) sendSoon() {
	wait := gap
	if r.holds == 0 {
		wait -= time.Since(r.sentAt)
	}
	switch {
	case !r.wanted:
	case wait <= 0, r.holds == 0 && !r.underWay():
		r.send()
	case !r.scheduled:
		r.scheduled = true
		r.timer.Reset(wait)
	}
}

func (r *Rounds) underWay() bool { return r.confirmed != r.next-1 }

// send sends the next round. A full one asks every log, since any may lead or vote by now, and the witnesses only while the panel votes.
func (r *Rounds) send() {
	frame, layout := wire.Encode(&wire.Confirm{Round: r.next}), r.layout.Current()
	full := r.next%fullEvery == 0 || r.quickest == 0 || !r.underWay() || time.Since(r.fullAt) >= fullGap
	if full {
		r.fullAt = time.Now()
		r.followUp.Stop()
	} else if r.lastFull {
		r.followUp.Reset(fullGap - time.Since(r.fullAt))
	}
	r.lastFull = full
	r.next, r.sentAt, r.wanted = r.next+1, time.Now(), false
	if r.scheduled {
		r.scheduled = false
		r.timer.Stop()
	}
	for i := range layout.Sites {
		if site := &layout.Sites[i]; full || r.quickest.Has(site.Host) {
			r.network.Send(cluster.LogAt(site.Name), transport.Control, frame)
		}
	}
	for i := range layout.Entries {
		if entry := &layout.Entries[i]; full && r.electors.Has(entry.Host) || r.quickest.Has(entry.Host) {
			r.network.Send(cluster.WitnessAt(entry.Name), transport.Control, frame)
		}
	}
}

// Receive takes a host's answer, and reports whether it confirms a further round.
func (r *Rounds) Receive(from cluster.Process, m *wire.Attested) (advanced bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if m.Round < r.first || m.Round >= r.next || r.layout.Current().VoterAt(m.From.Host()) != from {
		return false
	}
	r.quorum.Add(m.Attestation)
	if m.Members != nil && m.Term == r.term {
		r.electors = r.quorum.Electors(r.term)
	}
	round := r.quorum.Confirmed(r.term)
	if round <= r.confirmed {
		return false
	}
	if r.confirmed = round; round%fullEvery == 0 {
		r.quickest = r.quorum.Answered(round)
	}
	if r.holds == 0 {
		r.sendSoon()
	}
	if r.advanced != nil {
		close(r.advanced)
		r.advanced = nil
	}
	return true
}

// Confirmed is the latest round that confirms term, or zero. No later term had
// a leader when that round, or any before it, was sent.
func (r *Rounds) Confirmed(term logpos.Term) (round uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if term != r.term {
		return 0
	}
	return r.confirmed
}

// Await confirms term with a new round, for a status that must not take the
// leader's word. It gives up after statusTimeout, or once wanted reports false.
func (r *Rounds) Await(term logpos.Term, wanted func() bool) (confirmed bool) {
	round, again := r.Next(term), time.NewTicker(AskAgain)
	defer again.Stop()
	for began := time.Now(); ; {
		advanced := r.watch()
		if r.Confirmed(term) >= round {
			return true
		}
		select {
		case <-advanced:
		case <-again.C:
			if !wanted() || time.Since(began) >= statusTimeout {
				return false
			}
			r.Next(term)
		}
	}
}

func (r *Rounds) watch() <-chan struct{} {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.advanced == nil {
		r.advanced = make(chan struct{})
	}
	return r.advanced
}
