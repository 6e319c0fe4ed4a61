package gateway

import (
	"context"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/gateway/siblings"
	"holdout/internal/net/adminrpc"
)

func TestALoneGatewayNamesItself(t *testing.T) {
	w := newWorld(t)
	_, port, _ := net.SplitHostPort(w.address)
	converse(w.connect(), strings.ReplaceAll(`
		SENTINEL get-master-addr-by-name holdout => [127.0.0.1 PORT]
		SENTINEL GET-MASTER-ADDR-BY-NAME mymaster => nil
		SENTINEL masters => [[name holdout ip 127.0.0.1 port PORT runid nyc/gateway flags master role-reported master num-slaves 0 num-other-sentinels 0 quorum 1]]
		SENTINEL master mymaster => -ERR No such master with that name
		SENTINEL sentinels holdout => []
		SENTINEL replicas holdout => []
		SENTINEL master => -ERR wrong number of arguments for 'sentinel|master' command
		SENTINEL failover holdout => -ERR unknown subcommand 'failover'...
		ROLE => [master 0 []]
		SUBSCRIBE orders => -ERR there is no Pub/Sub here...
		SUBSCRIBE +switch-master => [subscribe +switch-master 1]
		PING => [pong ]
		GET a => -ERR Can't execute 'get'...
		PUNSUBSCRIBE => [punsubscribe nil 1]
		UNSUBSCRIBE => [unsubscribe +switch-master 0]
		GET a => nil`, "PORT", port))
}

// awaitEachProbe keeps a gateway from taking a sibling for silent when the machine is slow. Package siblings tests silence, in virtual time.
func awaitEachProbe(s *Server) {
	s.sessions.Siblings = siblings.New(func(ctx context.Context, gateway cluster.Process) siblings.Health {
		return s.healthOf(context.WithoutCancel(ctx), gateway)
	})
}

func TestASubscriberHearsWhenItsGatewayChanges(t *testing.T) {
	t.Parallel()
	w := newWorldWith(t, 1, func(*cluster.Settings) {}, awaitEachProbe)
	w.clock.keepPaceWithTimers() // the announcer sets its timers by the clock
	_, own, _ := net.SplitHostPort(w.address)
	c := w.connect()
	converse(c, `
		HELLO 3 => {server...
		PSUBSCRIBE * => [psubscribe * 1]`)

	// Of five pretended siblings, this client's host ranks one above the real gateway.
	layout, dead, asked := w.server.cfg.Layout.Current().Clone(), new(atomic.Bool), new(atomic.Int64)
	layout.Version++
	for range 5 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		t.Cleanup(func() { listener.Close() })
		name := layout.Entries[0].AddGateway(cluster.Endpoint{Peer: "10.0.0.7:1", Admin: listener.Addr().String()}, "0.0.0.0:6379")
		go http.Serve(listener, adminrpc.Identify(layout, name, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if dead.Load() {
				asked.Add(1)
				panic(http.ErrAbortHandler)
			}
			adminrpc.WriteJSON(w, siblings.Health{Writable: true, Accepting: true})
		})))
	}
	must(t, w.server.cfg.Layout.Adopt(layout))
	c.expect("[pmessage * +switch-master holdout 127.0.0.1 " + own + " 10.0.0.7 6379]")
	c.send("SENTINEL get-master-addr-by-name holdout").expect("[10.0.0.7 6379]")

	// A client that asks learns of its gateway's death at once. The announcement follows, and then that of the gateway's return.
	died := time.Now()
	dead.Store(true)
	w.await("three looks at each sibling", func() bool { return asked.Load() >= 3*5 })
	w.connect().send("SENTINEL get-master-addr-by-name holdout").expect("[127.0.0.1 " + own + "]")
	c.expect("[pmessage * +switch-master holdout 10.0.0.7 6379 127.0.0.1 " + own + "]")
	if after := time.Since(died); after < 4*time.Second {
		t.Errorf("the death was announced after %v, when ioredis may still be reconnecting", after)
	}
	dead.Store(false)
	c.expect("[pmessage * +switch-master holdout 127.0.0.1 " + own + " 10.0.0.7 6379]")
}

