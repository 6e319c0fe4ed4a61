package preauth

import (
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"holdout/internal/net/socket"
)

func listen(t *testing.T, address string) net.Listener {
	l, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l
}

func dialFrom(host string, l net.Listener, patience time.Duration) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(host)}, Timeout: patience}
	return dialer.Dial("tcp", l.Addr().String())
}

func TestTheKernelIgnoresOnlyAShunnedHostsAttempts(t *testing.T) {
	l := listen(t, "127.0.0.1:0")
	connects := func(host string, patience time.Duration) bool {
		conn, err := dialFrom(host, l, patience)
		if err == nil {
			conn.Close()
		}
		return !os.IsTimeout(err)
	}
	socket.Shun(l, []netip.Addr{netip.MustParseAddr("::2"), netip.MustParseAddr("127.0.0.3"), netip.MustParseAddr("::ffff:127.0.0.2")})
	if connects("127.0.0.2", 100*time.Millisecond) || connects("127.0.0.3", 100*time.Millisecond) || !connects("127.0.0.4", time.Minute) {
		t.Error("a shunned host got in, or another did not")
	}
	if socket.Shun(l, nil); !connects("127.0.0.2", time.Minute) {
		t.Error("it is still shunned")
	}
}

func TestOnlyTheHostThatKeepsTheBacklogLongIsShunned(t *testing.T) {
	l := &Listener{Listener: listen(t, "127.0.0.1:0"), shunned: map[netip.Addr]bool{}}
	flooder, other := netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.3")
	l.accepted = map[netip.Addr]int{flooder: lookEvery - 8, other: 8}
	look := func(times int) (shunned int) {
		l.mu.Lock()
		defer l.mu.Unlock()
		for range times {
			l.look()
		}
		if l.shunned[other] {
			t.Error("a modest host is shunned")
		}
		return len(l.shunned)
	}
	if look(2*standingLooks) > 0 {
		t.Error("a host is shunned though the backlog is empty")
	}
	for socket.Backlog(l.Listener) < lookEvery {
		conn, err := dialFrom(flooder.String(), l, 10*time.Second)
		if os.IsTimeout(err) {
			t.Skip("this system allows only a short backlog")
		} else if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
	}
	if look(standingLooks/2) > 0 || look(standingLooks) != 1 {
		t.Error("a burst was shunned, or a flood was not")
	}
	for look(0) > 0 { // and not for ever
		time.Sleep(shunFor / 4)
	}
}
