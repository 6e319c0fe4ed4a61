package transport

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/auth/certs"
	"holdout/internal/net/socket"
	"holdout/internal/sched"
)

// sender moves one lane's frames to one peer. It starts with the first frame,
// and dials only while frames are waiting, unless the lane is kept open.
type sender struct {
	network *Network
	peer    *peer
	lane    Lane
	queue   *queue
	started sync.Once
	kept    atomic.Bool
	current atomic.Pointer[admitted]    // set before it takes a frame
	writer  atomic.Pointer[frameWriter] // nil without a connection
	wake    chan struct{}               // signalled when frames are left for the pump
	called  chan struct{}               // signalled when the peer has connected to this process
	pace    time.Time                   // no attempt starts before this
}

func (s *sender) start() { s.started.Do(func() { s.network.spawn(s.run) }) }

func (s *sender) run() {
	for s.awaitNeed() {
		for conn := s.establish(); conn != nil; {
			conn = s.pump(conn)
		}
	}
}

// needed drops what has waited too long for a connection, which its sender has
// resent or given up by now, and reports whether there is still reason to connect.
func (s *sender) needed() bool {
	return s.queue.expire(s.network.clock.Monotonic()-s.network.timing.stale) || s.kept.Load()
}

// awaitNeed reports false once the peer is dropped.
func (s *sender) awaitNeed() bool {
	for s.peer.ctx.Err() == nil {
		if s.needed() {
			return true
		}
		select {
		case <-s.wake:
		case <-s.peer.ctx.Done():
		}
	}
	return false
}

// attempt is the outcome of one try at connecting.
type attempt struct {
	conn    *admitted
	err     error
	patient bool
}

// establish connects, or returns nil when there is no more reason to.
//
// An attempt made during a cut may hang long after the heal, as TCP backs off.
// So attempts overlap: a run of hasty ones notices a heal soon, and
// one patient one at a time gets through a link that is merely slow.
func (s *sender) establish() *admitted {
	n := s.network
	ctx, cancel := context.WithCancel(s.peer.ctx)
	defer cancel()
	attempts := make(chan attempt)
	next := time.NewTimer(time.Until(s.pace))
	defer next.Stop()
	began, patientRunning := time.Now(), false
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-next.C:
			next.Reset(n.timing.redialAfter(time.Since(began), patientRunning))
			if s.needed() {
				s.pace = time.Now().Add(n.timing.redial)
				patient := !patientRunning
				patientRunning = true
				n.spawn(func() { s.try(ctx, patient, attempts) })
			} else if !patientRunning {
				return nil
			}
		case <-s.called: // it may have restarted, so the wait that grew during its outage ends
			next.Reset(time.Until(s.pace))
		case a := <-attempts:
			if again := a.err == nil && s.current.Load() != nil; again && s.lane == Control || errors.Is(a.err, ErrRefused) {
				n.remind(s.peer)
			}
			if a.err == nil {
				s.reportReached()
				return a.conn
			}
			patientRunning = patientRunning && !a.patient
			s.reportFailure(a.err, time.Since(began))
		}
	}
}

// noteCall has the senders that are waiting to dial a peer again do so now.
func (p *peer) noteCall() {
	for lane := range p.out {
		sched.Nudge(p.out[lane].called)
	}
}

// redialAfter is the time until the next attempt, once an outage has lasted so long.
//
// A dial costs far more than a frame, and a machine that is short of CPU loses all
// its connections at once. At a fixed pace the dials alone would keep it short. The
// wait grows further when attempts hang, since one of them may yet get through.
func (t timing) redialAfter(outage time.Duration, hanging bool) time.Duration {
	longest := 4 * t.redial
	if hanging {
		longest = 16 * t.redial
	}
	return min(max(t.redial, outage/2), longest)
}

func (s *sender) try(ctx context.Context, patient bool, outcome chan<- attempt) {
	limit := s.network.timing.hasty
	if patient {
		limit = s.network.timing.longAttempt
	}
	limited, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	conn, err := s.network.connect(limited, s.peer, s.lane)
	select {
	case outcome <- attempt{conn, err, patient}:
	case <-ctx.Done():
		if err == nil {
			conn.Close()
		}
	}
}

// reportFailure logs an outage once, and not at all if it is as short as a restart.
func (s *sender) reportFailure(err error, lasted time.Duration) {
	n := s.network
	if errors.Is(err, ErrRefused) || errors.Is(err, errForeign) || errors.Is(err, certs.ErrWrongCertificate) {
		n.complain("a peer will not have this process", "peer", s.peer.name, "error", err)
	} else if lasted > n.timing.silence && !s.peer.unreachable.Swap(true) {
		n.log.Info("cannot reach a peer; still trying", "peer", s.peer.name, "error", err)
	}
}

func (s *sender) reportReached() {
	if s.peer.unreachable.Swap(false) {
		s.network.log.Info("reached a peer again", "peer", s.peer.name)
	}
}

// pump writes frames until the connection fails or falls silent. Writes have no
// deadline: while the receiver pulses, a blocked write is back-pressure.
// If the connection is renewed, it returns the next.
func (s *sender) pump(to *admitted) *admitted {
	n, conn := s.network, to.Conn
	s.current.Store(to)
	w := newFrameWriter(conn, s.queue, n.layout)
	s.writer.Store(w)
	defer s.writer.Store(nil)
	defer w.end()
	ctx, hangUp := context.WithCancel(s.peer.ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { conn.Close() })
	n.spawn(func() {
		defer hangUp()
		awaitSilence(&impatientReader{conn: conn, from: socket.Reader(conn), timeout: n.timing.silence, laterTimeout: n.timing.silence})
	})

	nextPulse, renewed := n.nextPulse(), s.renewal(ctx, conn)
	for pulseDue := false; ctx.Err() == nil && w.write(pulseDue) == nil; {
		pulseDue = false
		select {
		case <-s.wake:
		case <-nextPulse:
			nextPulse, pulseDue = n.nextPulse(), true
		case next := <-renewed:
			// The receiver hangs up once it has all, so the change loses no frame.
			if w.closeWrite(conn.(*secured)) == nil {
				<-ctx.Done()
			}
			return next
		case <-ctx.Done():
		}
	}
	return nil
}

// flush writes what is queued, on the caller's goroutine if that needs no waiting.
func (s *sender) flush() {
	if w := s.writer.Load(); w == nil || !w.tryWrite() {
		s.wakePump()
	}
}

func (s *sender) wakePump() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}
