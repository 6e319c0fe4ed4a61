package maintenance

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"holdout/internal/api/scrubapi"
	"holdout/internal/api/storeapi"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
)

// A store of release 1.3.0 converts its folder for good when it is upgraded. Every site would repeat a mistake in that, and
// the wrong copies would then outvote the right ones. So each site waits until a scrub has compared the converted ones
// with the others, and the last site, which is the way back, waits for the operator. One scrub after the first site
// would not do: a scrub that finds a difference also repairs it, so the next agrees although the converter is wrong.

// ErrLastUnconvertedSite is the refusal that only the operator's request lifts.
var ErrLastUnconvertedSite = errors.New("no other site has a whole and current copy on stores that can still run release 1.3.0, so this is the way back")

// storeStatuses has those of the stores that answer.
type storeStatuses map[cluster.Process]storeapi.Status

// AwaitConversionTurn returns once the stores of a site may be converted, at once if they need not be.
func AwaitConversionTurn(ctx context.Context, client *adminrpc.Client, site string, evenIfLast bool, progress io.Writer) error {
	const pollEvery = time.Second
	for told := false; ; told = true {
		stores := storeStatuses(adminrpc.FromAll(client.Cluster.Processes(), func(p cluster.Process) (status storeapi.Status, err error) {
			if p.Role() != cluster.RoleStore {
				return status, errors.ErrUnsupported
			}
			return status, admin.AskPatiently(ctx, client, p, &status)
		}))
		findWayBack := func() error { return stores.findWayBack(ctx, client, site) }
		first, err := stores.toCompareBefore(site, evenIfLast, findWayBack)
		if err != nil || first == nil {
			return err
		}
		converting := slices.IndexFunc(first, func(p cluster.Process) bool { return stores[p].Unconverted > 0 })
		if converting < 0 {
			fmt.Fprintf(progress, "Comparing the converted stores of %s with the others.\n", sitesOf(first))
			scrubbed, err := Scrub(ctx, client, true, progress)
			if err != nil {
				return err
			}
			if err := vouchesFor(scrubbed.Last, first); err != nil || evenIfLast {
				return err
			}
			return findWayBack() // again, since a scrub can take hours
		}
		why := fmt.Errorf("%s has %d partitions to convert; see its log and its free space if that takes long", first[converting], stores[first[converting]].Unconverted)
		if !told {
			fmt.Fprintln(progress, "Waiting:", why)
		}
		if !clock.Sleep(ctx, pollEvery) {
			return errors.Join(why, context.Cause(ctx))
		}
	}
}

func sitesOf(stores []cluster.Process) string {
	var sites []string
	for _, p := range stores {
		sites = append(sites, p.Place())
	}
	return strings.Join(slices.Compact(sites), ", ")
}

// toCompareBefore lists the converted stores that a scrub must vouch for before a site is converted.
func (stores storeStatuses) toCompareBefore(site string, evenIfLast bool, findWayBack func() error) (converted []cluster.Process, err error) {
	converts := false
	for _, p := range slices.Sorted(maps.Keys(stores)) {
		if p.Place() == site {
			converts = converts || !stores[p].AccountFiles
		} else if stores[p].AccountFiles {
			converted = append(converted, p)
		}
	}
	if !converts {
		return nil, nil
	}
	if !evenIfLast {
		if err := findWayBack(); err != nil {
			return nil, err
		}
	}
	return converted, nil
}

// findWayBack gives the stores of the other sites a moment to reach what the leader has released by now.
func (stores storeStatuses) findWayBack(ctx context.Context, client *adminrpc.Client, site string) error {
	const catchUpWithin = 3 * time.Second
	_, leader, err := admin.AskLeader(ctx, client)
	if err != nil {
		return err
	}
	return keepTrying(ctx, catchUpWithin, func(ctx context.Context) error {
		return stores.requireWayBack(site, admin.StocksBy(ctx, client, storeapi.Inventory), leader.Voting.Released.Index)
	})
}

// requireWayBack fails unless some other site has every partition, as of an index or later, on unconverted stores.
func (stores storeStatuses) requireWayBack(site string, stocks map[cluster.Process]storeapi.Stock, current logpos.Index) error {
	unconverted := map[string]cluster.PartitionSet{}
	for p, status := range stores {
		if stock := stocks[p]; !status.AccountFiles && p.Place() != site && stock.Applied >= current {
			unconverted[p.Place()] = unconverted[p.Place()].Union(stock.Partitions)
		}
	}
	if !slices.Contains(slices.Collect(maps.Values(unconverted)), cluster.AllPartitions()) {
		return ErrLastUnconvertedSite
	}
	return nil
}

func vouchesFor(pass scrubapi.Pass, converted []cluster.Process) error {
	if pass.Differing > 0 {
		return fmt.Errorf("the copies of %d partitions differed after a site was converted; upgrade no other site, and see `holdout scrub --last`", pass.Differing)
	}
	for _, p := range converted {
		if why, skipped := pass.Skipped[p]; skipped {
			return fmt.Errorf("the scrub left out %s: %s", p, why)
		}
	}
	if pass.Alone > 0 {
		return fmt.Errorf("the scrub had no second copy of %d partitions", pass.Alone)
	}
	return nil
}
