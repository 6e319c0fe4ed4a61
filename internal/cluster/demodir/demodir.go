// Package demodir finds the cluster file in the folder of a `holdout demo`, so that
// an operator's command can be aimed at a demo without knowing how one is run.
package demodir

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"holdout/internal/cluster"
)

const (
	// Default is the folder that a demo uses unless told otherwise.
	Default = "holdout-demo"
	// FileName is the name of the cluster file in it.
	FileName = "cluster.toml"
	// ClusterName is the name of every demo's cluster.
	ClusterName = "demo"
)

// File is the cluster file of the demo in dir. A secure demo has its keys beside it, as
// `holdout init` would leave them, and so its servers and commands find them.
func File(dir string) string { return filepath.Join(dir, FileName) }

// Load reads the cluster file of the demo in dir, running or not. If there is none, the error is ErrNoDemo.
// It refuses a real cluster's file, which has the same name: whatever took it for a demo's would give it loopback addresses.
func Load(dir string) (*cluster.Cluster, error) {
	c, err := cluster.Load(File(dir))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%w in %s; start one with `holdout demo`, or give its --dir, or a real cluster's --cluster file", ErrNoDemo, dir)
	case err == nil && !IsOfADemo(c):
		return nil, fmt.Errorf("%s is not a demo's; give another --dir, or to manage that cluster, give the file as --cluster", File(dir))
	}
	return c, err
}

// ErrNoDemo means that a folder has no cluster file.
var ErrNoDemo = errors.New("there is no demo")

// IsOfADemo does not go by the name alone, which an operator may choose too. Only a demo puts its sites behind the link simulator.
func IsOfADemo(c *cluster.Cluster) bool {
	return c.Name == ClusterName && len(c.Entries) > 0 && c.Sites[0].Proxy != ""
}
