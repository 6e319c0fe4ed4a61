package gateway

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"holdout/internal/auth/certs"
	"holdout/internal/auth/users"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/format"
	"holdout/internal/gateway/session"
	"holdout/internal/gateway/upstream"
	"holdout/internal/lab/ports"
	"holdout/internal/net/socket"
	"holdout/internal/wire"
)

// listenerKind is a way to connect to a gateway, with TLS or without.
type listenerKind struct {
	*world
	tls *tls.Config
}

// caller is a client that may speak TLS.
type caller struct {
	*client
	conn interface {
		net.Conn
		CloseWrite() error
	}
}

func withAndWithoutTLS(t *testing.T, test func(*testing.T, listenerKind)) {
	t.Run("plain", func(t *testing.T) { test(t, listenerKind{world: newWorld(t)}) })
	t.Run("TLS", func(t *testing.T) { test(t, withTLS(t, format.Newest)) })
}

// withTLS gives a gateway that has keys for its clients only. Its users are app, stayer and any others.
func withTLS(t *testing.T, active format.Version, others ...users.User) (d listenerKind) {
	c := cluster.Loopback([]string{"ash", "chi"}, []string{"nyc"}, testStores, ports.Reserve(t))
	c.Format, c.Settings.CommandDeadline = active, 2*testTimeout
	d.world = startWorldOf(t, c, "ash/log", 1, func(s *Server) {
		folder := certs.Folder(t.TempDir())
		authority, err := certs.CreateAuthority(filepath.Join(t.TempDir(), "authority"), c.ID)
		must(t, err)
		must(t, authority.Issue(folder, testGateway, []string{"127.0.0.1"}, time.Hour))
		trust := certs.Trust{authority.Certificate()}
		must(t, folder.SaveAuthorities(trust))
		list := new(users.List)
		for _, name := range []string{"app", "stayer"} {
			list, err = list.With(users.Login{Name: name, Secret: testSecret}, users.ReadWrite)
			must(t, err)
		}
		for _, user := range others {
			list, err = list.WithRights(users.Login{Name: user.Name, Secret: testSecret}, user.Role, user.Rights)
			must(t, err)
		}
		must(t, folder.SaveUsers(list))
		s.cfg.Keys, err = certs.Open(folder, c.ID, testGateway)
		must(t, err)
		d.tls = trust.ForClients()
		d.tls.ServerName = "127.0.0.1"
	})
	d.await("a writable gateway", func() bool { return d.server.Status().Writable })
	return d
}

const testSecret = "0123456789abcdef0123456789abcdef"

func (d listenerKind) call() caller {
	c := caller{client: d.connect()}
	if c.conn = c.socket; d.tls != nil {
		c.conn = tls.Client(c.socket, d.tls)
		c.in = bufio.NewReader(c.conn)
		c.say("AUTH app " + testSecret).expect("OK")
	}
	return c
}

func (c caller) say(commands ...string) caller {
	_, err := io.WriteString(c.conn, frames(commands...))
	must(c.t, err)
	return c
}

// waits are commands that keep the reader from its socket for as long as there is no service.
var waits = [][]string{{"SCAN 0"}, {"DBSIZE"}, {"WATCH k", "MULTI", "EXEC"}}

// withoutReads is an outage in which the gateway knows that it can send no write.
func (w *world) withoutReads() (resume func()) {
	resumeWrites := w.withoutService()
	w.direct(every[*wire.Read](hold))
	return func() {
		resumeWrites()
		w.release()
	}
}

// awaitPresent waits until the gateway takes all but so many clients to be gone.
func (w *world) awaitPresent(want int) {
	w.t.Helper()
	w.await("clients to be gone", func() bool {
		count := 0
		w.server.shards.each(func(sh *shard) {
			for _, p := range sh.pipelines.all() {
				if p.client == session.Present {
					count++
				}
			}
		})
		return count == want
	})
}

// awaitInputOf returns once so many connections have a command waiting, and the gateway has noted the rest of their input.
func (w *world) awaitInputOf(connections int) {
	w.t.Helper()
	w.await("a command of each connection", func() (all bool) {
		w.server.shards.each(func(sh *shard) { // there is one shard
			all = len(slices.DeleteFunc(slices.Clone(sh.pipelines.all()), func(p *pipeline) bool { return p.requests.Len() == 0 })) == connections
		})
		return all
	})
	w.awaitPoller()
}

