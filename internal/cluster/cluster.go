// Package cluster describes a cluster: its places, their processes and
// addresses, and which store holds which keys. A TOML file seeds each process
// with the description. From then on its Layout changes through the log.
package cluster

import "holdout/internal/keyhash"

// Cluster is the content of a cluster file. Once shared, it never changes: see Live and Clone.
type Cluster struct {
	Name string `toml:"name"`
	// ID tells this cluster from every other. See FullID.
	ID string `toml:"id"`
	// HashSecret keeps clients from choosing keys that collide. It is never sent to another process.
	HashSecret keyhash.Secret `toml:"hash_secret" json:"-"`
	// RestoredFrom is the id of the backup that the cluster started from, if any.
	RestoredFrom string `toml:"restored_from,omitempty"`
	// Import makes a new cluster an importing one. It means nothing once the log has an entry.
	Import bool `toml:"import,omitempty"`
	Layout
	Settings Settings `toml:"-"` // the file spells these with units: see settingsText
	// Backup is nil if the servers keep no backups.
	Backup *Backup `toml:"backup,omitempty" json:"-"`
	// Amendments says which of the file's settings are not used as they stand. Whoever loads a file should tell the operator.
	Amendments []string `toml:"-" json:"-"`
}

// FullID is carried by folders and connections, so that a disk or a peer of another cluster is refused.
// It covers the secret, since a store with the wrong one would find no id, and have each paid again.
func (c *Cluster) FullID() string { return c.ID + "." + c.HashSecret.Fingerprint() }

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
