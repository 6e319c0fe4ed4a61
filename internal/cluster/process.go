package cluster

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Process names one process: "chi/log", "chi/store-0", "nyc/gateway", "nyc/gateway-1" or "nyc/witness".
type Process string

// Role is the kind of a process.
type Role string

// A site has a log and stores; an entry point has gateways and a witness.
const (
	RoleLog     Role = "log"
	RoleStore   Role = "store"
	RoleGateway Role = "gateway"
	RoleWitness Role = "witness"
)

// LogAt names a site's log process.
func LogAt(site string) Process { return Process(site + "/log") }

// StoreAt names one of a site's stores, counting from 0.
func StoreAt(site string, n int) Process { return Process(site + "/store-" + strconv.Itoa(n)) }

// GatewayAt names the gateway that an entry point began with. Cluster.Gateways lists those that it has.
func GatewayAt(entry string) Process { return Process(entry + "/gateway") }

// NthGatewayAt names one of an entry point's gateways, counting from 0.
func NthGatewayAt(entry string, n int) Process {
	if n == 0 {
		return GatewayAt(entry)
	}
	return Process(entry + "/gateway-" + strconv.Itoa(n))
}

// WitnessAt names an entry point's witness.
func WitnessAt(entry string) Process { return Process(entry + "/witness") }

// Place is the site or entry point where the process runs.
func (p Process) Place() string {
	place, _, _ := strings.Cut(string(p), "/")
	return place
}

// Role is the kind of the process, or "" if the name is malformed.
func (p Process) Role() Role {
	_, name, _ := strings.Cut(string(p), "/")
	switch role := Role(name); {
	case role == RoleLog, role == RoleGateway, role == RoleWitness:
		return role
	case p.storeNumber() >= 0:
		return RoleStore
	case p.gatewayNumber() >= 0:
		return RoleGateway
	}
	return ""
}

// WellFormed reports whether some cluster could have a process of this name.
func (p Process) WellFormed() bool { return p.Role() != "" && placeName.MatchString(p.Place()) }

// storeNumber is the n of StoreAt, or -1.
func (p Process) storeNumber() int { return p.numberAfter("store-") }

// gatewayNumber is the n of NthGatewayAt, or -1.
func (p Process) gatewayNumber() int {
	switch n := p.numberAfter("gateway-"); {
	case p[len(p.Place()):] == "/gateway":
		return 0
	case n > 0:
		return n
	}
	return -1
}

// numberAfter gives the number that ends a name, or -1. Only one spelling counts,
// so that no process has two names.
func (p Process) numberAfter(prefix string) int {
	_, name, _ := strings.Cut(string(p), "/")
	digits, ok := strings.CutPrefix(name, prefix)
	if !ok {
		return -1
	}
	n, err := strconv.Atoi(digits)
	if err != nil || n < 0 || strconv.Itoa(n) != digits {
		return -1
	}
	return n
}

// Endpoint holds the addresses of one process, each as host:port.
type Endpoint struct {
	Peer  string `toml:"peer" json:"peer"`   // for other processes
	Admin string `toml:"admin" json:"admin"` // HTTP, for operators
}

// Processes lists every process, in the order of Places.
func (c *Cluster) Processes() []Process {
	var all []Process
	for _, place := range c.Places() {
		all = append(all, c.ProcessesAt(place)...)
	}
	return all
}

// ProcessesAt lists the processes of one place, or none if there is no such place.
func (c *Cluster) ProcessesAt(place string) []Process {
	if _, ok := c.Site(place); ok {
		return append([]Process{LogAt(place)}, c.Stores(place)...)
	}
	if _, ok := c.Entry(place); ok {
		return append(c.Gateways(place), WitnessAt(place))
	}
	return nil
}

// Logs lists the sites' log processes in rank order.
func (c *Cluster) Logs() []Process {
	var logs []Process
	for _, s := range c.Sites {
		logs = append(logs, LogAt(s.Name))
	}
	return logs
}

// Has reports whether p is a process of this cluster. Check a name that came
// from outside with it: Endpoint panics on an unknown process.
func (c *Cluster) Has(p Process) bool {
	_, ok := c.endpoint(p)
	return ok
}

// Endpoint gives the addresses of a process.
func (c *Cluster) Endpoint(p Process) Endpoint {
	endpoint, ok := c.endpoint(p)
	if !ok {
		panic(fmt.Sprintf("cluster %s has no process %q", c.Name, p))
	}
	return endpoint
}

// Addresses lists all that a process listens on, or nil if there is no such process.
func (c *Cluster) Addresses(p Process) []string {
	endpoint, ok := c.endpoint(p)
	if !ok {
		return nil
	}
	if gateway, ok := c.Gateway(p); ok {
		return []string{endpoint.Peer, endpoint.Admin, gateway.Client}
	}
	return []string{endpoint.Peer, endpoint.Admin}
}

func (c *Cluster) endpoint(p Process) (Endpoint, bool) {
	site, isSite := c.Site(p.Place())
	entry, isEntry := c.Entry(p.Place())
	switch role := p.Role(); {
	case isSite && role == RoleLog:
		return site.Log, true
	case isSite && role == RoleStore:
		if store, ok := c.Store(p); ok {
			return store.Endpoint, true
		}
	case isEntry && role == RoleGateway:
		if gateway, ok := c.Gateway(p); ok {
			return gateway.Endpoint, true
		}
	case isEntry && role == RoleWitness:
		return entry.Witness, true
	}
	return Endpoint{}, false
}

// Gone reports whether p was once a process of the cluster, and can never be one again.
func (c *Cluster) Gone(p Process) bool {
	if site, ok := c.Site(p.Place()); ok {
		return p.Role() == RoleStore && !c.Has(p) && p.storeNumber() < site.NextStore
	}
	if entry, ok := c.Entry(p.Place()); ok {
		return p.Role() == RoleGateway && !c.Has(p) && p.gatewayNumber() < entry.NextGateway
	}
	return slices.ContainsFunc(c.Retired, func(r Retired) bool { return r.Name == p.Place() })
}
