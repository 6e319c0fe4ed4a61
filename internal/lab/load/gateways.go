package load

import (
	"strings"

	"holdout/internal/cluster"
)

// GatewaysOf lists the gateways of every entry point.
func GatewaysOf(c *cluster.Cluster) (gateways []Gateway) {
	for _, entry := range c.Entries {
		for _, gateway := range entry.Gateways {
			gateways = append(gateways, Gateway{Entry: entry.Name, Address: gateway.Client})
		}
	}
	return gateways
}

// NamedGateways reads gateways that are given as [NAME=]HOST:PORT.
func NamedGateways(addresses []string) (gateways []Gateway) {
	for _, given := range addresses {
		name, address, named := strings.Cut(given, "=")
		if !named {
			address = given
		}
		gateways = append(gateways, Gateway{Entry: name, Address: address})
	}
	return gateways
}
