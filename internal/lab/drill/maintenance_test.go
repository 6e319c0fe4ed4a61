package drill

import (
	"strings"
	"testing"
	"time"

	"holdout/internal/lab/oracle"
)

func TestOnlyItsOwnStallLetsASecondSiteBeOut(t *testing.T) {
	turns := []restartTurn{{"ash", 1}, {"chi", 4}}
	for _, row := range []struct {
		voters, stalled string // the voters at the times 0, 1, 2 and so on
		fails           bool
	}{
		{"ash chi dal, ash chi dal, chi dal, ash chi dal, ash dal", "", false},
		{"ash chi dal, ash chi dal, chi dal, chi", "", true},
		{"ash chi dal, ash chi dal, chi dal, chi", "dal", false},
		{"ash chi dal, ash chi dal, chi dal, chi", "ash chi", true},
		{"ash chi dal, ash chi dal, chi", "ash", true},
		{"ash chi dal, ash chi dal, ash chi, chi", "dal", false},
		{"ash chi dal, ash chi dal, chi dal, chi dal, dal", "ash chi dal", true}, // both were restarted
	} {
		var states []State
		for at, voters := range strings.Split(row.voters, ",") {
			states = append(states, State{At: time.Duration(at), Leader: "any", Voters: strings.Fields(voters)})
		}
		explained := func(site string, _ State) bool { return strings.Contains(row.stalled, site) }
		if _, fails := tooFewVoters(states, oracle.Span{From: 1, To: 9}, 2, turns, explained); fails != row.fails {
			t.Errorf("%s, with stalls of %q: fails is %v", row.voters, row.stalled, fails)
		}
	}
}
