package transport

import (
	"bufio"
	"bytes"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"holdout/internal/auth/certs"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/lab/ports"
	"holdout/internal/lab/simtest"
	"holdout/internal/process"
)

const (
	ash cluster.Process = "ash/log"
	chi cluster.Process = "chi/log"
)

var testTiming = timing{
	pulse: 20 * time.Millisecond, silence: 500 * time.Millisecond, stale: 300 * time.Millisecond,
	redial: 20 * time.Millisecond, hasty: 100 * time.Millisecond, longAttempt: time.Minute,
}

// newCluster has two sites, of which ash reaches chi through the proxy.
func newCluster(t *testing.T) (*cluster.Cluster, *proxy) {
	c := cluster.Loopback([]string{"ash", "chi"}, []string{"nyc"}, 1, ports.Reserve(t))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	p := &proxy{ended: make(chan struct{})}
	t.Cleanup(func() {
		listener.Close()
		close(p.ended)
	})
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go p.serve(conn)
		}
	}()
	c.Sites[0].Proxy = listener.Addr().String()
	return c, p
}

// proxy is as unkind as a cut can be: a connection that lives during one stays
// silent for good, and is never reset.
type proxy struct {
	ended   chan struct{}
	cuts    atomic.Int64 // odd during a cut
	slow    atomic.Bool  // a kilobyte each 10 ms
	sleepy  atomic.Bool  // answers later than a hasty attempt waits
	leaked  atomic.Bool  // it has seen secretText
	tunnels atomic.Int64 // that have carried more than a handshake
}

func (p *proxy) serve(near net.Conn) {
	defer near.Close()
	near.(*net.TCPConn).SetReadBuffer(1 << 20) // left to itself, Linux may grow it to 32 MiB, which is as much as a queue holds
	born := p.cuts.Load()
	request, err := http.ReadRequest(bufio.NewReader(near))
	if err != nil || request.Method != http.MethodConnect {
		return
	}
	if p.sleepy.Load() {
		time.Sleep(2 * testTiming.hasty)
	}
	far, err := net.Dial("tcp", request.Host)
	if err != nil {
		io.WriteString(near, "HTTP/1.1 502 Bad Gateway\r\n\r\n")
		return
	}
	defer far.Close()
	io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
	go func() {
		p.relay(near, far, born, func() {})
		near.Close()
	}()
	reads := 0
	p.relay(far, near, born, func() {
		if reads++; reads == 2 {
			p.tunnels.Add(1)
		}
	})
}

func (p *proxy) relay(to, from net.Conn, born int64, moved func()) {
	for buf := make([]byte, 64<<10); ; {
		if p.slow.Load() {
			buf = buf[:1<<10]
			time.Sleep(10 * time.Millisecond)
		}
		n, err := from.Read(buf)
		if born%2 == 1 || p.cuts.Load() != born {
			<-p.ended
			return
		}
		if err != nil {
			return
		}
		moved()
		if bytes.Contains(buf[:n], []byte(secretText)) {
			p.leaked.Store(true)
		}
		to.Write(buf[:n])
	}
}

// node is a network that keeps what it receives and logs.
type node struct {
	*Network
	mu     sync.Mutex
	frames [][]byte
	logged bytes.Buffer
}

// open does not yet serve.
func open(t *testing.T, c *cluster.Cluster, self cluster.Process, timing timing) *node {
	t.Helper()
	return openWithKeys(t, c, self, timing, nil)
}

func openWithKeys(t *testing.T, c *cluster.Cluster, self cluster.Process, timing timing, ring *certs.Ring) *node {
	t.Helper()
	return openWithConfig(t, process.Config{Layout: cluster.NewLive(c), Self: self, Keys: ring, Clock: clock.System()}, timing)
}

func openWithConfig(t *testing.T, config process.Config, timing timing) *node {
	t.Helper()
	simtest.AwaitChildStarts()
	n := new(node)
	config.Logger = slog.New(slog.NewTextHandler(n, nil))
	var err error
	if n.Network, err = listen(config, timing); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { n.Close() })
	return n
}

func start(t *testing.T, c *cluster.Cluster, self cluster.Process) *node {
	n := open(t, c, self, testTiming)
	n.Serve(n.keep)
	return n
}

// startSteady never drops a frame for being old, however slow the machine.
func startSteady(t *testing.T, c *cluster.Cluster, self cluster.Process) *node {
	steady := testTiming
	steady.stale, steady.silence = time.Hour, time.Hour
	n := open(t, c, self, steady)
	n.Serve(n.keep)
	return n
}

func (n *node) keep(_ cluster.Process, frame []byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.frames = append(n.frames, frame)
}

func (n *node) received() [][]byte {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.frames
}

func (n *node) Write(line []byte) (int, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.logged.Write(line)
}

func (n *node) timesLogged(text string) int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return strings.Count(n.logged.String(), text)
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// awaitDelivery sends text again and again until it arrives.
func awaitDelivery(t *testing.T, from, to *node, text string) {
	t.Helper()
	await(t, text, func() bool {
		from.Send(to.self, Control, []byte(text))
		got := to.received()
		return len(got) > 0 && string(got[len(got)-1]) == text
	})
}

// withoutHoldUps is for a case that needs real sockets, and in which no peer may be silent. Both peers are silent
// while the machine holds up this process, so the case is then set up anew. It must stop waiting once heldUp reports that.
// A case that has failed is never played again.
func withoutHoldUps(t *testing.T, play func(t *testing.T, heldUp func() bool)) {
	for spoiled := true; spoiled && !t.Failed(); {
		t.Run("", func(t *testing.T) {
			var mu sync.Mutex
			last, longest := time.Now(), time.Duration(0)
			heldUp := func() bool {
				mu.Lock()
				defer mu.Unlock()
				now := time.Now()
				last, longest = now, max(longest, now.Sub(last))
				return longest > testTiming.silence/2
			}
			go func() {
				for !heldUp() && clock.Sleep(t.Context(), testTiming.pulse) {
				}
			}()
			play(t, heldUp)
			spoiled = heldUp()
		})
	}
}
