package voting

import (
	"testing"
	"time"

	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// witnessBench talks to one witness, as sites would.
type witnessBench struct {
	t       *testing.T
	witness *Witness
	now     Time
	written uint64
}

func newWitnessBench(t *testing.T) *witnessBench {
	cfg := Config{Host: 6, Sites: testSites, Witnesses: testWitnesses, Timing: DefaultTiming()}
	return &witnessBench{t: t, witness: NewWitness(cfg, WitnessGenesis(6), 0)}
}

// say returns the witness's answer, or nil if it gives none yet.
func (b *witnessBench) say(from quorum.Host, body protocol.Body) protocol.Body {
	b.witness.Receive(b.now, protocol.Message{From: protocol.FirstID(from), To: 6, Body: body})
	return b.answer()
}

func (b *witnessBench) sync() protocol.Body {
	b.witness.Synced(b.now, b.written)
	return b.answer()
}

func (b *witnessBench) answer() protocol.Body {
	out := b.witness.Output()
	for _, w := range out.Writes {
		b.written = w.Seq
	}
	if len(out.Messages) == 0 {
		return nil
	}
	return out.Messages[0].Body
}

// ticket asks for a pre-vote.
func (b *witnessBench) ticket(term logpos.Term) protocol.Ticket {
	return b.say(2, &protocol.VoteRequest{Term: term, Pre: true, Last: genesis}).(*protocol.VoteReply).Ticket
}

func (b *witnessBench) wantObjection(from quorum.Host, req *protocol.VoteRequest, want protocol.Objection) {
	b.t.Helper()
	if got := b.say(from, req).(*protocol.VoteReply).Objection; got != want {
		b.t.Fatalf("at %v, to %+v: %v; want: %v", b.now, req, got, want)
	}
}

func TestAWitnessKeepsItsGrants(t *testing.T) {
	b, grant := newWitnessBench(t), DefaultTiming().Grant
	ask := &protocol.VoteRequest{Term: 9, Pre: true, Last: genesis}

	b.now = longGrant - time.Millisecond
	b.wantObjection(2, &protocol.VoteRequest{Term: 9, Pre: true, Last: genesis, Resigned: 2}, protocol.StillGranted)
	b.now = longGrant
	b.wantObjection(2, ask, protocol.NoObjection)

	b.say(1, &protocol.Heartbeat{Term: 3, Grant: grant})
	b.say(1, &protocol.Heartbeat{Term: 3, Grant: grant / 2})
	b.now += grant - time.Millisecond
	b.wantObjection(2, ask, protocol.StillGranted)
	b.wantObjection(2, &protocol.VoteRequest{Term: 9, Pre: true, Last: genesis, Resigned: 3}, protocol.NoObjection)
}

func TestAWitnessVotesOnceATermAndOnlyWhenSynced(t *testing.T) {
	b := newWitnessBench(t)
	b.now = time.Minute
	if early := b.say(2, &protocol.VoteRequest{Term: 2, Last: genesis, Ticket: b.ticket(2)}); early != nil {
		t.Fatalf("answered %+v before its sync", early)
	}
	if got := b.sync().(*protocol.VoteReply); got.Objection != protocol.NoObjection || !got.Suspect {
		t.Fatalf("got %+v, want a suspect's vote", got)
	}
	b.wantObjection(3, &protocol.VoteRequest{Term: 2, Last: genesis}, protocol.VotedAlready)
	b.wantObjection(2, &protocol.VoteRequest{Term: 2, Pre: true, Last: genesis}, protocol.StaleTerm)
}

func TestAWitnessVotesOnlyAgainstItsPresentTicket(t *testing.T) {
	for event, happen := range map[string]func(*witnessBench){
		"a heartbeat": func(b *witnessBench) { b.say(1, &protocol.Heartbeat{Term: 2}) },
		"a vote": func(b *witnessBench) {
			b.say(3, &protocol.VoteRequest{Term: 2, Round: 1, Last: genesis, Ticket: b.ticket(2)})
		},
		"a restart": func(b *witnessBench) {
			cfg := b.witness.cfg
			cfg.Seed++
			b.witness = NewWitness(cfg, WitnessGenesis(6), b.now)
		},
	} {
		t.Run(event, func(t *testing.T) {
			b := newWitnessBench(t)
			b.now = time.Minute
			req := &protocol.VoteRequest{Term: 9, Last: genesis, Ticket: b.ticket(9)}
			happen(b)
			b.now += time.Minute
			b.wantObjection(2, req, protocol.NoTicket)
		})
	}
}

func TestOnlyTheFirstVoteInARoundVoidsATicket(t *testing.T) {
	b := newWitnessBench(t)
	b.now = time.Minute
	req := protocol.VoteRequest{Term: 2, Round: 1, Last: genesis, Ticket: b.ticket(2)}
	b.say(3, new(req))
	b.sync()
	ticket := b.ticket(9)
	if b.say(3, new(req)); b.ticket(9) != ticket {
		t.Error("a repeat in the same round voided a ticket")
	}
	req.Round++
	if b.say(3, new(req)); b.ticket(9) == ticket {
		t.Error("a repeat in a new round left a ticket valid")
	}
}

func TestAWitnessTakesMarkersOnlyOnceVouchedFor(t *testing.T) {
	b, marker := newWitnessBench(t), logpos.Position{Term: 2, Index: 10}
	nonce := b.say(1, &protocol.Heartbeat{Term: 2, Marker: marker}).(*protocol.HeartbeatReply).Nonce
	if b.sync(); b.witness.Status().Marker != genesis {
		t.Fatal("a suspect took a marker")
	}
	if got := b.say(1, &protocol.Heartbeat{Term: 2, Marker: marker, Last: marker, Echo: nonce}).(*protocol.HeartbeatReply); got.Marker != genesis {
		t.Fatalf("claimed %v before its sync", got.Marker)
	}
	if got := b.sync().(*protocol.HeartbeatReply); got.Marker != marker || got.Suspect {
		t.Fatalf("got %+v, want a clean witness at %v", got, marker)
	}
	b.now = time.Minute
	b.wantObjection(2, &protocol.VoteRequest{Term: 3, Last: logpos.Position{Term: 2, Index: 9}}, protocol.LogBehind)
}
