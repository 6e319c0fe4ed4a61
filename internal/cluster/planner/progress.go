package planner

import (
	"fmt"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/wire"
)

// Move is how far one store is from its goal.
type Move struct {
	Store    cluster.Process `json:"store"`
	Coming   int             `json:"coming"` // partitions that it has yet to get onto its disk
	Going    int             `json:"going"`  // and that it has yet to give up
	Draining bool            `json:"draining,omitempty"`
	Silent   bool            `json:"silent,omitempty"`
	NoRoom   bool            `json:"no_room,omitempty"` // so it is given no more for now
	// Arrival covers all that is coming, also what the store has not been given yet.
	Arrival wire.Arrival `json:"arrival"`
	// Disputed counts the partitions, of those coming or going, that cannot move until an operator has chosen a copy.
	Disputed int `json:"disputed,omitempty"`
}

// Moves lists the stores that have a part in a change of placement, or are copying what they lack.
func Moves(c *cluster.Cluster, reports map[cluster.Process]wire.Report) []Move {
	var moves []Move
	for _, site := range c.Sites {
		var going cluster.PartitionSet
		for _, store := range site.Stores {
			going = going.Union(store.Going)
		}
		for _, store := range site.Stores {
			name := cluster.StoreAt(site.Name, store.Number)
			r, heard := reports[name]
			lacking := store.Goal().Without(r.Durable)
			awaited := store.Coming.Len()+lacking.Intersect(going).Len() > 0
			if awaited || store.Draining || store.Going.Len() > 0 || heard && lacking.Len() > 0 {
				if !heard && !awaited {
					lacking = cluster.PartitionSet{}
				}
				disputed := lacking.Union(store.Going).Intersect(c.Disputed).Len()
				noRoom := r.Serving && store.Coming.Len() > 0 && arriving(store, r) == 0 && !fits(reports, name, 1)
				moves = append(moves, Move{name, lacking.Len(), store.Going.Len(), store.Draining, !heard, noRoom, extend(r.Arrival, store.Coming.Len()), disputed})
			}
		}
	}
	return moves
}

// extend adds partitions to an arrival, taking them to be as large as those under way.
func extend(a wire.Arrival, more int) wire.Arrival {
	if a.Partitions > 0 && a.TotalBytes > a.DoneBytes {
		a.TotalBytes += (a.TotalBytes - a.DoneBytes) / uint64(a.Partitions) * uint64(more)
	}
	a.Partitions += more
	return a
}

func (m Move) String() string {
	const mib = 1 << 20
	switch a := m.Arrival; {
	case m.Coming > 0 && m.Silent:
		return fmt.Sprintf("%s is silent, and %d partitions wait for it; start it, or drain it", m.Store, m.Coming)
	case m.Disputed > 0:
		return fmt.Sprintf("%s has %d partitions to come and %d to go, and %d of those wait because their copies disagree; choose one with `holdout scrub --trust`",
			m.Store, m.Coming, m.Going, m.Disputed)
	case m.NoRoom:
		return fmt.Sprintf("%s has %d partitions to come, but %v", m.Store, m.Coming, wire.ErrNoRoomToCopy)
	case m.Coming > 0 && a.Left() > 0:
		return fmt.Sprintf("%s has %d partitions to come: %.1f MiB, at %.1f MiB/s; about %v left", m.Store, m.Coming,
			float64(a.TotalBytes-a.DoneBytes)/mib, float64(a.BytesPerSecond)/mib, a.Left().Round(time.Second))
	case m.Coming > 0:
		return fmt.Sprintf("%s has %d partitions to come", m.Store, m.Coming)
	case m.Draining:
		return fmt.Sprintf("%s is draining, with %d partitions to go", m.Store, m.Going)
	}
	return fmt.Sprintf("%s has %d partitions to hand on", m.Store, m.Going)
}
