package reshape

import (
	"context"
	"errors"
	"slices"
	"time"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/net/adminrpc"
)

// searchTimeout is how long each process has to answer one question of StoresLayout.
const searchTimeout = 3 * time.Second

// StoresLayout returns the newest layout that a store with data has, or the client's own if none is newer.
// It is for commands that work without a log that knows the layout, and so cannot use Refresh.
//
// The client's cluster file may be too old to list that store. So this also asks the stores in the layout of
// every other process that answers. Those layouts only say where to look: a gateway's may be of a forced
// recovery that never began.
func StoresLayout(ctx context.Context, client *adminrpc.Client) *cluster.Cluster {
	type address struct {
		process cluster.Process
		admin   string
	}
	newest, asked := client.Cluster, map[address]bool{}
	for pending := []*cluster.Cluster{client.Cluster}; len(pending) > 0; pending = pending[1:] {
		layout := pending[0]
		unasked := slices.DeleteFunc(layout.Processes(), func(p cluster.Process) bool { return asked[address{p, layout.Endpoint(p).Admin}] })
		for _, p := range unasked {
			asked[address{p, layout.Endpoint(p).Admin}] = true
		}
		for _, theirs := range adminrpc.FromAll(unasked, func(p cluster.Process) (heldLayout, error) {
			return layoutHeldBy(ctx, client.For(layout), p)
		}) {
			if theirs.Version > client.Cluster.Version {
				pending = append(pending, theirs.Cluster)
			}
			if theirs.withData && theirs.Version > newest.Version {
				newest = theirs.Cluster
			}
		}
	}
	return newest
}

type heldLayout struct {
	*cluster.Cluster
	withData bool // its holder is a store, and has not said that it is empty or damaged
}

func layoutHeldBy(ctx context.Context, client *adminrpc.Client, p cluster.Process) (held heldLayout, err error) {
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	var encoded []byte
	if err := client.Get(ctx, p, layoutPath, &encoded); err != nil || encoded == nil {
		return heldLayout{Cluster: client.Cluster}, err
	}
	if p.Role() == cluster.RoleStore {
		_, err := storeapi.Survey.Call(ctx, client, p, struct{}{})
		held.withData = !errors.Is(err, adminrpc.ErrRefused)
	}
	held.Cluster, err = client.Cluster.WithLayout(encoded)
	return held, err
}
