package main

import (
	"context"
	"log/slog"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/process"
	"holdout/internal/storage/backupfile"
	"holdout/internal/store"
)

// build fills the folders of some stores. Each record is made once, on any core, and goes to every store that has its partition.
func (m maker) build(ctx context.Context, folders map[cluster.Process]string) error {
	group, ctx := errgroup.WithContext(ctx)
	at := backupfile.Moment{Times: m.timesBefore(m.entries()), Writes: uint64(m.Accounts + m.Keys + m.Payments)}
	var wanted cluster.PartitionSet
	var queues []chan job
	for name, folder := range folders {
		own, queue := m.cluster.PartitionsOf(name), make(chan job, 2*runtime.GOMAXPROCS(0))
		wanted, queues = wanted.Union(own), append(queues, queue)
		config := process.Config{Layout: cluster.NewLive(m.cluster), Self: name, Dir: folder, Clock: clock.System(), Logger: slog.Default()}
		group.Go(func() error {
			return store.Build(ctx, config, at, func(visit backupfile.Visitor) error { return deliver(ctx, queue, own, visit) })
		})
	}
	for next := range m.jobs(wanted) {
		result := sync.OnceValue(next)
		go result()
		for _, queue := range queues {
			select {
			case queue <- result:
			case <-ctx.Done():
			}
		}
		if ctx.Err() != nil {
			break
		}
	}
	for _, queue := range queues {
		close(queue)
	}
	return group.Wait()
}

// deliver fails if the queue was closed early, so that no store keeps only a part of the history.
func deliver(ctx context.Context, queue <-chan job, own cluster.PartitionSet, visit backupfile.Visitor) error {
	for result := range queue {
		for _, r := range result() {
			if !own.Has(r.partition) {
				continue
			}
			if err := visit(r.key, r.value); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}
