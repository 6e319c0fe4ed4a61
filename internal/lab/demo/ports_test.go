package demo

import (
	"slices"
	"testing"
)

func TestARetiredGatewaysPortIsNotGivenAway(t *testing.T) {
	c := layOut(7000, 1, 1)
	retired := c.Entries[2]
	c.Entries = c.Entries[:2]
	if given, err := SpareIn(c).Take(5); err != nil || slices.Contains(given, retired.Client) {
		t.Errorf("clients still dial %s, and a newcomer gets %v (%v)", retired.Client, given, err)
	}
}
