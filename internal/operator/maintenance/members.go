package maintenance

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/reshape"
	"holdout/internal/voting/quorum"
	"holdout/internal/wire"
)

// members says who belongs to a cluster that has no leader to ask, and which of them run.
//
// Invariant: a process that any survivor knows of is a member, whatever the operator's file and the surviving logs
// have missed. And a member counts as down only if nothing at all answers at any address that is known for it.
type members struct {
	layout  *cluster.Cluster   // the newest that the operator or any log has
	claimed []*cluster.Cluster // newer ones, which only witnesses, gateways or stores have

	// up has the processes that answer where layout has them, and elsewhere the others that answer.
	// Each has a layout that gives its address.
	up, elsewhere map[cluster.Process]*cluster.Cluster
	unreached     map[cluster.Process]error // why each of the rest has told no layout
}

// findMembers starts from the client's layout, and starts again from any newer one that a log has.
func findMembers(ctx context.Context, client *adminrpc.Client) members {
	type address struct {
		process cluster.Process
		admin   string
	}
	type answer struct {
		layout *cluster.Cluster
		err    error
	}
	m := members{layout: client.Cluster, unreached: map[cluster.Process]error{}}
	m.up, m.elsewhere = map[cluster.Process]*cluster.Cluster{}, map[cluster.Process]*cluster.Cluster{}
	asked := map[address]bool{}
	for n := 0; n < len(m.layouts()); n++ {
		layout, newest := m.layouts()[n], m.layout
		unasked := slices.DeleteFunc(layout.Processes(), func(p cluster.Process) bool {
			return asked[address{p, layout.Endpoint(p).Admin}] || m.layout.Gone(p)
		})
		answers := adminrpc.FromAll(unasked, func(p cluster.Process) (a answer, _ error) {
			ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
			defer cancel()
			a.layout, a.err = reshape.ClaimedLayout(ctx, client.For(asOf(layout, m.layout.Version)), p)
			return a, nil
		})
		for _, p := range unasked {
			a := answers[p]
			asked[address{p, layout.Endpoint(p).Admin}] = true
			m.note(p, layout, a.err)
			switch {
			case a.err != nil || a.layout.Version <= newest.Version:
			case wire.MaySendLayout(p):
				newest = a.layout
			case !slices.ContainsFunc(m.claimed, func(c *cluster.Cluster) bool { return c.Version == a.layout.Version }):
				m.claimed = append(m.claimed, a.layout)
			}
		}
		if newest != m.layout {
			return findMembers(ctx, client.For(newest))
		}
	}
	return m
}

// asOf gives a layout's addresses with an earlier version, so that a log which has that very layout confirms it.
func asOf(layout *cluster.Cluster, version uint64) *cluster.Cluster {
	earlier := *layout
	earlier.Version = version
	return &earlier
}

// note records what came of asking a process at its address in some layout. An answer outweighs silence at another address.
func (m *members) note(p cluster.Process, layout *cluster.Cluster, err error) {
	switch before := m.unreached[p]; {
	case m.up[p] != nil || m.elsewhere[p] != nil:
	case err == nil && layout == m.layout:
		m.up[p] = layout
	case err == nil:
		m.elsewhere[p] = layout
		delete(m.unreached, p)
	case before == nil || errors.Is(before, adminrpc.ErrSilent):
		m.unreached[p] = err
	}
}

func (m *members) layouts() []*cluster.Cluster {
	return append([]*cluster.Cluster{m.layout}, m.claimed...)
}

// known lists the members that have a role, those of the layout first.
func (m *members) known(role cluster.Role) (names []cluster.Process) {
	for _, layout := range m.layouts() {
		for _, p := range layout.Processes() {
			if p.Role() == role && !slices.Contains(names, p) && !m.layout.Gone(p) {
				names = append(names, p)
			}
		}
	}
	return names
}

// running lists the processes of a role that are up.
func (m *members) running(role cluster.Role) []cluster.Process {
	return slices.DeleteFunc(m.layout.Processes(), func(p cluster.Process) bool { return p.Role() != role || m.up[p] == nil })
}

// absent lists the members that have not answered.
func (m *members) absent() []cluster.Process { return slices.Sorted(maps.Keys(m.unreached)) }

// knownHosts gives the sites, and the entry points, of all layouts.
func (m *members) knownHosts() (sites, entries quorum.HostSet) {
	for _, layout := range m.layouts() {
		sites, entries = sites|layout.Voting().Sites, entries|layout.Voting().Witnesses
	}
	return sites, entries
}

// retired gives the places that have left for good, as a log knows.
func (m *members) retired() (hosts quorum.HostSet) {
	for _, place := range m.layout.Retired {
		hosts = hosts.With(place.Host)
	}
	return hosts
}

// place names a host. A witness can have heard of a voter and not of its layout, and the number must then do.
func (m *members) place(h quorum.Host) string {
	for _, layout := range m.layouts() {
		if name, ok := layout.Voting().Names[h]; ok {
			return name
		}
	}
	return fmt.Sprint("host-", h)
}

func (m *members) places(hosts quorum.HostSet) (names []string) {
	for h := range hosts.All() {
		names = append(names, m.place(h))
	}
	return names
}
