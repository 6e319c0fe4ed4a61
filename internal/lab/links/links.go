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
	"sync"
	"time"

	"holdout/internal/cluster"
)

// Network is a running link simulator. Its methods are safe for concurrent use.
type Network struct {
	places  []string
	placeOf map[string]string // by peer address
	wires   map[route]*wire

	stop    context.CancelFunc
	running sync.WaitGroup
}

// route is one direction of the link between two places.
type route struct{ from, to string }

// Start listens on the proxy address of each of the cluster's places.
func Start(c *cluster.Cluster, roundTrip func(a, b string) time.Duration) (*Network, error) {
	ctx, stop := context.WithCancel(context.Background())
	n := &Network{places: c.Places(), placeOf: map[string]string{}, wires: map[route]*wire{}, stop: stop}
	for _, p := range c.Processes() {
		n.placeOf[c.Endpoint(p).Peer] = p.Place()
	}
	for _, from := range n.places {
		for _, to := range n.places {
			if from != to {
				n.wires[route{from, to}] = newWire(roundTrip(from, to) / 2)
			}
		}
	}
	for _, place := range n.places {
		if err := n.listen(ctx, place, c.Proxy(place)); err != nil {
			n.Close()
			return nil, fmt.Errorf("link simulator of %s: %w", place, err)
		}
	}
	return n, nil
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
				sleep(ctx, 10*time.Millisecond) // out of descriptors, or closing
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
