package transport

import (
	"errors"
	"fmt"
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