func TestAClientThatGivesUpIsNoticedWhileItsReaderWaits(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, d listenerKind) {
		patient, resume := d.call(), d.withoutReads()
		var quitters []caller
		for _, wait := range waits {
			quitters = append(quitters, d.call().say(append(wait, "INCR n")...), d.call().say(wait...).say("INCR n"))
		}
		patient.say("SCAN 0", "INCR n")
		d.awaitInputOf(len(quitters) + 1)
		time.Sleep(10 * session.ClosedLate)
		for _, c := range quitters {
			c.conn.Close()
		}
		d.awaitPresent(1)
		resume()
		patient.expect("[0 []]", "1")
		d.await("their connections to be freed", func() bool { return d.server.Status().Connections == 1 })
		patient.say("GET n").expect("1")
	})
}

// The reader is held back, since the connection has too many commands waiting.
func TestAClientThatGivesUpIsNoticedWhileItIsHeldBack(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, d listenerKind) {
		d.server.shards.each(func(sh *shard) { sh.limits.heldEach = 10 * session.RequestBytes })
		patient, quitter, resume := d.call(), d.call(), d.withoutService()
		quitter.say(strings.Split(strings.Repeat("INCR n,", 999)+"INCR n", ",")...)
		d.awaitInputOf(1)
		time.Sleep(10 * session.ClosedLate)
		quitter.conn.Close()
		d.awaitPresent(1)
		resume()
		d.await("its connection to be freed", func() bool { return d.server.Status().Connections == 1 })
		patient.say("INCR n").expect("1")
	})
}

func TestAScriptIsServedThoughItsReaderWaits(t *testing.T) {
	_, script, resume := scriptInAnOutage(t, (*world).withoutReads, "SCAN 0", "INCR n")
	time.Sleep(2 * lastChance)
	resume()
	script.expect("[0 []]", "1")
}

// freeze returns once nothing is read or polled any more, as in a gateway that is frozen.
func (w *world) freeze() (thaw func()) {
	w.await("the readers to rest", func() bool { return goroutinesIn("(*connection).serve") == 0 })
	sh := w.server.shards.all[0]
	sh.lock()
	sh.signalWork()
	for began := time.Now(); goroutinesIn("(*roundRunner).run", "(*shard).lock") == 0; time.Sleep(time.Millisecond) {
		if time.Since(began) > testTimeout {
			sh.unlock()
			w.t.Fatal("no round has stopped at the shard's mutex")
		}
	}
	return sh.unlock
}

func TestTheKernelTellsAScriptFromAClientThatGaveUp(t *testing.T) {
	var script, quitter *client
	for asAScript := false; !asAScript; {
		w := newWorld(t)
		script, quitter = w.connect(), w.connect()
		script.send("PING").expect("PONG")
		quitter.send("PING").expect("PONG")
		thaw := w.freeze()
		asAScript = script.sendAndClose(frames("INCR script"))
		quitter.send("INCR quitter")
		time.Sleep(4 * session.ClosedLate)
		quitter.socket.CloseWrite()
		time.Sleep(4 * session.ClosedLate)
		thaw()
	}
	script.expect("1")
	quitter.expect("-UNAVAILABLE the client closed...")
}

// The gateway finds the command and the close together, and the close has only just come.
func TestAClientThatGivesUpAsAFreezeEndsIsNotTakenForAScript(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, d listenerKind) {
		quitter := d.call()
		quitter.say("PING").expect("PONG")
		thaw := d.freeze()
		quitter.say("INCR n")
		time.Sleep(4 * session.ClosedLate)
		quitter.conn.CloseWrite()
		quitter.socket.CloseWrite()
		thaw()
		quitter.expect("-UNAVAILABLE the client closed...")
	})
}

func TestAWriteInLineForABatchStaysWhenItsClientGivesUp(t *testing.T) {
	w := newWorld(t)
	c := w.connect()
	c.send("PING").expect("PONG")
	command, err := engine.Parse([][]byte{[]byte("INCR"), []byte("n")})
	must(t, err)
	w.server.shards.each(func(sh *shard) { // with no flush in between
		p := sh.pipelines.all()[0]
		p.admitAll([]session.Request{{Call: upstream.Call{Command: command, Write: true, Cost: command.Cost(), Deadline: sh.now + sh.deadline}, Answers: 2}})
		if p.advance(); sh.router.Stream.Queued()-sh.router.Stream.InFlight() != 1 {
			t.Error("the write is not in line")
		}
		p.depart(session.LikelyGone)
	})
	c.expect("-UNAVAILABLE the client closed...")
	w.connect().send("INCR n").expect("1")
}

