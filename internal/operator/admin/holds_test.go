package admin

import (
	"slices"
	"strings"
	"testing"

	"holdout/internal/cluster"
)

func TestStatusSaysWhileHoldsAreSlowed(t *testing.T) {
	c := cluster.Loopback(everybody, []string{"x"}, 1, 1000)
	for _, slowed := range []bool{false, true} {
		a := healthy(c)
		a.bestInformed(c).HoldsSlowed = slowed
		status := a.sumUp(c)
		told := slices.ContainsFunc(status.Concerns, func(c Concern) bool { return strings.Contains(c.Text, "holds last a tenth longer") })
		if told != slowed || status.HoldsSlowed != slowed {
			t.Errorf("holds are slowed: %v, but the concerns are %v", slowed, status.Concerns)
		}
	}
}
