package transport

import (
	"bytes"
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

// Release 1.1.0 sends committed positions in the first format only to a peer whose welcome began with a pulse.
func TestInTheFirstFormatAPulseComesBeforeTheWelcome(t *testing.T) {
	c, _ := newCluster(t)
	c.Format = format.First
	var welcome bytes.Buffer
	must(t, startSteady(t, c, chi).welcome(&welcome))
	if want := appendHeaderOf(append([]byte(magic), pulse(format.First)...), nil); !bytes.Equal(welcome.Bytes(), want) {
		t.Errorf("the welcome is %q, and not %q", welcome.Bytes(), want)
	}
}
