package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"

	"holdout/internal/cluster"
	"holdout/internal/format"
)

// The active format travels ahead of all that is written in it. A sender names its
// own in the hello, and in a pulse before any frame that it sends after a raise.
// The receiver takes that up, and so records it in its folder, before it reads on.
//
// Invariant: a process holds nothing of a later format than its folder names. So an
// old binary that is started there refuses the folder, and never meets the data.
//
// A layout brings the news too, but it may come later than the frames, or never if
// the only log that has it dies. So any peer is believed about the format.
//
// A process raises an older folder to format.Oldest by itself, so that format proves no operator's order. Release 1.3.0
// would take it up all the same, and shut out the older releases of its cluster. So a caller in that format
// first asks for its peer's, by a hello that raises nothing, and the two have no further dealings if that is older.

var errFormatRaised = errors.New("the active format was raised")

// agree takes up the format that a peer names, unless one of the two cannot read the other's.
func (n *Network) agree(with hello, active format.Version) error {
	if err := format.Check(active); err != nil {
		return err
	}
	if err := n.layout.Raise(active); err != nil {
		return err
	}
	if own := n.layout.Current().Format; own > with.newest {
		return fmt.Errorf("%w %d: %.64q reads formats up to %d; install a later release there", format.ErrUnsupported, own, with.from, with.newest)
	}
	return nil
}

// asksForFormat tells the question of checkFormatOf from the hello of an older release.
func (h hello) asksForFormat() bool { return h.active == format.First && h.newest > format.Oldest }

// tellFormat answers that question as every release does, but without waiting for a pulse to be due.
func (n *Network) tellFormat(w io.Writer) {
	if writeGreeting(w, nil) == nil {
		_, _ = w.Write(pulse(n.layout.Current().Format)) // the caller tries again
	}
}

// noteFormatOf spares the question to a peer that has called first.
func (n *Network) noteFormatOf(h hello) {
	if p := n.peer(h.from); p != nil && h.active >= format.Oldest {
		p.current.Store(true)
	}
}

// checkFormatOf refuses a peer that runs in a format below format.Oldest. Release 1.3.0 refuses any later one by itself.
func (n *Network) checkFormatOf(ctx context.Context, p *peer) error {
	if p.current.Load() || n.layout.Current().Format > format.Oldest {
		return nil
	}
	conn, err := n.call(ctx, p, Control, format.First)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.raw.Close() })()
	active, err := readPulse(conn)
	if err != nil {
		return fmt.Errorf("asking %s for its format: %w", p.name, err)
	}
	if err := format.CheckRunning(string(p.name), active); err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	p.current.Store(true)
	return nil
}

// rawStream has no pulses. It takes no writes after a raise, and so must be opened again.
type rawStream struct {
	net.Conn
	layout *cluster.Live
	opened format.Version // which both ends have
}

func (s rawStream) Write(b []byte) (int, error) {
	if s.layout.Current().Format != s.opened {
		return 0, errFormatRaised
	}
	return s.Conn.Write(b)
}
