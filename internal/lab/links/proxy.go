package links

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"holdout/internal/net/socket"
)

const (
	maxRequestBytes = 4 << 10
	requestTimeout  = 10 * time.Second
	// orphanTimeout is how long a callee that has never spoken may still do so once
	// the caller has closed. A frozen process's kernel accepts every dial, and each
	// that its peers give up on would otherwise keep its buffers until it wakes.
	orphanTimeout = 2 * time.Second
)

// tunnel is one connection between two places.
type tunnel struct {
	caller     *net.TCPConn
	fromCaller *bufio.Reader // may hold bytes that came right behind the request
	out, back  *wire
}

// proxy serves one connection that a process at the given place made to its proxy.
func (n *Network) proxy(ctx context.Context, place string, caller *net.TCPConn) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { caller.Close() })

	t := tunnel{caller: caller}
	address, err := t.readRequest()
	if err != nil {
		t.answer(http.StatusBadRequest)
		return
	}
	if t.out, t.back = n.link(place, address); t.out == nil {
		t.answer(http.StatusForbidden)
		return
	}

	stopWatching := t.watchCaller(hangUp)
	callee, err := t.dial(ctx, address)
	stopWatching()
	if ctx.Err() != nil {
		return // the caller gave up, and nothing has come back across the link
	}
	if err != nil {
		t.answer(http.StatusBadGateway)
		return
	}
	t.answer(http.StatusOK)
	t.relay(ctx, callee, hangUp)
}

func (t *tunnel) readRequest() (address string, err error) {
	limited := &io.LimitedReader{R: socket.Reader(t.caller), N: maxRequestBytes}
	t.fromCaller = bufio.NewReader(limited)
	t.caller.SetReadDeadline(time.Now().Add(requestTimeout))
	request, err := http.ReadRequest(t.fromCaller)
	if err != nil {
		return "", err
	}
	if request.Method != http.MethodConnect {
		return "", fmt.Errorf("method %s is not CONNECT", request.Method)
	}
	limited.N = math.MaxInt64
	return request.Host, t.caller.SetReadDeadline(time.Time{})
}

// answer ignores a failed write: the next use of the connection fails too.
func (t *tunnel) answer(status int) {
	fmt.Fprintf(t.caller, "HTTP/1.1 %d %s\r\n\r\n", status, http.StatusText(status))
}

// watchCaller hangs up if the caller does, so that the dials abandoned during a
// long cut do not pile up.
func (t *tunnel) watchCaller(hangUp func()) (stop func()) {
	var watching sync.WaitGroup
	watching.Go(func() {
		if _, err := t.fromCaller.Peek(1); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			hangUp()
		}
	})
	return func() {
		t.caller.SetReadDeadline(time.Now())
		watching.Wait()
		t.caller.SetReadDeadline(time.Time{})
	}
}

// dial takes a round trip, as TCP's handshake does, whether it succeeds or not.
// The connection is closed when ctx ends.
func (t *tunnel) dial(ctx context.Context, address string) (*net.TCPConn, error) {
	if err := t.out.cross(ctx); err != nil {
		return nil, err
	}
	var dialer net.Dialer
	conn, dialErr := dialer.DialContext(ctx, "tcp", address)
	if dialErr == nil {
		context.AfterFunc(ctx, func() { conn.Close() })
	}
	if err := errors.Join(dialErr, t.back.cross(ctx)); err != nil {
		return nil, err
	}
	return conn.(*net.TCPConn), nil
}

// relay carries both directions until both have ended, or one end has been reset.
func (t *tunnel) relay(ctx context.Context, callee *net.TCPConn, hangUp func()) {
	var collecting, delivering sync.WaitGroup
	carry := func(p, opposite *pipe, src io.Reader, dst *net.TCPConn) {
		collecting.Go(func() { p.collect(ctx, src) })
		delivering.Go(func() {
			if p.deliver(ctx, dst) == nil {
				return
			}
			// The receiver is gone. The sender may learn so only from a reset that
			// travels back, behind whatever the receiver had sent.
			<-opposite.finished
			opposite.wire.cross(ctx)
			hangUp()
		})
	}
	out, back := newPipe(t.out), newPipe(t.back)
	carry(out, back, t.fromCaller, callee)
	answers := &calleeReader{conn: callee, from: socket.Reader(callee)}
	carry(back, out, answers, t.caller)
	<-out.finished
	answers.orphan()
	delivering.Wait()
	hangUp()
	collecting.Wait()
}

// calleeReader ends the stream of a callee that stays silent after its caller has gone.
type calleeReader struct {
	conn  *net.TCPConn
	from  io.Reader
	spoke bool
}

func (r *calleeReader) orphan() { r.conn.SetReadDeadline(time.Now().Add(orphanTimeout)) }

func (r *calleeReader) Read(b []byte) (int, error) {
	n, err := r.from.Read(b)
	if r.spoke = r.spoke || n > 0; r.spoke && errors.Is(err, os.ErrDeadlineExceeded) {
		return n, r.conn.SetReadDeadline(time.Time{})
	}
	return n, err
}
