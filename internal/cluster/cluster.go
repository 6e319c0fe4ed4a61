// Package cluster describes a cluster: its places, their processes and
// addresses, and which store holds which keys. A TOML file seeds each process
// with the description. From then on its Layout changes through the log.
package cluster

import (
	"fmt"

	"holdout/internal/voting"
)

// Cluster is the content of a cluster file. Once shared, it never changes: see Live and Clone.
type Cluster struct {
	Name string `toml:"name"`
	// ID tells this cluster from every other. Folders and connections carry it,
	// so that a disk or a peer of another cluster is refused.
	ID string `toml:"id"`
	// RestoredFrom is the id of the backup that the cluster started from, if any.
	RestoredFrom string `toml:"restored_from,omitempty"`
	Layout
	Settings Settings `toml:"-"` // the file spells these with units: see settingsText
}

// Entry is an entry point: a place near clients, with a gateway and a witness.
type Entry struct {
	Name     string      `toml:"name" json:"name"`
	Host     voting.Host `toml:"host" json:"host"`
	Proxy    string      `toml:"proxy,omitempty" json:"proxy,omitempty"`
	Retiring bool        `toml:"retiring,omitempty" json:"retiring,omitempty"` // it is to be unseated, and then leave the layout
	Client   string      `toml:"client" json:"client"`                         // where the gateway speaks the Redis protocol
	Gateway  Endpoint    `toml:"gateway,inline" json:"gateway"`
	Witness  Endpoint    `toml:"witness,inline" json:"witness"`
}

// Endpoint holds the addresses of one process, each as host:port.
type Endpoint struct {
	Peer  string `toml:"peer" json:"peer"`   // for other processes
	Admin string `toml:"admin" json:"admin"` // HTTP, for operators
}

// Site finds a site by name.
func (c *Cluster) Site(name string) (*Site, bool) {
	for i := range c.Sites {
		if c.Sites[i].Name == name {
			return &c.Sites[i], true
		}
	}
	return nil, false
}

// Entry finds an entry point by name.
func (c *Cluster) Entry(name string) (*Entry, bool) {
	for i := range c.Entries {
		if c.Entries[i].Name == name {
			return &c.Entries[i], true
		}
	}
	return nil, false
}

// Places names the sites in rank order, then the entry points.
func (c *Cluster) Places() []string {
	var places []string
	for _, s := range c.Sites {
		places = append(places, s.Name)
	}
	for _, e := range c.Entries {
		places = append(places, e.Name)
	}
	return places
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
		return []Process{GatewayAt(place), WitnessAt(place)}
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
// from outside with it: Endpoint panics on a stranger.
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
	if entry, _ := c.Entry(p.Place()); p.Role() == RoleGateway {
		return []string{endpoint.Peer, endpoint.Admin, entry.Client}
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
		return entry.Gateway, true
	case isEntry && role == RoleWitness:
		return entry.Witness, true
	}
	return Endpoint{}, false
}

// Proxy is the HTTP CONNECT proxy through which a place's processes reach other
// places, or "" if they dial directly.
func (c *Cluster) Proxy(place string) string {
	if s, ok := c.Site(place); ok {
		return s.Proxy
	}
	if e, ok := c.Entry(place); ok {
		return e.Proxy
	}
	return ""
}

// HostOf is a place's host number, or 0 if there is no such place.
func (c *Cluster) HostOf(place string) voting.Host {
	if s, ok := c.Site(place); ok {
		return s.Host
	}
	if e, ok := c.Entry(place); ok {
		return e.Host
	}
	return 0
}

// VoterAt is the log or the witness at a host, or "" if there is no such host.
func (c *Cluster) VoterAt(h voting.Host) Process {
	for i := range c.Sites {
		if c.Sites[i].Host == h {
			return LogAt(c.Sites[i].Name)
		}
	}
	for i := range c.Entries {
		if c.Entries[i].Host == h {
			return WitnessAt(c.Entries[i].Name)
		}
	}
	return ""
}

// Voting describes the cluster to the voting core. The caller adds Host and Seed.
func (c *Cluster) Voting() voting.Config {
	cfg := voting.Config{Names: map[voting.Host]string{}, Timing: c.Settings.timing()}
	for _, s := range c.Sites {
		cfg.Sites |= voting.Hosts(s.Host)
		cfg.Names[s.Host] = s.Name
		if s.Retiring {
			cfg.Retired |= voting.Hosts(s.Host)
		}
	}
	for _, e := range c.Entries {
		cfg.Witnesses |= voting.Hosts(e.Host)
		cfg.Names[e.Host] = e.Name
		if e.Retiring {
			cfg.Retired |= voting.Hosts(e.Host)
		}
	}
	for _, r := range c.Retired {
		cfg.Retired |= voting.Hosts(r.Host)
		cfg.Names[r.Host] = r.Name
	}
	return cfg
}
