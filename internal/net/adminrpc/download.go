package adminrpc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"holdout/internal/cluster"
)

// Download is an operation whose answer is bytes, of any length.
type Download[Request any] string

const (
	// failureTrailer tells why an answer that had begun stops short.
	failureTrailer = "Holdout-Failure"
	// Each end gives up once the other has moved no bytes for so long.
	writeTimeout = 30 * time.Second
	readTimeout  = time.Minute
)

// Handle makes send answer the operation. Closing its writer, from any goroutine, fails a write that is stuck.
func (op Download[Request]) Handle(mux *http.ServeMux, send func(context.Context, Request, io.WriteCloser) error) {
	handle(mux, string(op), maxBodyBytes, func(w http.ResponseWriter, r *http.Request, request Request) {
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Header().Set("Trailer", failureTrailer)
		to := &sender{to: w}
		defer to.finish()
		if err := send(r.Context(), request, to); err != nil && to.begun {
			w.Header().Set(failureTrailer, strconv.QuoteToASCII(err.Error()))
		} else if err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
		}
	})
}

type sender struct {
	to    http.ResponseWriter
	begun bool

	mu     sync.Mutex
	closed bool
}

func (s *sender) Write(b []byte) (int, error) {
	s.begun = true
	if err := s.setDeadline(writeTimeout); err != nil {
		return 0, err
	}
	n, err := s.to.Write(b)
	if err != nil {
		return n, err
	}
	return n, http.NewResponseController(s.to).Flush() // a small write may be the only sign of life for a long time
}

func (s *sender) Close() error { return s.setDeadline(0) }

// setDeadline closes the sender if it is given no time.
func (s *sender) setDeadline(within time.Duration) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return io.ErrClosedPipe
	}
	s.closed = within == 0
	return http.NewResponseController(s.to).SetWriteDeadline(time.Now().Add(within))
}

// finish leaves time for the trailer, and keeps a late Close away from a response that has ended.
func (s *sender) finish() {
	_ = s.setDeadline(writeTimeout) // fails if it is closed already
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
}

// Open has one process begin to send. The reader fails with ErrRefused if the process gives up.
func (op Download[Request]) Open(ctx context.Context, c *Client, p cluster.Process, request Request) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	stalled := time.AfterFunc(readTimeout, func() { cancel(fmt.Errorf("%s has sent nothing for %v", p, readTimeout)) })
	response, err := c.post(ctx, p, string(op), request)
	if stalled.Stop(); err != nil {
		cancel(nil)
		return nil, err
	}
	return &receiver{response, p, stalled, cancel}, nil
}

type receiver struct {
	response *http.Response
	from     cluster.Process
	stalled  *time.Timer
	cancel   context.CancelCauseFunc
}

func (r *receiver) Read(b []byte) (int, error) {
	r.stalled.Reset(readTimeout)
	defer r.stalled.Stop()
	n, err := r.response.Body.Read(b)
	if errors.Is(err, io.EOF) {
		if why, malformed := strconv.Unquote(r.response.Trailer.Get(failureTrailer)); malformed == nil {
			err = refusal{r.from, why}
		}
	}
	return n, err
}

func (r *receiver) Close() error {
	defer r.cancel(nil)
	return r.response.Body.Close()
}
