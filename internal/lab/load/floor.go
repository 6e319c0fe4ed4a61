package load

import (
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
// A read goes to the leader and back. A write also waits for the leader's
// nearest majority: of the voters, or of the panel at the last site.
// It returns nil if there is no voter.
func FloorOf(voters, panel, entries []string, roundTrip func(a, b string) time.Duration) *Floor {
	quorumOf := voters
	if len(voters) == 1 && len(panel) > 0 {
		quorumOf = panel
	}
	var best *Floor
	var bestSum time.Duration
	for _, leader := range voters {
		var trips []time.Duration
		for _, member := range quorumOf {
			trips = append(trips, roundTrip(leader, member))
		}
		slices.Sort(trips)
		f := &Floor{Voters: voters, Leader: leader, Writes: map[string]float64{}, Reads: map[string]float64{}}
		var sum time.Duration
		for _, entry := range entries {
			read := roundTrip(entry, leader)
			write := read + trips[len(trips)/2]
			f.Reads[entry], f.Writes[entry], sum = milliseconds(read), milliseconds(write), sum+write
		}
		if best == nil || sum < bestSum {
			best, bestSum = f, sum
		}
	}
	return best
}

func milliseconds(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }
