// Package links simulates the wide-area network between places on one machine.
//
// Each place has an HTTP CONNECT proxy, through which its processes reach other
// places. The servers know nothing more of it: delays, throttles and cuts all
// happen here, to ordinary TCP connections.
//
// Invariant: all that one place can learn of another (bytes, a close, a reset,
// the answer to a dial) travels on the wire between them. So it takes that
// wire's delay, and none of it crosses a cut. Bytes are held, never dropped, so
// a stream may end early but has no gaps.
package links

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
)

// Network is a running link simulator. Its methods are safe for concurrent use.
type Network struct {
	roundTrip func(a, b string) time.Duration

	mu       sync.Mutex
	places   []string
	placeOf  map[string]string // by peer address
	wires    map[route]*wire
	isolated map[string]bool // cut off from places yet to come, too

	ctx     context.Context // ends with Close
	stop    context.CancelFunc
	running sync.WaitGroup
}

// route is one direction of the link between two places.
type route struct{ from, to string }

// Start listens on the proxy address of each of the cluster's places.
func Start(c *cluster.Cluster, roundTrip func(a, b string) time.Duration) (*Network, error) {
	n := &Network{roundTrip: roundTrip, placeOf: map[string]string{}, wires: map[route]*wire{}, isolated: map[string]bool{}}
	n.ctx, n.stop = context.WithCancel(context.Background())
	if err := n.Extend(c); err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

// Extend links the places and addresses of a later layout. Those that have left
// stay linked, since it is for the cluster to refuse them.
func (n *Network) Extend(c *cluster.Cluster) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, p := range c.Processes() {
		n.placeOf[c.Endpoint(p).Peer] = p.Place()
	}
	for _, place := range c.Places() {
		if slices.Contains(n.places, place) {
			continue
		}
		if err := n.listen(n.ctx, place, c.Proxy(place)); err != nil {
			return fmt.Errorf("link simulator of %s: %w", place, err)
		}
		for _, other := range n.places {
			for _, r := range []route{{place, other}, {other, place}} {
				n.wires[r] = newWire(n.roundTrip(r.from, r.to) / 2)
				n.wires[r].change(func(c *conditions) { c.cut = n.isolated[other] })
			}
		}
		n.places = append(n.places, place)
	}
	return nil
}

// link gives the wires to the place of an address and back, or nils if there is no such link.
func (n *Network) link(from, address string) (out, back *wire) {
	n.mu.Lock()
	defer n.mu.Unlock()
	to := n.placeOf[address]
	return n.wires[route{from, to}], n.wires[route{to, from}]
}

func (n *Network) listen(ctx context.Context, place, address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	n.running.Go(func() {
		<-ctx.Done()
		listener.Close()
	})
	n.running.Go(func() {
		for ctx.Err() == nil {
			conn, err := listener.Accept()
			if err != nil {
				clock.Sleep(ctx, 10*time.Millisecond) // out of descriptors, or closing
				continue
			}
			n.running.Go(func() { n.proxy(ctx, place, conn.(*net.TCPConn)) })
		}
	})
	return nil
}

// Close ends every connection and frees the ports.
func (n *Network) Close() {
	n.stop()
	n.running.Wait()
}
