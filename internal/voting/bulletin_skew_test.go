package voting

import "testing"

func TestAWitnessKeepsTheSkewOfItsTally(t *testing.T) {
	state := WitnessState{Self: 1, Bulletin: Bulletin{Tally: Tally{Writes: 127, Time: 9, Skew: -3}, Released: Position{Term: 2, Index: 5}}}
	if got, err := DecodeWitnessState(state.Append(nil)); err != nil || got != state {
		t.Errorf("%+v is read back as %+v: %v", state, got, err)
	}
}
