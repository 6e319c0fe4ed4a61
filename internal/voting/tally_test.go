package voting

import (
	"testing"
	"time"

	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
)

func TestAWitnessKeepsTheSkewOfItsTally(t *testing.T) {
	state := protocol.WitnessState{Self: 1, Bulletin: protocol.Bulletin{Tally: protocol.Tally{Writes: 127, Time: 9, Skew: -3}, Released: logpos.Position{Term: 2, Index: 5}}}
	if got, err := protocol.DecodeWitnessState(state.Append(nil)); err != nil || got != state {
		t.Errorf("%+v is read back as %+v: %v", state, got, err)
	}
}

// A leader takes its tally from its stores, so it has none once they have all stopped.
func TestAWitnessDoesNotForgetWritesThatItHasCounted(t *testing.T) {
	c := newTrio(t)
	counted := protocol.Tally{Writes: 7, Time: 9}
	for _, tally := range []protocol.Tally{counted, {}} {
		c.nodes[0].SetTally(tally)
		before := c.witness.Status().Marker
		if _, err := c.nodes[0].Propose(c.now, 2, []byte("x")); err != nil {
			t.Fatal(err)
		}
		c.run(time.Second)
		if got := c.witness.Status(); got.Marker == before || got.Bulletin.Tally != counted {
			t.Errorf("told %+v, it has %+v, and went from %v to %v", tally, got.Bulletin.Tally, before, got.Marker)
		}
	}
}
