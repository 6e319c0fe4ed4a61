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

// build fills the folders of some stores, all at once.
func (m *maker) build(ctx context.Context, folders map[cluster.Process]string) error {
	group, ctx := errgroup.WithContext(ctx)
	at := backupfile.Moment{Times: m.timesBefore(m.entries()), Writes: uint64(m.Accounts + m.Keys + m.Payments)}
	jobsAhead := 2 + 2*runtime.GOMAXPROCS(0)/len(folders)
	for name, folder := range folders {
		config := process.Config{Layout: cluster.NewLive(m.cluster), Self: name, Dir: folder, Clock: clock.System(), Logger: slog.Default()}
		group.Go(func() error {
			return store.Build(ctx, config, at, func(visit backupfile.Visitor) error {
				return m.visitRecords(m.cluster.PartitionsOf(name), jobsAhead, visit)
			})
		})
	}
	return group.Wait()
}

// visitRecords visits the records of some partitions in order, while the next jobs run on other cores.
func (m *maker) visitRecords(wanted cluster.PartitionSet, jobsAhead int, visit backupfile.Visitor) error {
	var running []job
	finishAllBut := func(count int) error {
		for ; len(running) > count; running = running[1:] {
			for _, r := range running[0]() {
				if err := visit(r.key, r.value); err != nil {
					return err
				}
			}
			running[0] = nil
		}
		return nil
	}
	for next := range m.jobs(wanted) {
		result := sync.OnceValue(next)
		go result()
		running = append(running, result)
		if err := finishAllBut(jobsAhead); err != nil {
			return err
		}
	}
	return finishAllBut(0)
}
