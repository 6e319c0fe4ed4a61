package transport

import (
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/format"
)

// rehearse lets the binary speak one format more than the cluster has, and returns that one.
func rehearse(t *testing.T) format.Version {
	format.Newest++
	t.Cleanup(func() { format.Newest-- })
	return format.Newest
}

// callAs connects to chi as a binary of the caller's choosing.
func callAs(t *testing.T, c *cluster.Cluster, active, newest format.Version, lane Lane) (net.Conn, error) {
	conn, err := net.Dial("tcp", c.Endpoint(chi).Peer)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	must(t, conn.SetDeadline(time.Now().Add(30*time.Second)))
	err = introduce(conn, hello{active, newest, c.FullID(), ash, chi, lane, 0, "", 0})
	return conn, err
}

func TestTheFormatIsKeptBeforeAnyFrameThatIsSentInIt(t *testing.T) {
	c, _ := newCluster(t)
	next := rehearse(t)
	from, to := startSteady(t, c, ash), open(t, c, chi, testTiming)
	var kept atomic.Uint64
	to.layout.KeepWith(func(c *cluster.Cluster) error { kept.Store(uint64(c.Format)); return nil })
	to.Serve(func(p cluster.Process, frame []byte) {
		if string(frame) == "after" && kept.Load() != uint64(next) {
			t.Error("a frame came ahead of its format")
		}
		to.keep(p, frame)
	})
	awaitDelivery(t, from, to, "before")
	must(t, from.layout.Raise(next))
	awaitDelivery(t, from, to, "after")
}

func TestAnOldBinaryIsShutOutByARaise(t *testing.T) {
	c, _ := newCluster(t)
	old, next := c.Format, rehearse(t)
	to := startSteady(t, c, chi)
	conn, err := callAs(t, c, old, old, Control)
	must(t, err)
	conn.Write(framed("before"))
	await(t, "the frame", func() bool { return len(to.received()) == 1 })

	must(t, to.layout.Raise(next))
	conn.Write(framed("after"))
	if io.Copy(io.Discard, conn); len(to.received()) != 1 {
		t.Error("its connection went on")
	}
	for _, lane := range []Lane{Control, layoutLane} {
		if _, err := callAs(t, c, old, old, lane); !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), "install a later release") {
			t.Errorf("a new connection on lane %d got %v", lane, err)
		}
	}
	_, err = callAs(t, c, old, next, Control) // a new binary that has yet to hear
	must(t, err)
}

func TestNoFrameOfAnUnknownFormatIsTaken(t *testing.T) {
	c, _ := newCluster(t)
	to := startSteady(t, c, chi)
	conn, err := callAs(t, c, c.Format, c.Format+1, Control)
	must(t, err)
	conn.Write(append(pulse(c.Format+1), framed("new")...))
	if io.Copy(io.Discard, conn); len(to.received()) != 0 || to.layout.Current().Format != c.Format || to.timesLogged("run a later release") != 1 {
		t.Errorf("it took %q, has format %d, and logged %s", to.received(), to.layout.Current().Format, &to.logged)
	}
}

func TestAStreamCarriesOneFormat(t *testing.T) {
	c, _ := newCluster(t)
	next := rehearse(t)
	from, to := start(t, c, ash), start(t, c, chi)
	written := make(chan error, 1)
	to.HandleStreams(func(_ cluster.Process, conn net.Conn) {
		err := to.layout.Raise(next)
		if err == nil {
			_, err = conn.Write([]byte("new"))
		}
		written <- err
	})
	conn, err := from.Dial(t.Context(), chi)
	must(t, err)
	defer conn.Close()
	if err := <-written; !errors.Is(err, errFormatRaised) {
		t.Errorf("a write after the raise got %v", err)
	}
	if _, err := from.Dial(t.Context(), chi); !errors.Is(err, ErrRefused) {
		t.Errorf("a caller that had not heard of the raise got %v", err)
	}
}

func TestAPeerInAnOlderFormatIsRefusedWithTheWay(t *testing.T) {
	c, _ := newCluster(t)
	c.Format = format.Oldest
	to := startSteady(t, c, chi)
	for active := format.First; active < format.Oldest; active++ {
		for newest := active; newest <= format.Oldest; newest++ {
			for _, lane := range []Lane{Control, layoutLane, streamLane} {
				if _, err := callAs(t, c, active, newest, lane); !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), format.WaysToUpgrade) {
					t.Errorf("a caller in format %d of %d got %v on lane %d", active, newest, err, lane)
				}
			}
		}
	}
	// Whoever only asks for the format has shown none, and so may send nothing.
	conn, err := callAs(t, c, format.First, format.Newest, Control)
	must(t, err)
	conn.Write(framed("unproven"))
	if io.Copy(io.Discard, conn); len(to.received()) > 0 {
		t.Errorf("it took %q", to.received())
	}
}

// Release 1.3.0 takes up any format that a caller names, on any lane but that of layouts.
func TestACallerNamesItsFormatOnlyToAPeerThatHasReachedIt(t *testing.T) {
	c, _ := newCluster(t)
	c.Format = format.Oldest
	listener, err := net.Listen("tcp", c.Endpoint(chi).Peer)
	must(t, err)
	defer listener.Close()
	var active, named atomic.Uint64
	active.Store(uint64(format.Third))
	answer := func(conn net.Conn) {
		defer conn.Close()
		greeting, _ := readGreeting(conn)
		h, _ := decodeHello(greeting)
		if h.active > format.First {
			named.Store(uint64(h.active))
		} else if h.firstLayout != "" { // as release 1.1.0 does
			writeGreeting(conn, []byte("malformed"))
			return
		}
		writeGreeting(conn, nil)
		conn.Write(pulse(format.Version(active.Load())))
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go answer(conn)
		}
	}()
	from := startSteady(t, c, ash)
	for _, lane := range []Lane{Control, layoutLane, streamLane} {
		if _, err := from.connect(t.Context(), from.peer(chi), lane); !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), format.WaysToUpgrade) {
			t.Errorf("a call on lane %d got %v", lane, err)
		}
	}
	if v := named.Load(); v != 0 {
		t.Errorf("the older peer was told of format %d", v)
	}
	active.Store(uint64(format.Oldest))
	conn, err := from.connect(t.Context(), from.peer(chi), Control)
	must(t, err)
	conn.Close()
}
