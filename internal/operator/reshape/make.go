package reshape

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
)

const changeTimeout = 15 * time.Second

// Make has the leader make a change, and gives a client with the layout after it.
//
// Like a gateway, it rides out a change of leader, and orders again if it could not
// learn the outcome. That cannot make a change twice: each says what the layout is to
// become, and no two processes can have one address, nor two places one name.
func Make(ctx context.Context, client *adminrpc.Client, change planner.Change) (*adminrpc.Client, error) {
	if change.StopsProcesses() {
		if err := awaitDeathsNoticed(ctx, client); err != nil {
			return nil, err
		}
	}
	var doubt string // why an earlier order may have taken effect
	for began := time.Now(); ; time.Sleep(askEvery) {
		changed, err := order(ctx, client, change)
		doubt = cmp.Or(doubt, changed.Unsure)
		switch {
		case changed.Layout != nil:
			next, err := client.Cluster.WithLayout(changed.Layout)
			return client.For(next), err
		case err == nil && time.Since(began) <= changeTimeout:
			continue
		case doubt != "":
			return settleDoubt(ctx, client, change, doubt, err)
		case err == nil:
			err = fmt.Errorf("nothing was changed, since a change of layout is a write: %s", changed.NotNow)
		}
		return nil, err
	}
}

// order fails only if this order is sure to have changed nothing.
func order(ctx context.Context, client *adminrpc.Client, change planner.Change) (logapi.Changed, error) {
	leader, err := admin.Leader(ctx, client)
	if err != nil {
		return logapi.Changed{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	changed, err := logapi.ChangeLayout.Call(ctx, client, leader, change)
	if err != nil && !errors.Is(err, adminrpc.ErrRefused) && !errors.Is(err, adminrpc.ErrDenied) {
		return logapi.Changed{Unsure: fmt.Sprintf("the leader did not answer (%v)", err)}, nil
	}
	return changed, err
}

// settleDoubt looks for the change in the layout, since a repeat is refused if the first order took effect.
func settleDoubt(ctx context.Context, client *adminrpc.Client, change planner.Change, doubt string, last error) (*adminrpc.Client, error) {
	if current, err := Current(ctx, client); err == nil && isIn(current, change) {
		return client.For(current), nil
	}
	return nil, errors.Join(last, fmt.Errorf("%s, and the change may yet take effect; see `holdout layout` before you try again", doubt))
}

// isIn reports whether a layout has all that a change asks for.
func isIn(c *cluster.Cluster, change planner.Change) bool {
	listens := func(p cluster.Process, at cluster.Endpoint) bool { return c.Has(p) && c.Endpoint(p) == at }
	for _, at := range change.AddStores {
		if !slices.ContainsFunc(c.Stores(change.Site), func(p cluster.Process) bool { return listens(p, at) }) {
			return false
		}
	}
	for _, name := range change.Drain {
		if store, ok := c.Store(name); ok && !store.Draining {
			return false
		}
	}
	for _, gateway := range change.AddGateways {
		if !slices.ContainsFunc(c.Gateways(change.Entry), func(p cluster.Process) bool { return listens(p, gateway.Endpoint) }) {
			return false
		}
	}
	for _, name := range change.RemoveGateways {
		if gateway, ok := c.Gateway(name); ok && !gateway.Leaving {
			return false
		}
	}
	for place, region := range change.Regions {
		if c.RegionOf(place) != region {
			return false
		}
	}
	site, hasSite := c.Site(change.Site)
	retiree := c.HostOf(change.Retire)
	return (change.Copies == 0 || hasSite && site.Copies == change.Copies) &&
		c.Format >= change.Format &&
		c.Disputed.Intersect(change.TrustFor).Len() == 0 &&
		(change.MoveRate == 0 || c.MoveRate == change.MoveRate) &&
		(change.AddSite == nil || listens(cluster.LogAt(change.AddSite.Name), change.AddSite.Log)) &&
		(change.AddEntry == nil || listens(cluster.WitnessAt(change.AddEntry.Name), change.AddEntry.Witness)) &&
		(retiree == 0 || c.Voting().Retired.Has(retiree)) &&
		(change.Readdress == "" || slices.Equal(c.Addresses(change.Readdress), change.Addresses))
}
