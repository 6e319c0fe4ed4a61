package store

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/lab/ports"
	"holdout/internal/process"
	"holdout/internal/store/transfer"
)

// midWay is more bytes than any stream but a copy carries, and a fraction of each stream's share of a copy.
const midWay = 240_000 / transfer.StreamsPerSource

// meddler is the proxy through which site one reaches the others. Once a stream
// from site two has carried some bytes, the fault gets each further read.
type meddler struct {
	hits    atomic.Int64
	healed  atomic.Bool
	after   int
	victims []string
	fault   func(data []byte) verdict
}

type verdict int

const (
	forward verdict = iota
	swallow
	hangUp
)

func (r *rig) meddle(after int, fault func(data []byte) verdict) *meddler {
	host := r.env.Config(r.cluster, "one/proxy")
	listener, err := host.Listen(fmt.Sprint("127.0.0.1:", r.env.FirstPort+ports.Count-1))
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(func() { listener.Close() })
	r.cluster.Sites[0].Proxy = listener.Addr().String()
	m := &meddler{after: after, fault: fault}
	for _, p := range []cluster.Process{"two/store-0", "two/store-1"} {
		m.victims = append(m.victims, r.cluster.Endpoint(p).Peer)
	}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go m.relay(r.Context(), host, client)
		}
	}()
	return m
}

func (m *meddler) relay(ctx context.Context, host process.Sockets, client net.Conn) {
	defer client.Close()
	fromClient := bufio.NewReader(client)
	request, err := http.ReadRequest(fromClient)
	if err != nil {
		return
	}
	server, err := host.Dial(ctx, request.Host)
	if err != nil {
		return
	}
	defer server.Close()
	io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
	clientGone := make(chan struct{})
	go func() { io.Copy(server, fromClient); server.Close(); close(clientGone) }()

	buffer, carried := make([]byte, 4096), 0
	for {
		n, err := server.Read(buffer)
		if err != nil {
			return
		}
		if carried += n; carried > m.after && slices.Contains(m.victims, request.Host) && !m.healed.Load() {
			m.hits.Add(1)
			switch m.fault(buffer[:n]) {
			case swallow:
				<-clientGone
				return
			case hangUp:
				return
			}
		}
		client.Write(buffer[:n])
	}
}

// strikes reports whether the fault came before the store's copy was done. On the real clock it may not: a machine
// that stands still for CopyStall breaks the copy into several streams, none of which is long enough.
func (m *meddler) strikes(s *running) bool {
	s.log.Helper()
	s.log.eventually("the fault strikes, or the copy is done", func() bool {
		status := s.Status()
		return m.hits.Load() > 0 || status.Copies > 0 && status.Serving
	})
	return m.hits.Load() > 0
}

// untilStruck plays a case anew if it has given up because its fault did not strike. A case that has failed is never played again.
func untilStruck(t *testing.T, play func(*testing.T) (struck bool)) {
	const mostSetUps = 5
	for range mostSetUps {
		struck := false
		if t.Run("", func(t *testing.T) { struck = play(t) }); struck || t.Failed() {
			return
		}
	}
	t.Fatal("the fault never struck")
}
