package logpos

import "testing"

func TestAStoresHistoryHasOnlyWhatItsTermEndsProve(t *testing.T) {
	end, passed := Position{7, 90, 0x77}, []Position{{5, 60, 0x55}, {2, 20, 0x22}, {5, 50, 0x55}, {8, 95, 0x88}}
	for p, want := range map[Position]Relation{
		{7, 80, 0x77}: Contained,
		{5, 55, 0x55}: Contained,
		{2, 3, 0x22}:  Contained,
		{8, 95, 0x88}: Ahead,
		{5, 55, 0x56}: Diverged,
		{3, 15, 0x33}: Diverged,
		{3, 30, 0x33}: Unknown,
		{5, 61, 0x55}: Unknown,
	} {
		if got := HistoryThrough(end, passed).Compare(p); got != want {
			t.Errorf("%v is %v, and not %v", p, got, want)
		}
	}
	if got := HistoryThrough(end, append(passed, Position{5, 58, 0x56})).Compare(passed[0]); got != Unknown {
		t.Errorf("with two leaders of one term, a position of that term is %v", got)
	}
}
