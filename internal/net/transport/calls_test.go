package transport

import (
	"io"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"holdout/internal/cluster"
)

// line opens a connection as a thief would, and counts it in ended once the other end has hung up.
func (n *node) line(t *testing.T, lane Lane, ended *atomic.Int64) net.Conn {
	conn, err := n.connect(t.Context(), n.peer(chi), lane)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	go func() {
		if _, err := io.Copy(io.Discard, conn); !os.IsTimeout(err) {
			ended.Add(1)
		}
	}()
	return conn
}

func TestAFrameTooLargeForItsSendersRoleIsNotRead(t *testing.T) {
	t.Parallel()
	c, _ := newCluster(t)
	to := startSteady(t, c, chi)
	for from, largest := range map[cluster.Process]int{"nyc/witness": 16 << 10, "nyc/gateway": 80 << 20, "chi/store-0": 80 << 20} {
		var ended atomic.Int64
		thief := startSteady(t, c, from)
		for lane := range laneCount {
			thief.line(t, lane, &ended).Write(appendHeader(nil, uint32(largest+1), 0))
		}
		await(t, "the headers of "+string(from)+" to be refused", func() bool { return ended.Load() == int64(laneCount) })
		awaitDelivery(t, thief, to, string(from))
	}
}

func TestAPeerHasFewConnectionsAndOneUnfinishedFrameOnALane(t *testing.T) {
	t.Parallel()
	c, _ := newCluster(t)
	to, thief := startSteady(t, c, chi), startSteady(t, c, "nyc/gateway")
	to.HandleStreams(func(_ cluster.Process, conn net.Conn) { io.Copy(io.Discard, conn) })
	for _, lane := range []Lane{Control, layoutLane, streamLane} {
		var ended atomic.Int64
		for range 3 * MaxCalls {
			thief.line(t, lane, &ended)
		}
		await(t, "all but a few idle connections to end", func() bool { return ended.Load() == 2*MaxCalls })
	}
	var ended atomic.Int64
	for range 8 {
		thief.line(t, Heavy, &ended).Write(appendHeader(nil, 1<<20, 0))
	}
	await(t, "all but one of the frames to be given up", func() bool { return ended.Load() == 7 })
}

func TestIdleConnectionsDoNotPushOutTheOneInUse(t *testing.T) {
	t.Parallel()
	c, _ := newCluster(t)
	to, from := startSteady(t, c, chi), startSteady(t, c, "nyc/gateway")
	var idle, inUse atomic.Int64
	conn := from.line(t, Control, &inUse)
	for count := 1; count <= 2; count++ {
		must(t, writeFrame(conn, []byte("frame")))
		await(t, "the frame", func() bool { return len(to.received()) == count })
		for range 2 * MaxCalls {
			from.line(t, Control, &idle)
		}
	}
	time.Sleep(testTiming.pulse)
	if inUse.Load() > 0 {
		t.Error("it was hung up on")
	}
}
