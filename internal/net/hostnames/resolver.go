// Package hostnames keeps a slow name server from looking like a dead process.
//
// With one silent name server a lookup takes 5 s, which is longer than most deadlines here. So a lookup runs on
// after its caller has given up, and while it is late, dials use the result of the one before. Each dial still starts
// a lookup, so a name that moves is followed.
package hostnames

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"holdout/internal/clock"
)

const (
	// Timeout bounds a lookup. The system's resolver gives each silent server 5 s, for each search domain.
	Timeout = 30 * time.Second
	// late is how long a lookup may hold up a dial that has an earlier result. It leaves most of the transport's shortest attempt.
	late = 100 * time.Millisecond
)

var (
	// ErrPending says that the first lookup of a name has not ended, so nothing has been asked of its host.
	ErrPending = errors.New("the name server has not answered yet")
	// ErrNoSuchName is the name server's word that a name does not exist.
	ErrNoSuchName = errors.New("the name server knows no such name")
)

// System serves the whole process, as the system's resolver does.
var System = &Resolver{Lookup: net.DefaultResolver.LookupNetIP, Connect: new(net.Dialer).DialContext}

// A Resolver remembers the last result for each name. Its names come from layouts and flags, so they are few.
type Resolver struct {
	Lookup  func(ctx context.Context, network, host string) ([]netip.Addr, error)
	Connect func(ctx context.Context, network, address string) (net.Conn, error) // is given only IP addresses

	mu    sync.Mutex
	names map[string]*name
}

// A name has a result once it has either addresses or an error.
type name struct {
	addresses []netip.Addr
	err       error
	running   chan struct{} // is closed when the lookup under way ends; nil if there is none
	began     time.Time
}

func (n name) hasResult() bool { return n.addresses != nil || n.err != nil }

// hostOf gives the name in an address, or "" if it needs no lookup.
func hostOf(address string) string {
	host, _, _ := net.SplitHostPort(address)
	if _, err := netip.ParseAddr(host); err == nil {
		return ""
	}
	return host
}

// start begins a lookup unless one is under way, and gives the name as it is then.
func (r *Resolver) start(host string) name {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.names == nil {
		r.names = map[string]*name{}
	}
	if r.names[host] == nil {
		r.names[host] = new(name)
	}
	n := r.names[host]
	if n.running == nil {
		n.running, n.began = make(chan struct{}), time.Now()
		go r.lookUp(host, n)
	}
	return *n
}

func (r *Resolver) lookUp(host string, n *name) {
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	addresses, err := r.Lookup(ctx, "ip", host)
	r.mu.Lock()
	defer r.mu.Unlock()
	switch failure, _ := errors.AsType[*net.DNSError](err); {
	case failure != nil && failure.IsNotFound, err == nil && len(addresses) == 0:
		n.addresses, n.err = nil, ErrNoSuchName
	case err == nil:
		n.addresses, n.err = addresses, nil
	case n.addresses == nil: // a name server that fails has not withdrawn what it said before
		n.err = errors.New(err.Error()) // its ECONNREFUSED must not be taken for the host's
	}
	close(n.running)
	n.running = nil
}

// result gives the addresses of a name or why there are none, and neither if it was never looked up.
func (r *Resolver) result(host string) ([]netip.Addr, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch n := r.names[host]; {
	case n == nil:
		return nil, nil
	case n.addresses != nil:
		return n.addresses, nil
	case n.err != nil:
		return nil, fmt.Errorf("the lookup of %s failed: %w", host, n.err)
	}
	return nil, fmt.Errorf("the lookup of %s is slow: %w", host, ErrPending)
}

// Problem says why an address cannot be dialled for want of a lookup. It is nil if that is not the cause.
func (r *Resolver) Problem(address string) error {
	_, err := r.result(hostOf(address))
	return err
}

// resolve waits for a fresh result, but only briefly if there is an earlier one.
func (r *Resolver) resolve(ctx context.Context, host string) ([]netip.Addr, error) {
	n := r.start(host)
	if n.hasResult() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, n.began.Add(late))
		defer cancel()
	}
	select {
	case <-n.running:
	case <-ctx.Done():
	}
	return r.result(host)
}

// Await returns once every name in the addresses has a result. A caller does this before it starts a short deadline.
func (r *Resolver) Await(ctx context.Context, addresses []string) { r.await(ctx, addresses, func() {}) }

// AwaitBriefly is Await, but waits little once any name is found. The name servers then work, and the other names may be of a lost data center.
func (r *Resolver) AwaitBriefly(ctx context.Context, addresses []string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.await(ctx, addresses, sync.OnceFunc(func() {
		go func() {
			clock.Sleep(ctx, 2*late)
			cancel()
		}()
	}))
}

func (r *Resolver) await(ctx context.Context, addresses []string, found func()) {
	var lookups sync.WaitGroup
	for _, address := range addresses {
		host := hostOf(address)
		if host == "" {
			continue
		}
		lookups.Go(func() {
			known, err := r.result(host)
			if known == nil && (err == nil || errors.Is(err, ErrPending)) {
				known, _ = r.resolve(ctx, host)
			}
			if known != nil {
				found()
			}
		})
	}
	lookups.Wait()
}
