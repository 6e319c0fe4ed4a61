package gateway

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/keys"
	"holdout/internal/users"
	"holdout/internal/wire"
)

// door is a way into a gateway, with TLS or without.
type door struct {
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

func atEachDoor(t *testing.T, test func(*testing.T, door)) {
	t.Run("plain", func(t *testing.T) { test(t, door{world: newWorld(t)}) })
	t.Run("TLS", func(t *testing.T) {
		var d door
		d.world = newWorldWith(t, 1, func(*cluster.Settings) {}, func(s *Server) { // for its clients only
			folder, id := keys.Folder(t.TempDir()), s.cfg.Layout.Current().ID
			authority, err := keys.CreateAuthority(filepath.Join(t.TempDir(), "authority"), id)
			must(t, err)
			must(t, authority.Issue(folder, testGateway, []string{"127.0.0.1"}, time.Hour))
			trust := keys.Trust{authority.Certificate()}
			must(t, folder.SaveAuthorities(trust))
			list, err := new(users.List).With(users.Login{Name: "app", Secret: testSecret}, users.ReadWrite)
			must(t, err)
			must(t, folder.SaveUsers(list))
			s.cfg.Keys, err = keys.Open(folder, id, testGateway)
			must(t, err)
			d.tls = trust.ForClients()
			d.tls.ServerName = "127.0.0.1"
		})
		test(t, d)
	})
}

const testSecret = "0123456789abcdef0123456789abcdef"

func (d door) call() caller {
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
		w.server.shards.each(func(r *relay) {
			for _, p := range r.pipelines.all() {
				if p.client == present {
					count++
				}
			}
		})
		return count == want
	})
}

func TestAClientThatGivesUpIsNoticedWhileItsReaderWaits(t *testing.T) {
	atEachDoor(t, func(t *testing.T, d door) {
		patient, resume := d.call(), d.withoutReads()
		var quitters []caller
		for _, wait := range waits {
			quitters = append(quitters, d.call().say(append(wait, "INCR n")...), d.call().say(wait...).say("INCR n"))
		}
		patient.say("SCAN 0", "INCR n")
		time.Sleep(10 * closedLate)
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
	atEachDoor(t, func(t *testing.T, d door) {
		d.server.shards.each(func(r *relay) { r.limits.heldEach = 10 * requestBytes })
		patient, quitter, resume := d.call(), d.call(), d.withoutService()
		quitter.say(strings.Split(strings.Repeat("INCR n,", 999)+"INCR n", ",")...)
		time.Sleep(10 * closedLate)
		quitter.conn.Close()
		d.awaitPresent(1)
		resume()
		d.await("its connection to be freed", func() bool { return d.server.Status().Connections == 1 })
		patient.say("INCR n").expect("1")
	})
}

func TestAScriptIsServedThoughItsReaderWaits(t *testing.T) {
	w := newWorld(t)
	resume := w.withoutReads()
	script := w.connect().send("SCAN 0", "INCR n")
	script.socket.CloseWrite()
	time.Sleep(2 * lastChance)
	resume()
	script.expect("[0 []]", "1")
}

// Nothing is read or polled meanwhile, as in a gateway that is frozen.
func TestTheKernelTellsAScriptFromAClientThatGaveUp(t *testing.T) {
	w := newWorld(t)
	script, quitter := w.connect(), w.connect()
	script.send("PING").expect("PONG")
	quitter.send("PING").expect("PONG")
	r := w.server.shards.relays[0]
	r.lock()
	r.wake() // its next round stops at the mutex
	time.Sleep(closedLate)
	script.send("INCR script").socket.CloseWrite()
	quitter.send("INCR quitter")
	time.Sleep(4 * closedLate)
	quitter.socket.CloseWrite()
	time.Sleep(4 * closedLate)
	r.unlock()
	script.expect("1")
	quitter.expect("-UNAVAILABLE the client closed...")
}

func TestAWriteInLineForABatchStaysWhenItsClientGivesUp(t *testing.T) {
	w := newWorld(t)
	c := w.connect()
	c.send("PING").expect("PONG")
	command, err := engine.Parse([][]byte{[]byte("INCR"), []byte("n")})
	must(t, err)
	w.server.shards.each(func(r *relay) { // with no flush in between
		p := r.pipelines.all()[0]
		p.admitAll([]request{{command: command, write: true, answers: 2, cost: command.Cost(), deadline: r.now + r.deadline}})
		if p.advance(); r.stream.waiting.len() != 1 {
			t.Error("the write is not in line")
		}
		p.depart(likelyGone)
	})
	c.expect("-UNAVAILABLE the client closed...")
	w.connect().send("INCR n").expect("1")
}

func TestADeadlineCountsWhileTheReaderWaits(t *testing.T) {
	atEachDoor(t, func(t *testing.T, d door) {
		deadline := d.server.shards.deadline
		for _, wait := range waits {
			c, resume := d.call(), d.withoutReads()
			c.say(wait...)
			d.await("the wait", func() bool { return d.server.Status().Waiting > 0 })
			time.Sleep(closedLate)
			c.say("INCR n")
			time.Sleep(5 * closedLate) // for the poller to see it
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
