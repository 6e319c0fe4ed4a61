package demo

import (
	"errors"
	"fmt"
	"holdout/internal/voting/quorum"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/topology"
)

// PortCount is how many ports one demo takes, from its base port on.
const PortCount = 500

// The base port is the dashboard's. The first gateways' client ports follow it, then
// two ports for each process, and three for each further gateway. The link simulator has the last ones, one for each
// host number.
const (
	proxyOffset      = 490
	firstProxyOffset = PortCount - quorum.MaxHost - 1
)

// proxyOffsetOf counts up from proxyOffset to the last port, and then down from it.
func proxyOffsetOf(host quorum.Host) int {
	if offset := proxyOffset + int(host); offset < PortCount {
		return offset
	}
	return PortCount - 1 - int(host)
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// portOf gives 0 for what is no address: dialling it then says so.
func portOf(address string) int {
	parsed, _ := netip.ParseAddrPort(address)
	return int(parsed.Port())
}

func basePortOf(c *cluster.Cluster) int {
	return portOf(c.Sites[0].Proxy) - proxyOffsetOf(c.Sites[0].Host)
}

func dashboardAddress(c *cluster.Cluster) string { return loopback(basePortOf(c)) }

// addressesOf points to every address in a cluster.
func addressesOf(c *cluster.Cluster) (all []*string) {
	for i := range c.Entries {
		e := &c.Entries[i]
		all = append(all, &e.Witness.Peer, &e.Witness.Admin, &e.Proxy)
		for j := range e.Gateways {
			all = append(all, &e.Gateways[j].Client, &e.Gateways[j].Peer, &e.Gateways[j].Admin)
		}
	}
	for i := range c.Sites {
		s := &c.Sites[i]
		all = append(all, &s.Log.Peer, &s.Log.Admin, &s.Proxy)
		for j := range s.Stores {
			all = append(all, &s.Stores[j].Peer, &s.Stores[j].Admin)
		}
	}
	return all
}

// rebased gives a demo's cluster on the ports from basePort.
func rebased(c *cluster.Cluster, basePort int) *cluster.Cluster {
	shift := basePort - basePortOf(c)
	c = c.Clone()
	for _, address := range addressesOf(c) {
		*address = loopback(portOf(*address) + shift)
	}
	return c
}

// Spare hands out addresses for what is to be added to a demo.
type Spare struct {
	cluster *cluster.Cluster
	offset  int // of the last one given
}

// SpareIn is the ports of a demo that its layout does not use. Those of the first gateways
// are never spare, since clients may go on dialling one that was retired.
func SpareIn(c *cluster.Cluster) *Spare { return &Spare{cluster: c, offset: len(topology.Entries())} }

// Take gives n addresses.
func (s *Spare) Take(n int) (addresses []string, err error) {
	base, used := basePortOf(s.cluster), addressesOf(s.cluster)
	for len(addresses) < n {
		if s.offset++; s.offset >= firstProxyOffset {
			return nil, fmt.Errorf("the demo has used up its %d ports; drain a store first", PortCount)
		}
		address := loopback(base + s.offset)
		if !slices.ContainsFunc(used, func(u *string) bool { return *u == address }) {
			addresses = append(addresses, address)
		}
	}
	return addresses, nil
}

// Proxy is the link simulator's address for the next place.
func (s *Spare) Proxy() string {
	return loopback(basePortOf(s.cluster) + proxyOffsetOf(s.cluster.NextHost()))
}

// checkPorts reports a port in use before anything has been started or written.
func checkPorts(c *cluster.Cluster) error {
	// The processes of a demo that was just killed take a moment to follow it.
	deadline := time.Now().Add(2 * time.Second)
	for _, address := range append([]*string{new(dashboardAddress(c))}, addressesOf(c)...) {
		for inUse(*address) {
			if time.Now().After(deadline) {
				return fmt.Errorf("port %s is in use; stop what listens there, or give another --base-port", *address)
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
	return nil
}

func inUse(address string) bool {
	listener, err := net.Listen("tcp", address)
	if err == nil {
		listener.Close()
	}
	return errors.Is(err, syscall.EADDRINUSE)
}
