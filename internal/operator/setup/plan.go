package setup

import (
	"crypto/rand"
	"errors"
	"fmt"
	"holdout/internal/voting/quorum"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/storage/backupfile"
	"holdout/internal/storage/datadir"
)

// Plan says where a new cluster's processes run.
type Plan struct {
	Name string
	// Sites are NAME=LOG_HOST[,STORE_HOST...], in rank order. One that names no
	// host for a store has Stores of them, on its log's.
	Sites  []string
	Stores int
	Copies int // of each partition, within a site
	// Entries are NAME=GATEWAY_HOST[,GATEWAY_HOST...,WITNESS_HOST]. One that names
	// a single host has its gateway and its witness there.
	Entries []string
	// Witnesses are NAME=HOST: entry points without a gateway.
	Witnesses []string
	// Regions are NAME=PLACE[,PLACE...].
	Regions []string
	// On each host, processes take two ports each from FirstPort on, and gateways
	// one for clients from ClientPort on.
	FirstPort, ClientPort int
	// Backup is what to start from, or nil.
	Backup *backupfile.Summary
	// Import makes the cluster an importing one.
	Import bool
	// BackupTo is where the new cluster is to keep its own backups, or nil.
	BackupTo *cluster.Backup
}

// Cluster describes the planned cluster, with a new id and the default settings.
func (p Plan) Cluster() (*cluster.Cluster, error) {
	if p.Stores < 1 || p.Stores > cluster.Partitions {
		return nil, fmt.Errorf("a site can have from 1 to %d stores, not %d", cluster.Partitions, p.Stores)
	}
	c := &cluster.Cluster{Name: p.Name, ID: rand.Text(), HashSecret: cluster.NewHashSecret(), Layout: cluster.Layout{Format: format.Newest}, Settings: cluster.DefaultSettings(), Backup: p.BackupTo, Import: p.Import}
	if p.Backup != nil {
		p.Backup.Seed(c)
	}
	processes, clients := ports{p.FirstPort, map[string]int{}}, ports{p.ClientPort, map[string]int{}}
	nextHost := func() quorum.Host { return quorum.Host(len(c.Places()) + 1) }
	for _, given := range p.Sites {
		name, hosts, ok := parsePlace(given)
		if !ok {
			return nil, fmt.Errorf("the site %q is not NAME=LOG_HOST[,STORE_HOST...]", given)
		}
		if len(hosts) == 1 {
			hosts = slices.Repeat(hosts, 1+p.Stores)
		}
		site := cluster.Site{Name: name, Host: nextHost(), Copies: p.Copies, Log: processes.endpoint(hosts[0])}
		for _, host := range hosts[1:] {
			site.Stores = append(site.Stores, cluster.Store{Endpoint: processes.endpoint(host)})
		}
		site.Deal()
		c.Sites = append(c.Sites, site)
	}
	for _, given := range p.Entries {
		name, hosts, ok := parsePlace(given)
		if !ok {
			return nil, fmt.Errorf("the entry point %q is not NAME=GATEWAY_HOST[,GATEWAY_HOST...,WITNESS_HOST]", given)
		}
		entry := cluster.Entry{Name: name, Host: nextHost()}
		for _, host := range hosts[:max(1, len(hosts)-1)] {
			entry.AddGateway(processes.endpoint(host), clients.take(host))
		}
		entry.Witness = processes.endpoint(hosts[len(hosts)-1])
		c.Entries = append(c.Entries, entry)
	}
	for _, given := range p.Witnesses {
		name, hosts, ok := parsePlace(given)
		if !ok || len(hosts) != 1 {
			return nil, fmt.Errorf("the witness %q is not NAME=HOST", given)
		}
		c.Entries = append(c.Entries, cluster.Entry{Name: name, Host: nextHost(), Witness: processes.endpoint(hosts[0])})
	}
	if err := p.assignRegions(c); err != nil {
		return nil, err
	}
	if err := c.Validate(); err != nil {
		return nil, err
	}
	return c, c.CheckHosts(nil)
}

func (p Plan) assignRegions(c *cluster.Cluster) error {
	for _, given := range p.Regions {
		region, places, ok := strings.Cut(given, "=")
		if !ok || region == "" || places == "" {
			return fmt.Errorf("the region %q is not NAME=PLACE[,PLACE...]", given)
		}
		for place := range strings.SplitSeq(places, ",") {
			if other := c.RegionOf(place); other != "" && other != region {
				return fmt.Errorf("%s cannot be in both %s and %s", place, other, region)
			}
			if err := c.SetRegion(place, region); err != nil {
				return fmt.Errorf("region %s: %w", region, err)
			}
		}
	}
	return nil
}

// ClusterToFound writes the planned cluster's file, or with no plan reads the one that is there.
func ClusterToFound(path string, plan Plan) (*cluster.Cluster, error) {
	_, err := os.Lstat(path)
	switch exists, planned := !errors.Is(err, fs.ErrNotExist), len(plan.Sites)+len(plan.Entries)+len(plan.Witnesses)+len(plan.Regions) > 0 || plan.Backup != nil || plan.BackupTo != nil || plan.Import; {
	case exists && planned:
		return nil, fmt.Errorf("%s exists, and a cluster may depend on it; give another folder", path)
	case exists:
		return cluster.Load(path)
	case len(plan.Sites) == 0 || len(plan.Entries) == 0:
		return nil, errors.New("a cluster needs a --site and an --entry at the least; see `holdout init --help`")
	}
	c, err := plan.Cluster()
	if err != nil {
		return nil, err
	}
	text, err := c.Marshal()
	if err == nil {
		err = os.MkdirAll(filepath.Dir(path), 0o700)
	}
	if err != nil {
		return nil, err
	}
	return c, datadir.WriteSecret(path, text)
}

// parsePlace refuses a host with a port, since the ports are dealt out here.
func parsePlace(text string) (name string, hosts []string, ok bool) {
	name, list, ok := strings.Cut(text, "=")
	hosts = strings.Split(list, ",")
	return name, hosts, ok && !slices.ContainsFunc(hosts, func(host string) bool {
		return host == "" || strings.Contains(host, ":") && net.ParseIP(host) == nil
	})
}

// ports hands out each host's ports in a row.
type ports struct {
	first int
	taken map[string]int
}

func (p ports) take(host string) string {
	p.taken[host]++
	return net.JoinHostPort(host, strconv.Itoa(p.first+p.taken[host]-1))
}

func (p ports) endpoint(host string) cluster.Endpoint {
	return cluster.Endpoint{Peer: p.take(host), Admin: p.take(host)}
}
