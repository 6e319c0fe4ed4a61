package transport

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"holdout/internal/cluster"
	"holdout/internal/net/socket"
)

func control(t *testing.T, conn net.Conn, do func(fd int)) {
	raw, err := conn.(*net.TCPConn).SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) { do(int(fd)) })
	}
	if err != nil {
		t.Fatal(err)
	}
}

func choose(t *testing.T, conn net.Conn, algorithm string) {
	var err error
	control(t, conn, func(fd int) { err = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm) })
	if err != nil {
		t.Skipf("this kernel does not offer %s: %v", algorithm, err)
	}
}

func algorithmOf(t *testing.T, conn net.Conn) (name string) {
	control(t, conn, func(fd int) { name, _ = unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION) })
	return name
}

// estimatedBandwidth is zero from a restart until the next acknowledgement.
func estimatedBandwidth(t *testing.T, conn net.Conn) (bytesPerSecond uint64) {
	control(t, conn, func(fd int) {
		if info, err := unix.GetsockoptTCPCCBBRInfo(fd, unix.IPPROTO_TCP, unix.TCP_CC_INFO); err == nil {
			bytesPerSecond = uint64(info.Bw_hi)<<32 | uint64(info.Bw_lo)
		}
	})
	return bytesPerSecond
}

func connectedLane(t *testing.T, pulse time.Duration) (*node, *admitted) {
	c, _ := newCluster(t)
	steady := testTiming
	steady.pulse, steady.stale, steady.silence = pulse, time.Hour, 2*time.Hour
	sender, receiver := open(t, c, chi, steady), open(t, c, ash, steady)
	sender.Serve(sender.keep)
	receiver.Serve(receiver.keep)
	sender.KeepOpen(cluster.RoleLog, Bulk)
	lane := &sender.peer(ash).out[Bulk]
	await(t, "a connection", func() bool { return lane.current.Load() != nil })
	return sender, lane.current.Load()
}

func TestBBRIsRestartedAgainAndAgain(t *testing.T) {
	sender, to := connectedLane(t, time.Hour)
	choose(t, to.raw, "bbr")
	for range 2 {
		await(t, "an estimate", func() bool { sender.Send(ash, Bulk, []byte("frame")); return estimatedBandwidth(t, to.raw) > 0 })
		for range pulsesPerRestart - 1 {
			sender.restartBBR()
		}
		if estimatedBandwidth(t, to.raw) == 0 {
			t.Fatal("BBR was restarted too soon")
		}
		await(t, "a restart", func() bool { sender.restartBBR(); return estimatedBandwidth(t, to.raw) == 0 })
		if name := algorithmOf(t, to.raw); name != "bbr" {
			t.Fatalf("the connection now has %s", name)
		}
	}
}

func TestPulsesCountTowardsTheRestart(t *testing.T) {
	_, to := connectedLane(t, testTiming.pulse)
	await(t, "a counted pulse", func() bool { return to.pulses.Load() > 0 })
}

// unreadConnection's other end never reads.
func unreadConnection(t *testing.T) net.Conn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestAConnectionWithABacklogIsLeftToBBR(t *testing.T) {
	conn := unreadConnection(t)
	choose(t, conn, "bbr")
	control(t, conn, func(fd int) {
		for chunk := make([]byte, 64<<10); ; {
			if _, err := unix.Write(fd, chunk); err != nil { // the socket is full
				return
			}
		}
	})
	if socket.RestartBBR(conn) {
		t.Error("BBR was restarted")
	}
}

func TestAnotherCongestionControlIsKept(t *testing.T) {
	conn := unreadConnection(t)
	choose(t, conn, "reno")
	if done := socket.RestartBBR(conn); !done || algorithmOf(t, conn) != "reno" {
		t.Errorf("done: %v; the connection has %s", done, algorithmOf(t, conn))
	}
}
