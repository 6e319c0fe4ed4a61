package gateway

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"holdout/internal/engine/logclock"
	"holdout/internal/gateway/admission"
	"holdout/internal/gateway/session"
	"holdout/internal/net/preauth"
	"holdout/internal/net/socket"
	"holdout/internal/resp"
	"holdout/internal/sched"
)

// How many new connections, and how many TLS handshakes, pass in one round of a shard: see admission.Quota.
// The least keep a new client from waiting long at a gateway that is always short of cores, and cost it a few percent.
const (
	mostArrivals, leastArrivals     = 32, 8
	mostHandshakes, leastHandshakes = 8, 1
)

const acceptPause = 100 * time.Millisecond

// admit accepts clients until ctx ends. It first waits to hear the log's time, unless it has kept one that can date their commands.
func (s *Server) admit(ctx context.Context, connections *sync.WaitGroup) error {
	if d := s.shards.pauses; !d.KeptWithin(d.Limit/2, logclock.TimeOf(s.cfg.Clock.Wall())) { // a guess, which begin does not rely on
		select {
		case <-d.Dated():
		case <-time.After(s.limits.shutFor):
		case <-ctx.Done():
			return nil
		}
	}
	s.shards.pauses.Open()
	listener, err := s.cfg.Listen(s.address)
	if err != nil {
		return fmt.Errorf("listening for clients: %w", err)
	}
	s.shards.listening.Store(true)
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var acceptors sync.WaitGroup
	acceptors.Go(func() { s.limitBacklog(ctx, listener) })
	accepting := listener
	if s.cfg.Keys != nil {
		accepting = &preauth.Listener{Listener: accepting}
	}
	for range 2 * len(s.shards.all) { // after a timeout, thousands of clients connect at once
		acceptors.Go(func() { s.accept(accepting, connections) })
	}
	acceptors.Wait()
	return nil
}

// accept returns when the listener is closed.
func (s *Server) accept(accepting net.Listener, connections *sync.WaitGroup) {
	for {
		raw, err := accepting.Accept()
		if s.shards.pauses.Found(); errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // out of file descriptors, most likely, which passes
			s.cfg.Logger.Warn("cannot accept a client", "error", err)
			time.Sleep(acceptPause)
			continue
		}
		sh, room := s.shards.shardFor(raw, &s.limits, s.cfg.Clock.Monotonic())
		if s.cfg.Keys == nil { // otherwise the limit before login is the queue: in the kernel's, anybody could keep everyone else out
			sh.awaitTurn(sh.arrivals)
		}
		conn, who := s.sessions.Secure(sh.poller.Adopt(raw))
		var p *pipeline
		if room {
			p = sh.attach(conn) // here, so that a stop finds every connection
		}
		connections.Add(1)
		go s.welcome(sh, conn, p, who, func() {
			if p != nil {
				sh.detach(p)
			}
			if who.Pending != nil {
				who.Pending.End()
			}
			connections.Done()
		})
	}
}

// welcome takes a new client as far as its first command. It has no pipeline if there is no room for it.
func (s *Server) welcome(sh *shard, conn net.Conn, p *pipeline, who session.Login, ended func()) {
	switch {
	case who.Pending != nil && !who.Pending.InTurn(func() { sh.awaitTurn(sh.handshakes) }): // the limit before login has closed it
	case p == nil:
		turnAway(conn)
	case !session.Handshake(conn):
		conn.Close()
	default:
		s.sessions.Serve(session.Conn{Socket: conn, Login: who, Pipeline: p, HostMemory: &p.hostUsage.assembling, FeedLine: &p.hostUsage.feedLine, Pauses: p.pauses}, ended)
		return
	}
	ended()
}

func turnAway(socket net.Conn) {
	socket.SetDeadline(time.Now().Add(deliveryGrace))
	socket.Write(resp.AppendError(nil, "ERR max number of clients reached"))
	socket.Close()
}

// awaitTurn returns once a new connection may pass the quota, and asks for the round that renews it.
func (sh *shard) awaitTurn(q *admission.Quota) {
	q.Take()
	sh.Wake()
}

// limitBacklog returns when ctx ends.
func (s *Server) limitBacklog(ctx context.Context, listener net.Listener) {
	ticker := sched.NewTicker(admission.BacklogEvery)
	defer ticker.Stop()
	for b := (admission.AcceptBacklog{}); ; {
		timingOut := false
		s.shards.each(func(sh *shard) { timingOut = timingOut || sh.timeouts.Frequent(sh.now) })
		socket.LimitBacklog(listener, b.Limit(socket.Backlog(listener), timingOut))
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}
