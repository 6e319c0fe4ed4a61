package transport

import (
	"context"
	"errors"
	"fmt"
	"holdout/internal/logpos"
	"io"
	"net"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/wire"
)

// Layouts spread here, below the messages, because a process that was away may
// know none of today's peers by name. It refuses their frames, but takes a layout
// from any log of the cluster.

const (
	// layoutLane, in a hello, asks for a short connection on which to compare layouts.
	layoutLane     Lane = 0xfe
	maxLayoutBytes      = 4 << 20
)

// spreadLayouts keeps each peer informed for as long as the layout has it.
func (n *Network) spreadLayouts() {
	var old map[cluster.Process]*peer
	var shown bool
	if n.keys != nil && wire.MaySendLayout(n.self) {
		_, refiled := n.keys.FiledUsers()
		n.spawn(func() { n.announceUsers(refiled) })
	}
	if n.keys != nil {
		n.spawn(n.recheckUsers)
	}
	n.followLayouts(func(c *cluster.Cluster, peers map[cluster.Process]*peer) {
		if c.Order != "" && !shown {
			shown = true
			n.announceOrder(peers)
		}
		for name, p := range old {
			if peers[name] != p {
				n.seeOff(p)
			}
		}
		for name, p := range peers {
			if old[name] != p {
				n.spawn(func() { n.keepInformed(p) })
			}
		}
		old = peers
	})
}

// keepInformed compares layouts with a peer once, if either is a log, since
// either may have been away. A log does it again for each later layout. A witness
// does it with every peer, to hear of eras; and all go on for as long as a peer is in a later one.
func (n *Network) keepInformed(p *peer) {
	spreads := n.self.Role() == cluster.RoleLog
	if p.name == n.self || !spreads && p.name.Role() != cluster.RoleLog && n.self.Role() != cluster.RoleWitness {
		return
	}
	for pause := n.timing.redial; n.awaitTurn(p); {
		_, outdated := n.layout.Watch()
		var retry <-chan time.Time
		if n.compareWith(p.ctx, p) != nil || p.laterEra.Load() != 0 {
			retry, outdated, pause = time.After(pause), nil, min(2*pause, n.timing.silence)
		} else if pause = n.timing.redial; !spreads {
			return
		}
		select {
		case <-outdated:
		case <-retry:
		case <-p.ctx.Done():
		}
	}
}

// remind is for a peer that refuses this log, or has been reached anew. It may have started on an empty disk with
// an old file, and then cannot ask for the layout, because it knows no living log's name or address.
func (n *Network) remind(p *peer) {
	if wire.MaySendLayout(n.self) && n.layout.Current().Version > 0 {
		n.compareAgain(p)
	}
}

// InLaterEra lists the peers that last said that they are in a later era than this process.
// Only a log is believed about a layout, but anybody's word is a reason to doubt one's own disk.
// It leaves out a gateway that is still fenced for a recovery which was abandoned while it was away.
func (n *Network) InLaterEra() (peers []cluster.Process) {
	if !n.heardOfEra.Load() {
		return nil
	}
	for name, p := range *n.peers.Load() {
		if era := p.laterEra.Load(); era > n.layout.Abandoned() || era != 0 && name.Role() != cluster.RoleGateway {
			peers = append(peers, name)
		}
	}
	slices.Sort(peers)
	return peers
}

// Superseding lists the peers on whose word a host of this era must take no part. A suspect may be on a
// disk from before their recovery. So may a host that was cleared before it could ask them: only a
// peer that has agreed with it since it started shows otherwise, and that peer's key alone then cannot stop it.
// A host that is suspended needs no peer's word, and lists itself.
func (n *Network) Superseding(suspect func() bool) []cluster.Process {
	if o := n.laterOrder.Load(); o != nil {
		return []cluster.Process{o.from}
	}
	if n.layout.Suspended() != 0 {
		return []cluster.Process{n.self}
	}
	peers := n.InLaterEra()
	if peers == nil || suspect() {
		return peers
	}
	return slices.DeleteFunc(peers, func(name cluster.Process) bool {
		p := n.peer(name)
		return p == nil || p.agreed.Load()
	})
}

// awaitTurn leaves the first word with a store to its own log. Were all logs to
// call all stores at once, each layout would cost hundreds of connections across
// the continent. But a store that has not yet named its era is asked at once, since
// it may be the only one that knows of a later. It reports false once the peer is dropped.
func (n *Network) awaitTurn(p *peer) bool {
	if p.name.Role() == cluster.RoleStore && p.name.Place() != n.self.Place() && p.agreed.Load() {
		select {
		case <-time.After(n.timing.longAttempt):
		case <-p.ctx.Done():
		}
	}
	return p.ctx.Err() == nil
}

// seeOff tells a peer that it has left or moved, so that it stops. If it does not
// hear, it is refused from now on, and finds out at its next start.
func (n *Network) seeOff(p *peer) {
	if n.self.Role() == cluster.RoleLog && p.name != n.self {
		n.spawn(func() { n.compareWith(n.ctx, p) })
	}
}

