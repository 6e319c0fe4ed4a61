package backup

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/format"
	"holdout/internal/logpos"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
	"holdout/internal/trail"
)

// Trail visits every entry that had been forwarded when it was called, and that is still kept.
// If a store fails it begins again with the next, so an entry may come several times.
func Trail(ctx context.Context, client *adminrpc.Client, visit func(trail.Entry) error) error {
	leader, err := confirmedLeader(ctx, client)
	if err != nil {
		return err
	} else if client.Cluster.Format < format.Sixth {
		return errors.New(string(engine.NeedsFormat("the trail", format.Sixth).Text))
	}
	stocks := admin.StocksBy(ctx, client, storeapi.Inventory)
	maps.DeleteFunc(stocks, func(_ cluster.Process, s storeapi.Stock) bool { return !s.Partitions.Has(trail.Partition) })
	if len(stocks) == 0 { // ask once more, to learn why
		_, err = storeapi.Inventory.Call(ctx, client, client.Cluster.Stores(leader.site)[0], struct{}{})
		return cmp.Or(err, errors.New("no store that answers has the trail; see `holdout status`"))
	}
	var failures []error
	for _, store := range slices.SortedFunc(maps.Keys(stocks), func(a, b cluster.Process) int { return cmp.Compare(stocks[b].Applied, stocks[a].Applied) }) {
		var own error
		err := readTrail(ctx, client, store, leader.released, func(e trail.Entry) error {
			own = visit(e)
			return own
		})
		if err == nil || own != nil || ctx.Err() != nil {
			return err
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

func readTrail(ctx context.Context, client *adminrpc.Client, store cluster.Process, least logpos.Position, visit func(trail.Entry) error) error {
	body, err := storeapi.Trail.Open(ctx, client, store, least)
	if err != nil {
		return err
	}
	defer body.Close()
	for in, room := bufio.NewReader(body), make([]byte, 4*trail.MaxTextBytes); ; {
		length, err := binary.ReadUvarint(in)
		if err == io.EOF {
			return nil
		}
		encoded := room[:min(length, uint64(len(room)))]
		if err == nil {
			_, err = io.ReadFull(in, encoded)
		}
		entries, malformed := trail.Decode(encoded)
		if err = cmp.Or(err, malformed); err != nil {
			return fmt.Errorf("the trail from %s: %w", store, err)
		}
		for _, e := range entries {
			if err := visit(e); err != nil {
				return err
			}
		}
	}
}
