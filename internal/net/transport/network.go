// Package transport carries frames and raw streams between the processes of a
// cluster, over TCP.
//
// Frames to one peer on one lane arrive whole and in order, or not at all. Those
// that are under way when a connection breaks are lost, and so are those that
// wait too long for an unreachable peer: every protocol above resends by timeout.
//
// A connection carries frames one way, from the process that dialled it. A cut
// gives no reset, so both ends send pulses, and each hangs up when it has waited
// for the other's bytes in vain. Only waiting counts: a slow link that still
// moves bytes is not silent, and a receiver whose handler blocks goes on pulsing.
//
// Given keys, a sender's name is proved by mutual TLS: see secure.go.
package transport

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/auth/certs"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/process"
)

// Lane is one of the separate connections to a peer, so that a heartbeat never
// waits behind log entries.
type Lane uint8

const (
	Control Lane = iota // small and urgent
	Reads               // reads and their answers
	Bulk                // batches, entries and effects
	Heavy               // costly commands and their answers, which nothing else must wait behind
	Huge                // answers of many megabytes, which not even those must wait behind
	Local               // local reads, which must not wait behind a read that a new leader holds
	laneCount
)

// Or is the Heavy lane for a heavy message, and l for any other.
func (l Lane) Or(heavy bool) Lane {
	if heavy {
		return Heavy
	}
	return l
}

// Handler takes a frame, which it then owns. Calls for one peer and lane never
// overlap. It may block, which slows the sender, but must return once its
// process is stopping, because Close waits for it.
type Handler func(from cluster.Process, frame []byte)

// timing holds the transport's durations, which tests shorten.
type timing struct {
	pulse       time.Duration // between signs of life on a connection
	silence     time.Duration // waiting this long for one ends the connection
	stale       time.Duration // how long a frame waits for a connection
	redial      time.Duration // between the first attempts to reach a peer
	hasty       time.Duration // how long most attempts may take
	longAttempt time.Duration // how long one attempt at a time may take
}

var defaultTiming = timing{
	pulse:       400 * time.Millisecond,
	silence:     2 * time.Second,
	stale:       time.Second,
	redial:      125 * time.Millisecond,
	hasty:       400 * time.Millisecond,
	longAttempt: 10 * time.Second,
}

// Network is one process's connections to all the others.
type Network struct {
	layout *cluster.Live
	self   cluster.Process
	era    uint64      // to and from a process of another era, it carries only layouts
	keys   *certs.Ring // may be nil
	clock  clock.Clock
	log    *slog.Logger
	met    *process.Acquaintances
	timing timing
	dial   func(ctx context.Context, address string) (net.Conn, error)

	peers      atomic.Pointer[map[cluster.Process]*peer] // replaced whole
	heardOfEra atomic.Bool                               // some peer has had laterEra set
	laterOrder atomic.Pointer[order]                     // the latest that it has seen, of a later era
	following  sync.Mutex                                // orders changes to peers and kept
	kept       map[cluster.Role][]Lane

	handler       Handler
	serving       chan struct{} // closed once handler is set
	streamHandler atomic.Pointer[func(cluster.Process, net.Conn)]
	offers        offers
	calls         calls
	complaints    complaints
	refusals      complaints
	oversized     complaints   // apart, so that a stranger's cannot drown these
	pulseDue      atomic.Value // a chan struct{}, closed at the next pulse

	listener net.Listener
	ctx      context.Context // ends with Close
	stop     context.CancelFunc
	spawning sync.Mutex // orders spawn against Close
	running  sync.WaitGroup
}

// Listen binds the process's peer address. Frames that arrive wait for Serve.
// The peers follow the layout, which the network itself keeps current.
func Listen(cfg process.Config) (*Network, error) {
	n, err := listen(cfg, defaultTiming)
	if err == nil {
		n.spawn(n.spreadLayouts)
		n.spawn(n.askWhileSuspended)
	}
	return n, err
}

func listen(cfg process.Config, t timing) (*Network, error) {
	c, self := cfg.Layout.Current(), cfg.Self
	n := &Network{
		layout: cfg.Layout, self: self, era: c.Era.Number, keys: cfg.Keys, clock: cfg.Clock, log: cfg.Logger, met: cfg.Met, timing: t,
		dial:    cfg.Dial,
		kept:    map[cluster.Role][]Lane{},
		calls:   calls{open: map[line][]*call{}},
		serving: make(chan struct{}),
	}
	if !c.Has(self) {
		return nil, fmt.Errorf("the cluster file has no process %q", self)
	}
	var err error
	if n.listener, err = cfg.Listen(c.Endpoint(self).Peer); err != nil {
		return nil, fmt.Errorf("%s cannot listen for its peers: %w", self, err)
	}
	n.ctx, n.stop = context.WithCancel(context.Background())
	n.offers = offers{versions: map[cluster.Process]uint64{}, layouts: map[cluster.Process][]byte{}}
	n.offers.window, n.offers.close = context.WithCancel(n.ctx)
	n.pulseDue.Store(make(chan struct{}))
	n.peers.Store(new(map[cluster.Process]*peer))
	n.follow()
	n.spawn(func() { n.followLayouts(func(*cluster.Cluster, map[cluster.Process]*peer) {}) })
	n.spawn(n.timePulses)
	n.spawn(n.accept)
	return n, nil
}

