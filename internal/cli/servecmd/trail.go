package servecmd

import (
	"context"
	"sync"

	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
	"holdout/internal/operator/backup"
	"holdout/internal/process"
	"holdout/internal/trail"
	"holdout/internal/trail/action"
	"holdout/internal/trail/recorder"
)

// runTrail saves and forwards the entries of a process that has its folder, until ctx ends or stop is called.
func runTrail(ctx context.Context, p process.Config) (stop func()) {
	s := recorder.Surroundings{Files: p.Disk(), Dir: p.Dir, Forward: func(ctx context.Context, entries []trail.Entry) error {
		return admin.ForwardTrail(ctx, adminrpc.ClientOf(p), entries)
	}}
	if p.Keys != nil {
		s.Users = p.Keys.FiledUsers
	}
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { p.Trail.Run(ctx, s) })
	return func() {
		cancel()
		running.Wait()
	}
}

// snapshotUnattended stands in the trail as a backup by the log.
func snapshotUnattended(ctx context.Context, client *adminrpc.Client) error {
	return action.Run(ctx, "backup", "", func(ctx context.Context) error { return backup.SnapshotUnattended(ctx, client) })
}
