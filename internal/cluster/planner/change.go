package planner

import (
	"errors"
	"fmt"
	"holdout/internal/voting/quorum"
	"maps"
	"slices"
	"strings"

	"holdout/internal/cluster"
	"holdout/internal/format"
)

// Change is what an operator asks of the layout. All that is set happens in one
// version, so a store is replaced by adding one and draining another.
type Change struct {
	// Site is the one whose stores the next three fields are about.
	Site      string             `json:"site,omitempty"`
	AddStores []cluster.Endpoint `json:"add_stores,omitempty"`
	Drain     []cluster.Process  `json:"drain,omitempty"`
	Copies    int                `json:"copies,omitempty"`

	// Entry is the entry point whose gateways the next two fields are about. New ones get their numbers here.
	Entry          string            `json:"entry,omitempty"`
	AddGateways    []cluster.Gateway `json:"add_gateways,omitempty"`
	RemoveGateways []cluster.Process `json:"remove_gateways,omitempty"`

	MoveRate cluster.Size `json:"move_rate,omitempty"`

	// Format raises the active format. The operator's command has checked that every process speaks it.
	Format format.Version `json:"format,omitempty"`
	// Checked, unless empty, is the processes that the cluster had at that check.
	Checked []cluster.Process `json:"checked,omitempty"`

	// A new place gets its host number and its placement here.
	AddSite  *cluster.Site  `json:"add_site,omitempty"`
	AddEntry *cluster.Entry `json:"add_entry,omitempty"`
	Retire   string         `json:"retire,omitempty"`

	// Regions gives some places their regions. "" takes a place out of its region.
	Regions map[string]string `json:"regions,omitempty"`

	// Readdress gives a process the Addresses, in the order of Cluster.Addresses.
	Readdress cluster.Process `json:"readdress,omitempty"`
	Addresses []string        `json:"addresses,omitempty"`

	// Trust names the site or store whose copy is right, of those partitions in TrustFor that are still disputed.
	Trust    string               `json:"trust,omitempty"`
	TrustFor cluster.PartitionSet `json:"trust_for,omitzero"`
	// Revisions come from the leader's own scrub, and never from an operator.
	Revisions []cluster.Revision `json:"-"`
}

// StopsProcesses reports whether the change can stop a process that the cluster needs.
func (ch Change) StopsProcesses() bool {
	return ch.Readdress != "" || ch.Retire != "" || len(ch.RemoveGateways) > 0
}

// Apply gives the layout after the change and says what it does, or says why it cannot be made.
func (ch Change) Apply(c *cluster.Cluster) (next *cluster.Cluster, what string, err error) {
	e := &edit{Change: ch, draft: draft{next: c.Clone()}}
	for _, part := range []func() error{e.changeStores, e.changeGateways, e.setMoveRate, e.raiseFormat, e.addSite, e.addEntry, e.retire, e.setRegions, e.readdress, e.trust, e.reviseRulings} {
		if err := part(); err != nil {
			return nil, "", err
		}
	}
	if next, what = e.finish(); next == nil {
		return nil, "", errors.New("that would change nothing")
	}
	if err := next.Validate(); err != nil {
		return nil, "", err
	}
	if err := next.CheckHosts(c); err != nil {
		return nil, "", err
	}
	return next, what, nil
}

type edit struct {
	Change
	draft
}

func (e *edit) changeStores() error {
	if e.Site == "" {
		return nil
	}
	site, ok := e.next.Site(e.Site)
	if !ok {
		return e.noSuch("site", e.Site)
	}
	for _, endpoint := range e.AddStores {
		site.Stores = append(site.Stores, cluster.Store{Number: site.NextStore, Endpoint: endpoint})
		e.did("adding %s", cluster.StoreAt(site.Name, site.NextStore))
		site.NextStore++
	}
	for _, name := range e.Drain {
		store, ok := e.next.Store(name)
		if !ok || name.Place() != site.Name {
			return fmt.Errorf("%s has no store %q; it has %v", site.Name, name, e.next.Stores(site.Name))
		}
		store.Draining = true
		e.did("draining %s", name)
	}
	if e.Copies != 0 && e.Copies != site.Copies {
		site.Copies = e.Copies
		e.did("%s is to keep each partition on %d of its stores", site.Name, e.Copies)
	}
	if site.Copies > 0 && len(site.Stores) <= cluster.Partitions { // else Validate says so
		balance(site)
	}
	return nil
}

func (e *edit) changeGateways() error {
	if e.Entry == "" {
		return nil
	}
	entry, ok := e.next.Entry(e.Entry)
	if !ok {
		return e.noSuch("entry point", e.Entry)
	}
	for _, gateway := range e.AddGateways {
		e.did("adding %s", entry.AddGateway(gateway.Endpoint, gateway.Client))
	}
	for _, name := range e.RemoveGateways {
		gateway, ok := e.next.Gateway(name)
		if !ok || name.Place() != entry.Name {
			return fmt.Errorf("%s has no gateway %q; it has %v", entry.Name, name, e.next.Gateways(entry.Name))
		}
		gateway.Leaving = true
		e.did("removing %s", name)
	}
	return nil
}

func (e *edit) setMoveRate() error {
	if e.MoveRate != 0 {
		e.next.MoveRate = e.MoveRate
		e.did("partitions move at %v a second", e.MoveRate)
	}
	return nil
}

