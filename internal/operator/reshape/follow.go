package reshape

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
)

const (
	askEvery   = 400 * time.Millisecond
	printEvery = 2 * time.Second
)

// Follow prints what is left of a change that was made, until nothing is. The
// zero Change stands for all the moves and retirements under way.
func Follow(ctx context.Context, client *adminrpc.Client, change planner.Change, out io.Writer) error {
	var printed string
	var printedAt time.Time
	for ; ctx.Err() == nil; time.Sleep(askEvery) {
		left, version, err := survey(ctx, client, change)
		if err == nil && len(left) == 0 {
			return nil
		}
		if err != nil {
			left = []string{err.Error()}
		}
		if text := strings.Join(left, "\n          "); text != printed && time.Since(printedAt) >= printEvery && ctx.Err() == nil {
			printed, printedAt = text, time.Now()
			fmt.Fprintf(out, "%s  %s\n", printedAt.Format(time.TimeOnly), text)
		}
		if version != client.Cluster.Version {
			if client, err = Refresh(ctx, client); err != nil {
				return err
			}
		}
	}
	return fmt.Errorf("stopped following; the change goes on, and `holdout layout follow` shows it: %w", ctx.Err())
}

// survey lists what is left to happen, in words, and gives the leader's version of the layout.
func survey(ctx context.Context, client *adminrpc.Client, change planner.Change) (left []string, version uint64, err error) {
	leader, status, err := admin.AskLeader(ctx, client)
	if err != nil {
		return nil, 0, err
	}
	if status.Layout < client.Cluster.Version {
		return []string{fmt.Sprintf("%s has yet to learn of layout %d", leader, client.Cluster.Version)}, status.Layout, nil
	}
	subject := subjectOf(change)
	concerns := func(place string) bool { return change.Regions == nil && (subject == "" || subject == place) }
	for _, move := range status.Moves {
		if concerns(move.Store.Place()) {
			left = append(left, move.String())
		}
	}
	for _, place := range client.Cluster.Places() {
		if concerns(place) && client.Cluster.Voting().Retired.Has(client.Cluster.HostOf(place)) {
			left = append(left, whyStillThere(place, status))
		}
	}
	for _, name := range client.Cluster.AllGateways() {
		if client.Cluster.IsLeaving(name) && concerns(name.Place()) {
			left = append(left, fmt.Sprintf("%s has a few seconds to answer its last commands", name))
		}
	}
	for _, p := range awaited(client.Cluster, change) {
		if !ready(ctx, client, p) {
			left = append(left, fmt.Sprintf("waiting for %s, on %s", p, strings.Join(client.Cluster.Addresses(p), ",")))
		}
	}
	if site := change.AddSite; site != nil && client.Cluster.HostOf(site.Name) != 0 && !slices.Contains(status.Voters, site.Name) {
		why := cmp.Or(status.Sites[site.Name].Problem, "it must prove healthy for some seconds")
		if !client.Cluster.StandsBy(site.Name, status.Voters) {
			left = append(left, fmt.Sprintf("%s does not vote yet: %s", site.Name, why))
		} else if !status.Voting.Sites[client.Cluster.HostOf(site.Name)].Ready || !status.Sites[site.Name].Whole {
			left = append(left, fmt.Sprintf("%s is not yet ready to stand in for its twin: %s", site.Name, why))
		}
	}
	for _, site := range status.Voters {
		if twin := client.Cluster.TwinOf(site); change.Regions[site] != "" && slices.Contains(status.Voters, twin) && len(status.Voters) > 2 {
			left = append(left, fmt.Sprintf("%s and its twin %s both vote, until one of them stands by", site, twin))
		}
	}
	return left, status.Layout, nil
}

func subjectOf(change planner.Change) string {
	switch {
	case change.AddSite != nil:
		return change.AddSite.Name
	case change.AddEntry != nil:
		return change.AddEntry.Name
	}
	return cmp.Or(change.Site, change.Entry, change.Retire, change.Readdress.Place())
}

func whyStillThere(place string, status logapi.Status) string {
	if slices.Contains(status.Voters, place) || slices.Contains(status.Panel, place) {
		return fmt.Sprintf("%s still has a vote, which it gives up as soon as the others can go on without it", place)
	}
	return place + " has no vote, and leaves once the voters are settled and the other sites have every partition on disk"
}

// awaited is the processes that must answer before a change is done.
func awaited(c *cluster.Cluster, change planner.Change) []cluster.Process {
	switch {
	case change.AddSite != nil, change.AddEntry != nil, change.Copies != 0:
		return c.ProcessesAt(subjectOf(change))
	case change.AddGateways != nil:
		return slices.DeleteFunc(c.Gateways(change.Entry), func(p cluster.Process) bool {
			return !slices.ContainsFunc(change.AddGateways, func(added cluster.Gateway) bool { return added.Endpoint == c.Endpoint(p) })
		})
	case c.Has(change.Readdress):
		return []cluster.Process{change.Readdress}
	}
	return nil
}

func ready(ctx context.Context, client *adminrpc.Client, p cluster.Process) bool {
	if p.Role() != cluster.RoleGateway {
		return admin.Ask(ctx, client, p, new(struct{})) == nil
	}
	var status gatewayapi.Status
	return admin.Ask(ctx, client, p, &status) == nil && status.Writable
}
