package admin

import (
	"fmt"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/wire"
)

// Copying is the progress of a rebuild, or of a move of partitions.
type Copying struct {
	wire.Arrival
	storeapi.CatchUp
	SecondsLeft float64           `json:"seconds_left"` // zero while there is no rate to go by
	Sources     []cluster.Process `json:"sources,omitempty"`
	HeldUp      string            `json:"held_up,omitempty"` // why nothing is arriving
}

// copying is nil for a store that lacks nothing. The leader also knows of
// partitions that the store has not been given yet; the store needs no leader.
func (a answers) copying(name cluster.Process, view *logapi.Status) *Copying {
	var c Copying
	own := a.stores[name]
	if own != nil {
		c = Copying{Arrival: own.Arrival, CatchUp: own.CatchUp, Sources: own.Sources, HeldUp: own.HeldUp}
	}
	for _, move := range view.Moves {
		if move.Store == name && move.Coming > c.Partitions {
			c.Arrival, c.Partitions = move.Arrival, move.Coming
			if own == nil {
				c.Arrival, c.HeldUp = wire.Arrival{Partitions: move.Coming}, "it is down; start it, or drain it"
			} else if move.NoRoom {
				c.HeldUp = wire.ErrNoRoomToCopy.Error()
			}
		}
	}
	if c.Partitions == 0 && !c.Verifying {
		return nil
	}
	c.SecondsLeft = c.TimeLeft(c.Arrival)
	return &c
}

// String gives "42% of 1.5 GiB, at 30.0 MiB/s, 30s left".
func (c Copying) String() string {
	waiting := fmt.Sprintf("%d partitions to come", c.Partitions)
	switch {
	case c.HeldUp != "":
		return waiting + ", but " + c.HeldUp
	case c.Partitions == 0 && c.Verifying && c.SecondsLeft > 0:
		return fmt.Sprintf("caught up, and has checked %.0f%% of its old files, %v left", 100*c.VerifiedShare, time.Duration(c.SecondsLeft)*time.Second)
	case c.Partitions == 0 && c.Verifying:
		return "caught up, and checking its old files"
	case c.WaitingBehind != "":
		return waiting + ", once " + c.WaitingBehind + " has its copy"
	case c.TotalBytes == 0:
		return waiting
	}
	progress := fmt.Sprintf("%d%% of %s", min(99, 100*c.DoneBytes/c.TotalBytes), size(c.TotalBytes))
	if c.ByDifference {
		progress += " of changes"
	}
	if c.SecondsLeft == 0 {
		return progress + ", " + waiting
	}
	return fmt.Sprintf("%s, at %s/s, %v left", progress, size(c.BytesPerSecond), time.Duration(c.SecondsLeft)*time.Second)
}
