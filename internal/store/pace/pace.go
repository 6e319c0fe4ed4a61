// Package pace keeps a store's work on its disk steady, because a log may share that disk and every payment waits for the log's sync.
//
// A sync waits for whatever the disk has been given before it. So a store never gives the disk much at once:
//
//   - Every file is handed to the disk in small pieces as it is written, and no sync finds a pile. See Files.
//   - The redo log goes first on a slow disk. See Urgent.
//   - A deleted file gives its blocks back in small pieces, since the file system may tell the disk to discard them. See Files.
//   - A merge has a rate, which rises with the work that waits behind it. See Pacer.
//
// All stores take the same writes, so their merges come due together. journal/steady-disk.md has the measurements.
package pace

import (
	"context"
	"math"
	"time"

	"holdout/internal/clock"
)

const (
	// pieceBytes take a disk about a millisecond.
	pieceBytes = 512 << 10

	// calmBytesPerSecond is four times what the peak adds to an index, so a merge at this rate ends long before the next is due.
	calmBytesPerSecond = 4 << 20
	// The rate doubles so often for each merge that waits. So it matches any inflow, with a backlog that grows only by the inflow's logarithm.
	doublingsPerMerge = 5
)

// A Pacer sets the speed of one merge after another. It is for one goroutine.
type Pacer struct {
	closing context.Context
	backlog func() float64
	unpaced int
	rested  time.Time
}

// NewPacer takes a function that says how many more merges the runs would fill that wait behind the present one.
func NewPacer(closing context.Context, backlog func() float64) *Pacer {
	return &Pacer{closing: closing, backlog: backlog, rested: time.Now()}
}

// Step counts some bytes of work, and rests after each piece. It fails once closing has ended.
// Time that was lost to a slow disk is not made up, since that would be a burst, and one large step brings no long rest.
func (p *Pacer) Step(bytes int) (rested bool, err error) {
	if p.unpaced += bytes; p.unpaced < pieceBytes {
		return false, nil
	}
	rate := calmBytesPerSecond * math.Exp2(p.backlog()*doublingsPerMerge)
	clock.Sleep(p.closing, time.Duration(float64(min(p.unpaced, 2*pieceBytes))/rate*float64(time.Second))-time.Since(p.rested))
	p.unpaced, p.rested = 0, time.Now()
	return true, p.closing.Err()
}