// Serve starts delivering frames to h, and returns. Call it once.
func (n *Network) Serve(h Handler) {
	n.handler = h
	close(n.serving)
	n.spawn(func() {
		clock.Sleep(n.ctx, n.timing.silence)
		n.offers.close()
	})
}

// Send writes or queues a frame, and never blocks. The frame must not change afterwards,
// but may be sent to others too. It reports false if the frame was not taken:
// the queue is full, the frame is too large (see calls.go), the cluster has no such
// process, or the network is closed. True is no promise of delivery.
func (n *Network) Send(to cluster.Process, lane Lane, frame []byte) bool {
	s := n.enqueue(to, lane, frame)
	if s != nil {
		s.flush()
	}
	return s != nil
}

// SendInBackground is Send, but leaves the system call to another goroutine. It is for a caller that sends to many peers at once.
func (n *Network) SendInBackground(to cluster.Process, lane Lane, frame []byte) bool {
	s := n.enqueue(to, lane, frame)
	if s != nil {
		s.wakePump()
	}
	return s != nil
}

// enqueue returns the sender that has taken the frame and must be flushed, or nil.
func (n *Network) enqueue(to cluster.Process, lane Lane, frame []byte) *sender {
	p := n.peer(to)
	if p == nil || n.ctx.Err() != nil || n.shuns(to) {
		return nil
	}
	if len(frame) > largestFrame(n.self, lane) { // no resending will cure that
		if n.oversized.due(n.clock.Monotonic(), complainEvery) {
			n.log.Error("a frame is too large to send, which is a bug", "to", to, "type", frame[0], "bytes", len(frame))
		}
		return nil
	}
	s := &p.out[lane]
	s.start()
	if !s.queue.push(frame, n.clock.Monotonic()) {
		return nil
	}
	return s
}

// Reset drops all frames of a lane that have yet to cross to a peer, so that later ones need not wait for them.
// It never blocks. As with any broken connection, frames that are sent just after it may be lost too.
func (n *Network) Reset(to cluster.Process, lane Lane) {
	if p := n.peer(to); p != nil {
		s := &p.out[lane]
		s.queue.expire(math.MaxInt64)
		if conn := s.current.Swap(nil); conn != nil {
			n.spawn(conn.abort)
		}
	}
}

// Dial opens a raw stream to the peer's HandleStreams. The context bounds only
// the opening. The caller sets its own deadlines, checks what it reads, and
// closes the stream.
func (n *Network) Dial(ctx context.Context, to cluster.Process) (net.Conn, error) {
	p := n.peer(to)
	if p == nil {
		return nil, fmt.Errorf("the layout has no process %q", to)
	}
	ctx, cancel := context.WithTimeout(ctx, n.timing.longAttempt)
	defer cancel()
	defer context.AfterFunc(p.ctx, cancel)()
	opened := n.layout.Current().Format
	conn, err := n.connect(ctx, p, streamLane)
	if err != nil {
		return nil, err
	}
	return rawStream{conn.Conn, n.layout, opened}, nil
}

// HandleStreams has h called, in a goroutine of its own, for each stream that a
// peer opens. The stream is closed when h returns, or by Close.
func (n *Network) HandleStreams(h func(from cluster.Process, conn net.Conn)) {
	n.streamHandler.Store(&h)
}

// Close drops what is queued, ends every connection, and waits for handlers to
// return. It may be called more than once.
func (n *Network) Close() error {
	n.spawning.Lock()
	var err error
	if n.ctx.Err() == nil {
		n.stop()
		err = n.listener.Close()
	}
	n.spawning.Unlock()
	n.running.Wait()
	return err
}

// spawn runs f in a goroutine that Close waits for, unless Close came first.
func (n *Network) spawn(f func()) {
	n.spawning.Lock()
	defer n.spawning.Unlock()
	if n.ctx.Err() == nil {
		n.running.Go(f)
	}
}

// complaints limits warnings that a misconfigured peer could cause many times a second.
type complaints struct {
	mu   sync.Mutex
	next time.Duration
}

const complainEvery = 10 * time.Second

func (c *complaints) due(now, every time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now < c.next {
		return false
	}
	c.next = now + every
	return true
}

// Refused reports whether a frame that its handler would not have is worth a line in the log. A stolen key could fill the disk with those.
func (n *Network) Refused() (worthLogging bool) {
	return n.refusals.due(n.clock.Monotonic(), time.Second)
}

func (n *Network) complain(message string, args ...any) {
	if n.complaints.due(n.clock.Monotonic(), complainEvery) {
		n.log.Warn(message, args...)
	}
}
