package cluster

import (
	"crypto/rand"
	"fmt"
	"holdout/internal/voting/quorum"

	"holdout/internal/format"
	"holdout/internal/keyhash"
)

// KnownSecret is no secret. It puts each key in the same partition in every run of a test.
var KnownSecret = keyhash.Secret{1, 2}

// Loopback describes a new cluster on one machine, with KnownSecret, default settings, one gateway
// at each entry point, and no proxies. It takes ports in a row from firstPort: the client addresses, then
// two for each process.
func Loopback(sites, entries []string, storesPerSite, firstPort int) *Cluster {
	port := firstPort - 1
	address := func() string {
		port++
		return fmt.Sprintf("127.0.0.1:%d", port)
	}
	endpoint := func() Endpoint { return Endpoint{Peer: address(), Admin: address()} }

	c := &Cluster{Name: "loopback", ID: rand.Text(), HashSecret: KnownSecret, Layout: Layout{Format: format.Newest}, Settings: DefaultSettings()}
	for i, name := range entries {
		c.Entries = append(c.Entries, Entry{Name: name, Host: quorum.Host(len(sites) + i + 1)})
		c.Entries[i].AddGateway(Endpoint{}, address())
	}
	for i := range c.Entries {
		c.Entries[i].Gateways[0].Endpoint, c.Entries[i].Witness = endpoint(), endpoint()
	}
	for i, name := range sites {
		site := Site{Name: name, Host: quorum.Host(i + 1), Log: endpoint()}
		for range storesPerSite {
			site.Stores = append(site.Stores, Store{Endpoint: endpoint()})
		}
		site.Deal()
		c.Sites = append(c.Sites, site)
	}
	return c
}
