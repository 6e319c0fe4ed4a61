// Package holdaudit compares accounts with their open holds, across stores that stand at different positions.
// A forced recovery and a leaderless backup need that, since a hold's expiry may lie between two such stores.
package holdaudit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"

	"golang.org/x/sync/errgroup"

	"holdout/internal/api/holdsums"
	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/net/adminrpc"
)

const (
	// passBytes bounds what all stores together list at a time. For each such pass they read all their accounts and holds.
	passBytes = 128 << 20
	// storesAtOnce bounds the number of answers in memory.
	storesAtOnce = 4
)

// Excesses returns, for each account that disagrees, how much more it has held than its open holds add up to.
// Its memory grows with the number of those accounts, and not with the number of holds.
func Excesses(ctx context.Context, client *adminrpc.Client, shares map[cluster.Process]storeapi.Share) (holdsums.Totals, error) {
	request := storeapi.HoldsRequest{Salt: holdsums.Salt(rand.Uint64())}
	sums := holdsums.NewTable(request.Salt)
	if err := gather(ctx, client, shares, storeapi.SumHolds, request, sums.Merge); err != nil {
		return nil, err
	}
	excesses := holdsums.Totals{}
	for request.Buckets = range sums.Unbalanced(passBytes) {
		if err := gather(ctx, client, shares, storeapi.ListHolds, request, excesses.Merge); err != nil {
			return nil, err
		}
	}
	return excesses, nil
}

// gather asks each store about its share, and merges the answers one at a time.
func gather(ctx context.Context, client *adminrpc.Client, shares map[cluster.Process]storeapi.Share,
	op adminrpc.BulkOperation[storeapi.HoldsRequest, []byte], request storeapi.HoldsRequest, merge func([]byte) error) error {
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(storesAtOnce)
	var merging sync.Mutex
	for p, share := range shares {
		own := request
		own.Share = share
		asking.Go(func() error {
			answer, err := op.Call(ctx, client, p, own)
			if err != nil {
				return errUnread(p, err)
			}
			merging.Lock()
			defer merging.Unlock()
			return merge(answer)
		})
	}
	return asking.Wait()
}

func errUnread(p cluster.Process, why error) error {
	return fmt.Errorf("%s could not be read: %w", p, why)
}
