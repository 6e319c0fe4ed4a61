package reshape

import (
	"context"
	"slices"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
)

// deathNoticedWithin is longer than a leader counts on any process that has fallen silent.
const deathNoticedWithin = 2 * time.Second

// awaitDeathsNoticed comes before a change that stops a process. The leader refuses one that the cluster needs, but
// it counts on a process that has just died. So this returns only once every process has either just answered, or
// been silent for long enough. One that dies after its answer is a fault during the change, which no check can foresee.
func awaitDeathsNoticed(ctx context.Context, client *adminrpc.Client) error {
	for waitedFor := map[cluster.Process]bool{}; ; {
		unsure := slices.DeleteFunc(client.Cluster.Processes(), func(p cluster.Process) bool { return waitedFor[p] })
		answered := adminrpc.FromAll(unsure, func(p cluster.Process) (bool, error) {
			return true, admin.Ask(ctx, client, p, admin.BlankStatus(p.Role()))
		})
		if len(answered) == len(unsure) {
			return nil
		}
		for _, p := range unsure {
			waitedFor[p] = !answered[p]
		}
		if !clock.Sleep(ctx, deathNoticedWithin) {
			return context.Cause(ctx)
		}
	}
}