func (e *edit) raiseFormat() error {
	if e.Format <= e.next.Format {
		return nil
	}
	added := slices.DeleteFunc(e.next.Processes(), func(p cluster.Process) bool { return slices.Contains(e.Checked, p) })
	if len(e.Checked) > 0 && len(added) > 0 {
		return fmt.Errorf("%v joined after the releases were checked, so nothing was changed; run this again", added)
	}
	e.next.Format = e.Format
	e.did("format %d is active", e.Format)
	return format.Check(e.Format)
}

func (e *edit) addSite() error {
	if e.AddSite == nil {
		return nil
	}
	asked := e.AddSite
	host, err := e.hostFor(asked.Name)
	if err != nil {
		return err
	}
	site := cluster.Site{Name: asked.Name, Host: host, Region: asked.Region, Proxy: asked.Proxy, Copies: asked.Copies, Log: asked.Log, Stores: slices.Clone(asked.Stores)}
	site.Deal()
	e.next.Sites = append(e.next.Sites, site)
	if twin := e.next.TwinOf(site.Name); twin != "" {
		e.did("adding the site %s, as the twin of %s in %s", site.Name, twin, site.Region)
	} else {
		e.did("adding the site %s", site.Name)
	}
	return nil
}

func (e *edit) addEntry() (err error) {
	if e.AddEntry == nil {
		return nil
	}
	asked := e.AddEntry
	entry := cluster.Entry{Name: asked.Name, Region: asked.Region, Proxy: asked.Proxy, Witness: asked.Witness}
	for _, gateway := range asked.Gateways {
		entry.AddGateway(gateway.Endpoint, gateway.Client)
	}
	if entry.Host, err = e.hostFor(entry.Name); err != nil {
		return err
	}
	e.next.Entries = append(e.next.Entries, entry)
	e.did("adding the entry point %s", entry.Name)
	return nil
}

func (e *edit) hostFor(name string) (quorum.Host, error) {
	host := e.next.NextHost()
	switch {
	case e.next.HostOf(name) != 0:
		return 0, fmt.Errorf("the cluster has a place %q already", name)
	case e.next.Gone(cluster.LogAt(name)):
		return 0, fmt.Errorf("%s was retired, and can never rejoin: give the new place a name of its own", name)
	case host > quorum.MaxHost:
		return 0, fmt.Errorf("a cluster can have %d places in its life, and this one has had them", quorum.MaxHost)
	}
	return host, nil
}

func (e *edit) retire() error {
	if e.Retire == "" {
		return nil
	}
	c := e.next
	if site, ok := c.Site(e.Retire); ok {
		if err := refuseIfParty(c, site); err != nil {
			return err
		}
		site.Retiring = true
	} else if entry, ok := c.Entry(e.Retire); ok {
		entry.Retiring = true
		if !slices.ContainsFunc(c.Entries, func(other cluster.Entry) bool { return !other.Retiring }) {
			return fmt.Errorf("%s is the last entry point: add another first", e.Retire)
		}
		if !slices.ContainsFunc(c.Entries, func(other cluster.Entry) bool { return !other.Retiring && !other.WitnessOnly() }) {
			return fmt.Errorf("%s is the last entry point with a gateway: add another first", e.Retire)
		}
	} else {
		return e.noSuch("place", e.Retire)
	}
	if !slices.ContainsFunc(c.Sites, func(other cluster.Site) bool { return !other.Retiring }) {
		return fmt.Errorf("%s is the last site: add another first", e.Retire)
	}
	e.did("retiring %s", e.Retire)
	return nil
}

func (e *edit) setRegions() error {
	for _, place := range slices.Sorted(maps.Keys(e.Regions)) {
		old, region := e.next.RegionOf(place), e.Regions[place]
		if err := e.next.SetRegion(place, region); err != nil {
			return err
		}
		switch region {
		case old:
		case "":
			e.did("%s is in no region", place)
		default:
			e.did("%s is in the region %s", place, region)
		}
	}
	return nil
}

func (e *edit) readdress() error {
	p, to := e.Readdress, e.Addresses
	if p == "" {
		return nil
	}
	if old := e.next.Addresses(p); old == nil {
		return e.noSuch("process", string(p))
	} else if len(to) != len(old) {
		return fmt.Errorf("%s has %d addresses, now %s; give as many", p, len(old), strings.Join(old, ","))
	}
	site, _ := e.next.Site(p.Place())
	entry, _ := e.next.Entry(p.Place())
	switch endpoint := (cluster.Endpoint{Peer: to[0], Admin: to[1]}); p.Role() {
	case cluster.RoleLog:
		site.Log = endpoint
	case cluster.RoleStore:
		store, _ := e.next.Store(p)
		store.Endpoint = endpoint
	case cluster.RoleGateway:
		gateway, _ := e.next.Gateway(p)
		gateway.Endpoint, gateway.Client = endpoint, to[2]
	case cluster.RoleWitness:
		entry.Witness = endpoint
	}
	e.did("%s moves to %s", p, strings.Join(to, ","))
	return nil
}

func (e *edit) noSuch(kind, name string) error {
	return fmt.Errorf("there is no %s %q; the places are %s", kind, name, strings.Join(e.next.Places(), " "))
}
