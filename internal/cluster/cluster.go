// Package cluster describes a cluster: its places, their processes and
// addresses, and which store holds which keys. A TOML file seeds each process
// with the description. From then on its Layout changes through the log.
package cluster

import (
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