func TestADeadlineCountsWhileTheReaderWaits(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, d listenerKind) {
		deadline := d.server.shards.deadline
		for _, wait := range waits {
			c, resume := d.call(), d.withoutReads()
			c.say(wait...)
			d.await("the wait", func() bool { return d.server.Status().Waiting > 0 })
			time.Sleep(session.ClosedLate)
			c.say("INCR n")
			d.awaitPoller()
			d.clock.jump(deadline)
			for range wait {
				c.read()
			}
			c.expect("-UNAVAILABLE...")
			resume()
			c.say("GET n").expect("nil")
		}
	})
}

// idleFor moves the clock in steps, none of which is taken for a pause.
func (w *world) idleFor(d time.Duration) {
	for range 4 {
		w.clock.jump(d / 4)
		w.server.shards.pauses.Check(w.clock.Monotonic())
	}
	w.await("a writable gateway", func() bool { return w.server.Status().Writable })
}

// awaitPoller returns once the poller has noted all input that came before the call. A reply on another
// connection would not show that, since a reader that finds input waiting takes it without the poller.
func (w *world) awaitPoller() {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(w.t, err)
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	must(w.t, err)
	defer near.Close()
	far, err := listener.Accept()
	must(w.t, err)
	w.server.shards.each(func(sh *shard) { far = sh.poller.Adopt(far) }) // there is one shard
	defer far.Close()
	var looks atomic.Int32
	far.(socket.Observable).Observe(func() { looks.Add(1) })
	for round := range int32(2) { // the second begins only when the first has ended
		_, err = near.Write([]byte{0})
		must(w.t, err)
		w.await("a round of the poller", func() bool { return looks.Load() > round })
	}
}

// holdBack stops the reader for a time, with more commands in its socket.
func (d listenerKind) holdBack(c caller, more []string, held time.Duration) {
	c.say("PING").expect("PONG")
	var p *pipeline
	d.server.shards.each(func(sh *shard) { p = sh.pipelines.all()[0] })
	fill := func(bytes int) {
		d.server.shards.each(func(sh *shard) {
			p.held += bytes
			sh.touch(p)
		})
	}
	fill(defaultLimits.heldEach)
	c.say("PING")
	for range 1 + cap(p.staging.changed) { // only a reader that waits takes one
		p.staging.changed <- struct{}{}
	}
	c.say(more...)
	d.awaitPoller()
	d.idleFor(held)
	fill(-defaultLimits.heldEach)
	c.expect("PONG")
}

// What lies behind the wait is more than one read takes, and came long before the wait began.
func TestAWaitInABulkLoadDoesNotCountTheTimeForWhichItWasHeldBack(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, d listenerKind) {
		const count = 1500
		c := d.call()
		d.holdBack(c, append([]string{"SCAN 0"}, slices.Repeat([]string{"INCR n"}, count)...), 2*d.server.shards.deadline)
		c.expect("[0 []]")
		for n := range count {
			c.expect(fmt.Sprint(n + 1))
		}
	})
}

// Its client may have paid elsewhere meanwhile, without closing.
func TestWhatWasHeldBackUntilItsIdMayBeForgottenNeverRuns(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, d listenerKind) {
		c := d.call()
		d.holdBack(c, []string{"INCR n"}, d.retention())
		c.expect("-UNAVAILABLE...")
		c.say("INCR n").expect("1")
	})
}

// Under TLS the handshake is input too, and the first command is not as old as that.
func TestAConnectionMayIdleBeforeItsFirstCommand(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, d listenerKind) {
		c, first := caller{client: d.connect()}, "PING"
		if c.conn = c.socket; d.tls != nil {
			secured := tls.Client(c.socket, d.tls)
			must(t, secured.Handshake())
			c.conn, c.in, first = secured, bufio.NewReader(secured), "AUTH app "+testSecret
		}
		d.await("the gateway to wait for a command", func() bool {
			return d.server.snapshot().Connections == 1 && goroutinesIn("(*Server).welcome") == 0
		})
		d.idleFor(d.retention())
		c.say(first, "INCR n").read()
		c.expect("1")
	})
}
