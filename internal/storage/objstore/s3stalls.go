package objstore

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"
)

const (
	// StallLimit is how long a small request to S3 may move no byte before it is given up and sent again.
	StallLimit = 20 * time.Second
	// What the kernel or a proxy has taken of an upload may still be on its way, unseen.
	// So an upload may seem to stand still for as long as up to bufferedBytes take at slowestBytesPerSecond.
	bufferedBytes         = 8 << 20
	slowestBytesPerSecond = 64 << 10
)

// impatientTransport ends a request that stands still. One that moves may take any time, since sending it again would be no faster.
type impatientTransport struct{ next http.RoundTripper }

func (t impatientTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	limit := StallLimit + time.Duration(min(request.ContentLength, bufferedBytes)/slowestBytesPerSecond)*time.Second
	ctx, cancel := context.WithCancelCause(request.Context())
	stalled := time.AfterFunc(limit, func() { cancel(fmt.Errorf("the request stood still for %v", limit)) })
	upload := &lentBody{from: request.Body}
	moved, end := func() { stalled.Reset(limit) }, func() { cancel(nil); upload.Close(); stalled.Stop() }
	if request = request.WithContext(ctx); request.ContentLength > 0 {
		request.Body = watchedBody{upload, moved, func() {}}
	}
	answer, err := t.next.RoundTrip(request)
	if err != nil {
		end()
		return nil, err
	}
	moved()
	answer.Body = watchedBody{answer.Body, moved, end}
	return answer, nil
}

type watchedBody struct {
	io.ReadCloser
	moved, closed func()
}

func (b watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 {
		b.moved()
	}
	return n, err
}

func (b watchedBody) Close() error {
	defer b.closed()
	return b.ReadCloser.Close()
}

// A lentBody is never read once it is closed. The library rewinds an upload for its next attempt, while net/http may still be reading it for the last.
type lentBody struct {
	mu   sync.Mutex
	from io.ReadCloser // nil once it is closed
}

func (b *lentBody) Read(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.from == nil {
		return 0, io.EOF // net/http sees for itself whether that is too early
	}
	return b.from.Read(p)
}

func (b *lentBody) Close() (err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.from != nil {
		err, b.from = b.from.Close(), nil
	}
	return err
}
