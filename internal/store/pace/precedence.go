package pace

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Urgent is the category of the files that clients' writes wait for. One goroutine at a time may write them.
const Urgent vfs.DiskWriteCategory = "urgent"

const (
	// slowPiece is ten times what a piece takes a sound disk. It also covers the time in which an urgent file makes its next piece.
	slowPiece = 10 * time.Millisecond
	// longestYield lets the other files move on however long that lasts.
	longestYield = time.Second
)

// precedence gives a slow disk to the urgent file. With one piece each under way, the files would otherwise
// share it equally, and a flush or a merge would take most of it away just when it is short.
type precedence struct {
	writing atomic.Bool
	slowAt  atomic.Pointer[time.Time] // when the last slow piece ended
}

// take hands one urgent piece to the disk.
func (p *precedence) take(handOver func() error) error {
	began := time.Now()
	p.writing.Store(true)
	defer p.writing.Store(false)
	err := handOver()
	if now := time.Now(); now.Sub(began) >= slowPiece {
		p.slowAt.Store(&now)
	}
	return err
}

// yield waits while urgent pieces follow each other.
func (p *precedence) yield() {
	for began := time.Now(); p.isTaken() && time.Since(began) < longestYield; {
		time.Sleep(time.Millisecond)
	}
}

func (p *precedence) isTaken() bool {
	if p.writing.Load() {
		return true
	}
	at := p.slowAt.Load()
	return at != nil && time.Since(*at) < slowPiece
}
