package voting

import (
	"testing"

	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// witnessOfTheFirstRelease starts on a state that release 1.0.0 wrote, which has no released position.
func witnessOfTheFirstRelease(marker logpos.Position, voters, outgoing quorum.HostSet) *Witness {
	bulletin := protocol.Bulletin{Voters: quorum.Half{Sites: voters}, Outgoing: quorum.Half{Sites: outgoing}}
	return NewWitness(Config{Host: 3, Sites: quorum.Hosts(1, 2)}, protocol.WitnessState{Self: protocol.FirstID(3), Term: marker.Term, Marker: marker, Bulletin: bulletin}, 0)
}

func (b *bench) talkTo(w *Witness) {
	for range 20 {
		b.now += TickEvery
		b.Tick(b.now)
		for _, m := range b.Output().Messages {
			w.Receive(b.now, m)
		}
		for _, m := range w.Output().Messages {
			b.Receive(b.now, m)
		}
	}
}

func TestAMarkerFromTheFirstReleaseStopsOldDisks(t *testing.T) {
	for _, voters := range []quorum.HostSet{quorum.Hosts(1), quorum.Hosts(1, 2, 4), quorum.Hosts(1, 2, 4, 5, 6)} {
		b := newBench(1, 2)
		b.lead(t)
		if b.talkTo(witnessOfTheFirstRelease(logpos.Position{Term: 2, Index: 400}, voters, 0)); b.leads() {
			t.Errorf("the log leads on without what %d voters had acknowledged", voters.Len())
		}
	}
}

// In a tie, the leader of term 4 gave one witness a marker beyond the commit index, and died. Its successor wrote other entries there.
func TestAMarkerThatMayHaveBrokenATieStopsNoSoundLog(t *testing.T) {
	for _, halves := range [][2]quorum.HostSet{{quorum.Hosts(1, 2)}, {quorum.Hosts(1, 2, 4, 5)}, {quorum.Hosts(1), quorum.Hosts(1, 2)}} {
		b := following(t)
		b.receive(2, &protocol.Append{Term: 5, Seat: b.self, Prev: b.last, Entries: entriesOf(5, 5, 8), Commit: 8})
		b.run(TickEvery)
		if b.talkTo(witnessOfTheFirstRelease(logpos.Position{Term: 4, Index: 6}, halves[0], halves[1])); b.applied.Index < 8 || b.isBehind() {
			t.Errorf("with the voters %v, it has applied %v, and can never lead: %s", halves, b.applied, b.whyBehind())
		}
	}
}
