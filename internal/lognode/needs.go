package lognode

import (
	"fmt"
	"slices"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
)

// inService goes by what this log has heard. It does not count on a gateway that is on its way out of the layout.
func (s *Server) inService() logapi.InService {
	layout, status := s.layout.Current(), s.Unconfirmed()
	gateways, _ := s.audience.listeners(s.clock.Monotonic(), layout.HostOf(s.site))
	leaving := leavingGateways(layout)
	gateways = slices.DeleteFunc(gateways, func(p cluster.Process) bool { return !layout.Has(p) || slices.Contains(leaving, p) })
	in := logapi.InService{Cluster: layout, Leader: &status, Gateways: gateways, Copies: map[cluster.Process]cluster.PartitionSet{}}
	for _, site := range layout.Sites {
		for store, report := range s.currentStores(site.Name) {
			in.Copies[store] = report.Serves
		}
	}
	return in
}

func leavingGateways(c *cluster.Cluster) (leaving []cluster.Process) {
	for _, name := range c.AllGateways() {
		gateway, _ := c.Gateway(name)
		if entry, _ := c.Entry(name.Place()); gateway.Leaving || entry.Retiring {
			leaving = append(leaving, name)
		}
	}
	return leaving
}

// refuseIfNeeded fails if a change, which leads to the layout next, would stop a process that the cluster cannot do without.
// One that is out of service already can always be moved or removed, since that may be the very repair.
func (s *Server) refuseIfNeeded(change planner.Change, next *cluster.Cluster) error {
	if change.Readdress == "" && change.Retire == "" && len(change.RemoveGateways) == 0 {
		return nil
	}
	in, moved := s.inService(), change.Readdress
	if err := in.NeedsGateways(append(leavingGateways(next), moved)); err != nil && len(in.Gateways) > 0 {
		return fmt.Errorf("%w; start or add another first", err)
	}
	if _, isSite := next.Site(change.Retire); isSite {
		if err := in.NeedsRoomAt(change.Retire); err != nil {
			return err
		}
	}
	var remedy string
	switch survey, host := in.Leader.Outlook.Voting, next.HostOf(moved.Place()); {
	case in.Leader.Store(moved).InTouch && in.Leader.Store(moved).Serving:
		remedy = "`holdout store replace` moves a store without stopping it"
	case moved.Role() == cluster.RoleLog && survey.Voters.Sites.Has(host):
		remedy = "Bring back the sites and witnesses that are away"
	case moved.Role() == cluster.RoleWitness && survey.Fit.Has(host):
		remedy = "Bring back the sites and witnesses that are away, or add another witness first"
	default:
		return nil
	}
	switch err := in.Needs(moved, logapi.Abruptly); {
	case err == nil:
		return nil
	case len(in.Gateways) == 0 && moved.Role() != cluster.RoleStore: // the outlook counts only on leaders that clients can reach
		return fmt.Errorf("while no gateway is in touch, the leader cannot tell whether writes need %s: start or readdress a gateway first", moved)
	default:
		return fmt.Errorf("%s would stop for its move, and %w. %s", moved, err, remedy)
	}
}
