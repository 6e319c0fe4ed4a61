package demo

import (
	"path/filepath"
	"slices"
	"strings"

	"holdout/internal/cluster"
	"holdout/internal/cluster/demodir"
	"holdout/internal/lab/topology"
)

// Names within a demo's folder.
const (
	clusterFile  = demodir.FileName
	draftFile    = "cluster.toml.new"
	manifestFile = "demo.json"
	logsDir      = "logs"
	clocksDir    = "clocks"
)

const (
	maxStores   = 32
	maxGateways = 8
	// maxStoresWithRegions leaves ports for the sixth site.
	maxStoresWithRegions = 24
)

func (d *Demo) path(names ...string) string {
	return filepath.Join(d.options.Dir, filepath.Join(names...))
}

// LogFile holds what a process has printed, over all its starts. It lies outside
// the process's folder, so that it outlives a disk that is emptied or rolled back.
func (d *Demo) LogFile(p cluster.Process) string {
	return d.path(logsDir, strings.ReplaceAll(string(p), "/", "-")+".log")
}

// DataDir is the folder with all the state of a process.
func (d *Demo) DataDir(p cluster.Process) string { return d.path(string(p)) }

// Runs reports whether a cluster is one that the demo runs. No real cluster passes for one,
// whatever its name, because every address must be on loopback and every place behind the link simulator.
func Runs(c *cluster.Cluster) bool {
	return demodir.IsOfADemo(c) && !slices.ContainsFunc(addressesOf(c), func(address *string) bool { return *address != loopback(portOf(*address)) })
}

// layOut describes a new demo cluster.
func layOut(basePort, stores, copies, gateways int, regions []topology.Region) *cluster.Cluster {
	sites := topology.Sites()
	if regions != nil {
		sites = nil
	}
	for _, region := range regions {
		sites = append(sites, region.Sites...)
	}
	c := cluster.Loopback(sites, topology.Entries(), stores, basePort+1)
	c.Name = demodir.ClusterName
	c.Settings.StoreMemoryBytes = storeMemory(stores * len(c.Sites))
	for i := range c.Sites {
		c.Sites[i].Proxy = loopback(basePort + proxyOffsetOf(c.Sites[i].Host))
		c.Sites[i].Copies = copies
		c.Sites[i].Deal()
	}
	for i := range c.Entries {
		c.Entries[i].Proxy = loopback(basePort + proxyOffsetOf(c.Entries[i].Host))
	}
	next := basePort + len(c.Entries) + 2*len(c.Processes()) + 1
	for i := range c.Entries {
		for range gateways - 1 {
			c.Entries[i].AddGateway(cluster.Endpoint{Peer: loopback(next + 1), Admin: loopback(next + 2)}, loopback(next))
			next += 3
		}
	}
	for _, region := range regions {
		if host := c.NextHost(); c.HostOf(region.Entry) == 0 {
			witness := cluster.Endpoint{Peer: loopback(next), Admin: loopback(next + 1)}
			c.Entries = append(c.Entries, cluster.Entry{Name: region.Entry, Host: host, Proxy: loopback(basePort + proxyOffsetOf(host)), Witness: witness})
			next += 2
		}
		for _, place := range append(region.Sites, region.Entry) {
			if err := c.SetRegion(place, region.Name); err != nil {
				panic(err) // the map names a place that it does not have
			}
		}
	}
	return c
}

// storeMemory shares a quarter of the machine's memory among the stores, up to
// what they need to cache 40 million accounts at each site. They take it only as
// their data grows.
func storeMemory(stores int) int64 {
	const step, ample = 64 << 20, 30 << 30
	share := min(machineMemory()/4, ample) / int64(stores)
	return max(step, share/step*step)
}

// ClusterFile is that of the demo in dir.
func ClusterFile(dir string) string { return demodir.File(dir) }

// LoadCluster reads the cluster file of the demo in dir, running or not.
func LoadCluster(dir string) (*cluster.Cluster, error) { return demodir.Load(dir) }