func TestAGatewayThatIsCutOffSendsItsClientsOn(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	c := w.connect()
	c.send("SET a 1").expect("OK")

	layout, writable, asked := w.server.cfg.Layout.Current().Clone(), new(atomic.Bool), new(atomic.Int64)
	layout.Version++
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	name := layout.Entries[0].AddGateway(cluster.Endpoint{Peer: "127.0.0.1:1", Admin: listener.Addr().String()}, "127.0.0.1:2")
	go http.Serve(listener, adminrpc.Identify(layout, name, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		adminrpc.WriteJSON(w, siblings.Health{Writable: writable.Load(), Accepting: true, WritableFor: time.Hour})
		asked.Add(1)
	})))
	must(t, w.server.cfg.Layout.Adopt(layout))

	// While the other gateway is no better off, clients stay.
	w.direct(func(parcel) fate { return drop })
	w.await("a look at the other gateway", func() bool { return asked.Load() > 0 })
	c.send("PING").expect("PONG")
	writable.Store(true)
	c.expectClosed()
	w.connect().send("PING").expect("PONG")
}

func TestAGatewayTellsItsSiblingsForWhomItLacksRoom(t *testing.T) {
	const limit = 32
	w := newWorld(t, func(l *limits) { l.connections = limit })
	expectCrowding := func(full bool, fullFor string) {
		t.Helper()
		if health := w.server.health(); health.Full != full || strings.Join(health.FullFor, " ") != fullFor {
			t.Fatalf("its health is %+v, want Full %v and FullFor [%s]", health, full, fullFor)
		}
	}
	var clients []*client
	connect := func(host byte) {
		c := w.connectFrom(host)
		c.send("PING").expect("PONG")
		clients = append(clients, c)
	}
	for range limit {
		connect(1)
	}
	w.connect().expect("-ERR max number of clients reached")
	expectCrowding(false, "127.0.0.1")
	w.clock.jump(siblings.CrowdedFor) // the host has kept its connections, and tried no more
	expectCrowding(false, "127.0.0.1")
	for host := range byte(limit / 2) {
		connect(2 + host)
	}
	expectCrowding(true, "127.0.0.1")

	// The clients that have moved are not called straight back.
	for _, c := range clients {
		c.socket.Close()
	}
	w.await("the connections to end", func() bool { return w.server.snapshot().Connections == 0 })
	expectCrowding(true, "127.0.0.1")
	w.clock.jump(siblings.CrowdedFor)
	expectCrowding(false, "")
}

func TestSentinelJudgesAGatewayByWhatItsClientsGetAsStatusDoes(t *testing.T) {
	w := newWorld(t)
	w.connect().send("SET k v").expect("OK")
	for why, named := range map[string]bool{"they meet their deadline": false, whyNoConnections: true} {
		sh := w.server.shards.all[len(w.server.shards.all)-1]
		sh.lock()
		sh.unserved = unserved{first: sh.now, last: sh.now + time.Hour, why: why}
		sh.unlock()
		if status, health := w.server.Status(), w.server.health(); status.Writable || health.Writable != named {
			t.Errorf("when writes fail because %s, status says %q, and Sentinel is told %+v", why, status.Reason, health)
		}
	}
}

type stoppedClock struct{ clock.Clock }

func (stoppedClock) Monotonic() time.Duration { return time.Hour }

func TestAGatewayWhoseClockHasStoppedClaimsNoClients(t *testing.T) {
	w := newWorld(t)
	w.connect().send("SET k v").expect("OK")
	w.await("its claim", func() bool { return w.server.health().Writable })
	frozen := &Server{cfg: w.server.cfg, shards: w.server.shards}
	frozen.cfg.Clock = stoppedClock{}
	if health := frozen.health(); !health.Accepting || health.Writable || health.Faltering {
		t.Errorf("its health is %+v", health)
	}
}
