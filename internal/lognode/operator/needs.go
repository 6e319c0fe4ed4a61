package operator

import (
	"errors"
	"fmt"
	"slices"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
	"holdout/internal/engine"
	"holdout/internal/wire"
)

// errMoveUnsettled is no refusal yet: the moved process may prove to be back at its new address.
var errMoveUnsettled = errors.New("it is too early to tell whether a process that was just readdressed runs again")

// InService is what this log counts on now.
func (s *Requests) InService() logapi.InService {
	status := s.world.Unconfirmed()
	return s.InServiceBy(&status)
}

// InServiceBy goes by what this log has heard. It counts on no process that was just readdressed, and on no
// gateway that is on its way out of the layout. It takes those out of the status's outlook too.
func (s *Requests) InServiceBy(status *logapi.Status) logapi.InService {
	layout := s.layout.Current()
	gateways := s.world.Gateways()
	gateways = slices.DeleteFunc(gateways, func(p cluster.Process) bool { return !layout.Has(p) })
	in := logapi.InService{Cluster: layout, Leader: status, Gateways: gateways, Copies: map[cluster.Process]cluster.PartitionSet{}}
	for _, site := range layout.Sites {
		for store, report := range s.currentStores(site.Name) {
			in.Copies[store] = report.Serves
		}
	}
	in.Discount(slices.Concat(logapi.LeavingGateways(layout), s.readdressed.lately(s.layout))...)
	return in
}

// refuseIfNeeded fails if a change, which leads to the layout next, would stop a process that the cluster cannot do without.
// One that is out of service already can always be moved or removed, since that may be the very repair.
func (s *Requests) refuseIfNeeded(change planner.Change, next *cluster.Cluster) error {
	if !change.StopsProcesses() {
		return nil
	}
	unsettled, in := len(s.readdressed.lately(s.layout)) > 0, s.InService()
	if in.Leader.Store(change.Readdress).InTouch {
		if err := in.NeedsDiskOf(change.Readdress); err != nil {
			return fmt.Errorf("%w. To move it with its folder, stop it first", err)
		}
	}
	err := whyNeeded(in, change, next)
	if unsettled && (err != nil || change.Retire != "") { // the voting core, which times a retirement, knows nothing of moves
		return errMoveUnsettled
	}
	return err
}

func whyNeeded(in logapi.InService, change planner.Change, next *cluster.Cluster) error {
	moved := change.Readdress
	if err := in.NeedsGateways(append(logapi.LeavingGateways(next), moved)); err != nil && len(in.Gateways) > 0 {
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
	case moved.Role() == cluster.RoleLog:
		if err := in.NeedsStoresAt(moved.Place()); err != nil {
			return fmt.Errorf("%s and its stores would stop for its move, and %w", moved, err)
		}
		return nil
	case moved.Role() == cluster.RoleWitness && survey.Fit.Has(host):
		remedy = "Bring back the sites and witnesses that are away, or add another witness first"
	default:
		return nil
	}
	for h := range (in.Cluster.Voting().Retired | in.Leader.Voting.Members.Drained).All() { // these may lose their votes at any moment
		in.Discount(in.Cluster.ProcessesAt(in.Cluster.VoterAt(h).Place())...)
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

// currentStores has the reports of a site's stores that serve, and keep up with the log's time.
func (s *Requests) currentStores(site string) map[cluster.Process]wire.Report {
	oldest := s.stores.Furthest().Time - engine.Time(s.layout.Current().Settings.LagBound)
	current := map[cluster.Process]wire.Report{}
	for _, store := range s.layout.Current().Stores(site) {
		if r, inTouch := s.stores.Last(store); inTouch && r.Serving && r.Time >= oldest {
			current[store] = r
		}
	}
	return current
}