func (n *Network) compareWith(ctx context.Context, p *peer) error {
	ctx, cancel := context.WithTimeout(ctx, n.timing.longAttempt)
	defer cancel()
	conn, err := n.connect(ctx, p, layoutLane)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	return n.compareLayouts(conn.Conn, p.name)
}

// compareLayouts is the same at both ends. Each names its version, and the one
// that is ahead sends its layout if it is a log, until both have kept the same.
func (n *Network) compareLayouts(conn net.Conn, with cluster.Process) error {
	select {
	case <-n.serving: // until then the process is opening, and counts on one layout
	case <-n.ctx.Done():
	}
	if err := conn.SetDeadline(time.Now().Add(n.timing.longAttempt)); err != nil {
		return err
	}
	frames := &frameReader{from: conn, maxBytes: smallFrameBytes}
	if wire.MaySendLayout(with) {
		frames.maxBytes = maxLayoutBytes
	}
	for {
		own := n.layout.Current()
		theirs, shown, err := swapVersions(conn, frames, own.Version, n.newsToShow(own))
		if shown.from = with; err == nil {
			n.takeOrder(shown.order)
			n.takeAbandoned(with, shown.abandoned)
			n.takeUsers(with, shown.users)
		}
		if p := n.peer(with); p != nil && err == nil {
			era := logpos.Term(theirs).Era()
			later := era > n.era
			if !later {
				era = 0
			} else if with.Role() == cluster.RoleGateway {
				n.layout.NoteFence(era)
			}
			p.agreed.CompareAndSwap(false, !later)
			if p.laterEra.Store(era); later && !n.heardOfEra.Swap(true) && with.Role() != cluster.RoleLog {
				n.log.Warn("a peer says that a recovery was forced, of which this process has no word", "peer", with)
			}
		}
		if err == nil {
			n.offers.note(with, theirs, nil)
		}
		switch {
		case err != nil || theirs == own.Version:
			return err
		case theirs < own.Version && !wire.MaySendLayout(n.self), theirs > own.Version && !wire.MaySendLayout(with):
			return nil // the log that is behind gets it from another log
		case theirs < own.Version:
			err = writeFrame(conn, own.EncodeLayout())
		case own.Gone(with):
			err = fmt.Errorf("%s has left the cluster, and yet claims layout %d", with, theirs)
		default:
			err = n.takeLayout(frames, with, theirs)
		}
		if err != nil {
			return err
		}
	}
}

// news is what follows the version.
type news struct {
	order
	abandoned uint64 // see cluster.Live.Abandoned
	users     string // a log's file of users
}

func (m *news) fields(f *codec.Fields) { codec.TextField(f, 1, &m.users) }

// newsToShow has a log pass on an abandonment, for the hosts that were away or have a new disk.
func (n *Network) newsToShow(own *cluster.Cluster) news {
	show := news{order: n.orderToShow(own), users: n.usersToShow()}
	if era := n.layout.Abandoned(); era > own.Era.Number && wire.MaySendLayout(n.self) {
		show.abandoned = era
	}
	return show
}

// takeAbandoned believes whom it would believe about a layout.
func (n *Network) takeAbandoned(from cluster.Process, era uint64) {
	if era > n.era && wire.MaySendLayout(from) && n.layout.Current().Has(from) {
		if err := n.layout.Abandon(era); err != nil {
			n.complain("cannot note that a recovery was abandoned", "error", err)
		}
	}
}

func swapVersions(w io.Writer, frames *frameReader, own uint64, show news) (theirs uint64, shown news, err error) {
	b := codec.AppendUint(nil, own)
	if show.signed != "" || show.abandoned != 0 || show.users != "" {
		b = codec.AppendBytes(codec.AppendUint(b, show.era), show.signed)
	}
	if show.abandoned != 0 || show.users != "" {
		b = codec.AppendFields(codec.AppendUint(b, show.abandoned), show.fields)
	}
	if err := writeFrame(w, b); err != nil {
		return 0, shown, err
	}
	frame, err := frames.next()
	r := codec.NewReader(frame)
	if theirs = r.Uint(); r.Len() > 0 {
		shown.order = order{era: r.Uint(), signed: r.Text()}
	}
	if r.Len() > 0 {
		shown.abandoned = r.Uint()
		r.Fields(shown.fields)
	}
	return theirs, shown, errors.Join(err, r.Finish())
}

func (n *Network) takeLayout(frames *frameReader, from cluster.Process, version uint64) error {
	encoded, err := frames.next()
	if err != nil {
		return err
	}
	n.offers.note(from, version, encoded)
	n.awaitSecondOpinion(from, encoded)
	if n.layout.Current().Gone(from) {
		return fmt.Errorf("%s has left the cluster, and yet offers layout %d", from, version)
	}
	next, err := n.layout.Current().WithLayout(encoded)
	if err == nil {
		err = n.layout.Adopt(next)
	}
	if err != nil {
		n.complain("cannot take up a newer layout", "from", from, "error", err)
	}
	return err
}
