package cluster

import (
	"errors"
	"fmt"
	"holdout/internal/voting/quorum"
	"net"
	"regexp"
	"slices"
	"strconv"

	"holdout/internal/format"
	"holdout/internal/keyhash"
)

// placeName keeps names usable in paths, process names and shell commands.
var placeName = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,31}$`)

// Validate reports everything that is wrong with the description, not only the first.
func (c *Cluster) Validate() error {
	v := validation{names: map[string]bool{}, hosts: map[quorum.Host]string{}, addresses: map[string]string{}}
	if c.Name == "" {
		v.fail("name is missing")
	}
	if c.ID == "" {
		v.fail("id is missing: give any string that no other cluster has")
	}
	if c.HashSecret == (keyhash.Secret{}) {
		v.fail("hash_secret is missing: a new cluster takes the output of `openssl rand -hex 16`")
	}
	if c.Import && c.RestoredFrom != "" {
		v.fail("a cluster begins with an import or from a backup, but not both; one from a backup is importing if its backup was")
	}
	if c.Import && c.Format < format.Sixth {
		v.fail("import needs format = %d or later", format.Sixth)
	}
	if len(c.Sites) == 0 {
		v.fail("there is no [[site]]")
	}
	for i, s := range c.Sites {
		v.site(s)
		if i > 0 && s.Host < c.Sites[i-1].Host {
			v.fail("site %s has a lower host number than %s before it: list sites in rank order, lowest number first", s.Name, c.Sites[i-1].Name)
		}
	}
	for _, e := range c.Entries {
		v.entry(e)
	}
	for _, r := range c.Retired {
		v.place(r.Name, r.Host, "")
	}
	if len(c.Entries) > 0 && len(c.AllGateways()) == 0 {
		v.fail("no entry point has a gateway: the cluster needs at least one")
	}
	v.regions(c)
	if c.Backup != nil && c.Backup.Validate() != nil {
		v.fail("[backup]: %w", c.Backup.Validate())
	}
	if err := c.Era.Validate(); err != nil {
		v.fail("%w", err)
	}
	if err := c.Settings.validate(); err != nil {
		v.fail("settings: %w", err)
	}
	return errors.Join(v.problems...)
}

// validation remembers who has claimed what, to name both parties to a clash.
type validation struct {
	names     map[string]bool
	hosts     map[quorum.Host]string
	addresses map[string]string
	problems  []error
}

func (v *validation) fail(format string, args ...any) {
	v.problems = append(v.problems, fmt.Errorf(format, args...))
}

func (v *validation) site(s Site) {
	v.place(s.Name, s.Host, s.Proxy)
	v.endpoint(LogAt(s.Name), s.Log)
	if len(s.Stores) < 1 || len(s.Stores) > Partitions {
		v.fail("site %s has %d stores: it needs from 1 to %d", s.Name, len(s.Stores), Partitions)
	}
	var placed, planned PartitionSet
	staying := 0
	for i, store := range s.Stores {
		v.endpoint(StoreAt(s.Name, store.Number), store.Endpoint)
		if store.Number < 0 || store.Number >= s.NextStore || i > 0 && store.Number <= s.Stores[i-1].Number {
			v.fail("the stores of site %s must have rising numbers from 0, or none at all", s.Name)
		}
		if store.Going.Without(store.Partitions).Len()+store.Coming.Intersect(store.Partitions).Len() > 0 {
			v.fail("%s must have the partitions that are going, and lack those that are coming", StoreAt(s.Name, store.Number))
		}
		placed = placed.Union(store.Partitions)
		if !store.Emptying() {
			planned, staying = planned.Union(store.Goal()), staying+1
		}
	}
	if s.Copies < 1 || s.Copies > maxCopies {
		v.fail("site %s can keep from 1 to %d copies, not %d", s.Name, maxCopies, s.Copies)
	} else if staying < s.Copies {
		v.fail("site %s would have %d stores, too few to keep each partition on %d", s.Name, staying, s.Copies)
	}
	if homeless := AllPartitions().Without(placed.Intersect(planned)); homeless.Len() > 0 {
		v.fail("no store of site %s has partitions %v", s.Name, homeless)
	}
}

func (v *validation) entry(e Entry) {
	v.place(e.Name, e.Host, e.Proxy)
	v.endpoint(WitnessAt(e.Name), e.Witness)
	for i, gateway := range e.Gateways {
		name := NthGatewayAt(e.Name, gateway.Number)
		v.listener(string(name)+"'s client address", gateway.Client)
		v.endpoint(name, gateway.Endpoint)
		if gateway.Number < 0 || gateway.Number >= e.NextGateway || i > 0 && gateway.Number <= e.Gateways[i-1].Number {
			v.fail("the gateways of entry point %s must have rising numbers from 0, or none at all", e.Name)
		}
	}
	if !e.WitnessOnly() && !slices.ContainsFunc(e.Gateways, func(g Gateway) bool { return !g.Leaving }) {
		v.fail("entry point %s would have no gateway: it needs at least one", e.Name)
	}
}

func (v *validation) place(name string, host quorum.Host, proxy string) {
	if !placeName.MatchString(name) {
		v.fail("%q cannot name a place: use up to 32 lower-case letters, digits and dashes", name)
	}
	if v.names[name] {
		v.fail("two places are named %q", name)
	}
	v.names[name] = true

	if host < 1 || host > quorum.MaxHost {
		v.fail("%s needs a host number from 1 to %d", name, quorum.MaxHost)
	} else if other, taken := v.hosts[host]; taken {
		v.fail("%s and %s both have host number %d", other, name, host)
	}
	v.hosts[host] = name

	if proxy != "" { // places may share a proxy
		v.address(name+"'s proxy", proxy)
	}
}

func (v *validation) endpoint(p Process, e Endpoint) {
	v.listener(string(p)+"'s peer address", e.Peer)
	v.listener(string(p)+"'s admin address", e.Admin)
}

func (v *validation) listener(what, address string) {
	if !v.address(what, address) {
		return
	}
	if other, taken := v.addresses[address]; taken {
		v.fail("%s and %s are both %s", other, what, address)
	}
	v.addresses[address] = what
}

// IsAddress reports whether a text is host:port, with a port that can be dialled.
func IsAddress(text string) bool {
	_, port, err := net.SplitHostPort(text)
	n, _ := strconv.Atoi(port)
	return err == nil && n >= 1 && n <= 65535
}

func (v *validation) address(what, address string) bool {
	if !IsAddress(address) {
		v.fail("%s is %q: it must be host:port", what, address)
		return false
	}
	return true
}
