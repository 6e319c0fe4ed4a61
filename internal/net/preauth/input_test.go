package preauth

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// endless gives a TLS record at each read.
type endless struct{ total *atomic.Int64 }

func (e endless) Read(b []byte) (int, error) {
	n := min(len(b), 16<<10)
	e.total.Add(int64(n))
	return n, nil
}

func TestAConnectionIsClosedAtItsLimitUnlessItProvesItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, stranger := Limiter{size: fullSize}, new(conn)
		n, err := io.CopyN(io.Discard, l.Enter(stranger).Input(endless{new(atomic.Int64)}), 2*MostBytes)
		if n != MostBytes || !errors.Is(err, ErrTooMuch) || !stranger.closed {
			t.Errorf("a stranger sent %d bytes, and then got %v (closed: %v)", n, err, stranger.closed)
		}
		for _, prove := range []func(*Pending){(*Pending).Leave, (*Pending).Prove} {
			pending, began := l.Enter(new(conn)), time.Now()
			in := pending.Input(endless{new(atomic.Int64)})
			prove(pending)
			if _, err := io.CopyN(io.Discard, in, 2*MostBytes); err != nil || time.Since(began) > 0 {
				t.Errorf("after a login, reading took %v and ended with %v", time.Since(began), err)
			}
		}
	})
}

func TestStrangersWhoComeAgainShareOneRateAndDelayNoLogin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds, strangers = 10, 200
		var total, connections atomic.Int64
		var flood sync.WaitGroup
		l, end := Limiter{size: fullSize}, time.Now().Add(seconds*time.Second)
		for range strangers {
			flood.Go(func() {
				for ; time.Now().Before(end); time.Sleep(leastStay) {
					pending := l.Enter(new(conn))
					connections.Add(1)
					io.CopyN(io.Discard, pending.Input(endless{&total}), 2*MostBytes)
					pending.End()
				}
			})
		}
		time.Sleep(seconds / 2 * time.Second)
		began := time.Now()
		if _, err := io.CopyN(io.Discard, l.Enter(new(conn)).Input(endless{new(atomic.Int64)}), freeBytes); err != nil || time.Since(began) > 0 {
			t.Errorf("a login took %v, and ended with %v", time.Since(began), err)
		}
		time.Sleep(time.Until(end))
		const unpaid = freeBytes + 16<<10
		if paid := total.Load() - unpaid*connections.Load(); paid > (seconds+1)*sharedBytesPerSecond {
			t.Errorf("%d MiB were read in %d s, beyond the first of each connection", paid>>20, seconds)
		}
		flood.Wait()
	})
}
