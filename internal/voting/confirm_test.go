package voting

import (
	"testing"

	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

func TestWhichRoundConfirmsATerm(t *testing.T) {
	const ash, chi, dal, sjc, sea, nyc, den, lax, term = 1, 2, 3, 4, 5, 6, 7, 8, 7
	ids := []protocol.ID{ash, chi, dal, sjc, sea, nyc, den, lax}
	panel := quorum.Hosts(nyc, den, lax)
	three, five := quorum.Half{Sites: quorum.Hosts(ash, chi, dal)}, quorum.Half{Sites: quorum.Hosts(ash, chi, dal, sjc, sea)}
	two, one := quorum.Seat(quorum.Hosts(ash, chi), panel), quorum.Seat(quorum.Hosts(chi), panel)
	leads := func(round uint64, voters, outgoing quorum.Half) protocol.Attestation {
		return protocol.Attestation{Round: round, From: chi, Term: term, Members: &protocol.Membership{Voters: voters, Outgoing: outgoing, IDs: ids}}
	}
	says := func(round uint64, from protocol.ID, term logpos.Term) protocol.Attestation {
		return protocol.Attestation{Round: round, From: from, Term: term}
	}
	restarted := protocol.Attestation{Round: 1, From: ash, Term: term, Suspect: true}
	type answers = []protocol.Attestation
	for _, c := range []struct {
		name    string
		answers answers
		want    uint64
	}{
		{"the leader alone", answers{leads(1, three, quorum.Half{})}, 0},
		{"a majority", answers{leads(1, three, quorum.Half{}), says(1, ash, term)}, 1},
		{"a majority without the leader", answers{says(1, ash, term), says(1, dal, term)}, 0},
		{"an earlier term counts", answers{leads(1, three, quorum.Half{}), says(1, ash, term-1)}, 1},
		{"a later term does not", answers{leads(1, three, quorum.Half{}), says(1, ash, term+1)}, 0},
		{"an answer is good for earlier rounds only", answers{leads(9, five, quorum.Half{}), says(8, ash, term), says(5, dal, term), says(2, sea, term)}, 5},
		{"so is the leader's membership", answers{leads(3, three, quorum.Half{}), says(9, ash, term), says(9, dal, term)}, 3},
		{"a late answer undoes nothing", answers{leads(4, three, quorum.Half{}), says(4, ash, term+1), says(3, ash, term)}, 0},
		{"a leader that has stepped down", answers{leads(1, three, quorum.Half{}), says(2, chi, term), says(2, ash, term)}, 0},
		{"a replaced disk", answers{leads(1, three, quorum.Half{}), says(1, protocol.FreshID(ash, 99), term)}, 0},
		{"a learner", answers{leads(1, three, quorum.Half{}), says(1, sea, term)}, 0},
		{"a suspect as the only link", answers{leads(1, three, quorum.Half{}), restarted}, 0},
		{"a suspect beside another", answers{leads(1, three, quorum.Half{}), restarted, says(1, dal, term)}, 1},
		{"the incoming half alone", answers{leads(1, three, five), says(1, ash, term)}, 0},
		{"the outgoing half alone", answers{leads(1, three, five), says(1, sjc, term), says(1, sea, term)}, 0},
		{"both halves", answers{leads(1, three, five), says(1, ash, term), says(1, sea, term)}, 1},
		{"two sites and one witness", answers{leads(1, two, quorum.Half{}), says(1, nyc, term)}, 0},
		{"two sites and most of the panel", answers{leads(1, two, quorum.Half{}), says(1, nyc, term), says(1, den, term)}, 1},
		{"the last site and most of the panel", answers{leads(1, one, quorum.Half{}), says(1, lax, term), says(1, den, term)}, 1},
	} {
		var q ReadQuorum
		for _, a := range c.answers {
			q.Add(a)
		}
		if got := q.Confirmed(term); got != c.want {
			t.Errorf("%s: round %d is confirmed, want %d", c.name, got, c.want)
		}
		if got := q.Confirmed(term - 1); got != 0 {
			t.Errorf("%s: round %d confirms a term whose leader has not answered", c.name, got)
		}
	}
}
