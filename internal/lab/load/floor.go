package load

import (
	"holdout/internal/voting/quorum"
	"slices"
	"time"
)

// Floor is the least that the network lets clients wait, with one voting set.
type Floor struct {
	Voters []string `json:"voters"`
	Leader string   `json:"best_leader"`
	// In milliseconds, by entry point.
	Writes map[string]float64 `json:"writes_ms"`
	Reads  map[string]float64 `json:"reads_ms"`
}

// FloorOf takes as leader the voter that gives the lowest mean wait of a write.
// A write goes to the leader and back, and waits for the leader's nearest majority:
// of the voters, or of the panel at the last site. A read goes to the leader and
// to the entry point's own nearest quorum at once, and waits for both.
// It returns nil if there is no voter.
func FloorOf(voters, panel, entries []string, roundTrip func(a, b string) time.Duration) *Floor {
	quorumOf := voters
	if len(voters) == 1 && len(panel) > 0 {
		quorumOf = panel
	}
	var best *Floor
	var bestSum time.Duration
	for _, leader := range voters {
		trips := tripsTo(leader, quorumOf, roundTrip)
		f := &Floor{Voters: voters, Leader: leader, Writes: map[string]float64{}, Reads: map[string]float64{}}
		var sum time.Duration
		for _, entry := range entries {
			read := max(roundTrip(entry, leader), quorumTrip(entry, voters, panel, roundTrip))
			write := roundTrip(entry, leader) + majorityOf(trips)
			f.Reads[entry], f.Writes[entry], sum = milliseconds(read), milliseconds(write), sum+write
		}
		if best == nil || sum < bestSum {
			best, bestSum = f, sum
		}
	}
	return best
}

// quorumTrip is how soon most of the seats can answer a place. A panel that votes is one seat.
func quorumTrip(from string, voters, panel []string, roundTrip func(a, b string) time.Duration) time.Duration {
	seats := tripsTo(from, voters, roundTrip)
	if quorum.PanelVotes(len(voters)) && len(panel) > 0 {
		seats = append(seats, majorityOf(tripsTo(from, panel, roundTrip)))
	}
	return majorityOf(seats)
}

func tripsTo(from string, places []string, roundTrip func(a, b string) time.Duration) (trips []time.Duration) {
	for _, place := range places {
		trips = append(trips, roundTrip(from, place))
	}
	return trips
}

// majorityOf is the round trip within which more than half have answered.
func majorityOf(trips []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(trips))[len(trips)/2]
}

func milliseconds(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }
