package admin

import (
	"context"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/net/adminrpc"
)

// Stocks asks all stores which partitions they serve. Those that are silent or out of service are left out.
func Stocks(ctx context.Context, client *adminrpc.Client) map[cluster.Process]storeapi.Stock {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	return StocksBy(ctx, client, storeapi.Inventory)
}

// StocksBy is Stocks with a choice of the question, and with Timeout.
func StocksBy(ctx context.Context, client *adminrpc.Client, question adminrpc.Operation[struct{}, storeapi.Stock]) map[cluster.Process]storeapi.Stock {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	var stores []cluster.Process
	for _, site := range client.Cluster.Sites {
		stores = append(stores, client.Cluster.Stores(site.Name)...)
	}
	return adminrpc.FromAll(stores, func(p cluster.Process) (storeapi.Stock, error) {
		return question.Call(ctx, client, p, struct{}{})
	})
}
