package admin

import (
	"context"
	"sync"

	"holdout/internal/cluster"
	"holdout/internal/operation"
	"holdout/internal/store"
)

// Stocks asks all stores which partitions they serve. Those that are silent or out of service are left out.
func Stocks(ctx context.Context, client *operation.Client) map[cluster.Process]store.Stock {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	stocks := map[cluster.Process]store.Stock{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, site := range client.Cluster.Sites {
		for _, name := range client.Cluster.Stores(site.Name) {
			asking.Go(func() {
				if stock, err := store.Inventory.Call(ctx, client, name, struct{}{}); err == nil {
					mu.Lock()
					defer mu.Unlock()
					stocks[name] = stock
				}
			})
		}
	}
	asking.Wait()
	return stocks
}
