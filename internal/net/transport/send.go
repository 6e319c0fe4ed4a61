package transport

import (
	"bufio"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/auth/certs"
	"holdout/internal/format"
	"holdout/internal/net/socket"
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
	current atomic.Pointer[admitted] // set before it takes a frame
	gap     atomic.Int64             // see Network.Gather
	pace    time.Time                // no attempt starts before this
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
		case <-s.queue.filled:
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
		case a := <-attempts:
			if a.err == nil {
				s.reportReached()
				return a.conn
			}
			patientRunning = patientRunning && !a.patient
			s.reportFailure(a.err, time.Since(began))
		}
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
		limit = s.network.timing.patient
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
	if errors.Is(err, ErrRefused) || errors.Is(err, errForeign) || errors.Is(err, certs.ErrStranger) {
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
	ctx, hangUp := context.WithCancel(s.peer.ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { conn.Close() })
	n.spawn(func() {
		defer hangUp()
		awaitSilence(&impatientReader{conn, socket.Reader(conn), n.timing.silence, n.timing.silence})
	})

	pulseDue, spoke, renewed := n.nextPulse(), false, s.renewal(ctx, conn)
	// A bufio.Writer keeps its first error, so not every write needs checking.
	w := bufio.NewWriterSize(socket.Writer(conn), bufferBytes)
	header := make([]byte, 0, headerBytes)
	var batch []queued
	var told format.Version
	for ctx.Err() == nil {
		if batch = s.queue.take(batch[:0]); len(batch) > 0 {
			if active := n.layout.Current().Format; active != told {
				told = active
				w.Write(pulse(told))
			}
			for _, q := range batch {
				w.Write(appendHeaderOf(header, q.frame))
				if _, err := w.Write(q.frame); err != nil {
					return nil
				}
			}
			clear(batch)
			spoke = true
			continue
		}
		wrote := w.Buffered() > 0
		if w.Flush() != nil {
			return nil
		}
		if gap := time.Duration(s.gap.Load()); wrote && gap > 0 {
			time.Sleep(gap)
		}
		select {
		case <-s.queue.filled:
		case <-pulseDue:
			if !spoke { // frames are signs of life too
				w.Write(pulse(n.layout.Current().Format))
			}
			pulseDue, spoke = n.nextPulse(), false
		case next := <-renewed:
			// The receiver hangs up once it has all, so the change loses no frame.
			if conn.(*secured).CloseWrite() == nil {
				<-ctx.Done()
			}
			return next
		case <-ctx.Done():
		}
	}
	return nil
}
