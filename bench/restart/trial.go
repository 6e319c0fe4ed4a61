package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"holdout/bench/internal/procfs"
	"holdout/internal/api/storeapi"
	"holdout/internal/clock"
	"holdout/internal/lab/load"
)

// trial is the schedule of one restart, and what it showed. Its instants count from began.
type trial struct {
	calm, cycle, down, afterwards time.Duration
	profile                       string
	profileSeconds                int
	twice, verbose                bool

	store   store
	began   time.Time
	answers answers

	killed, started, opened, replayed time.Duration
	replayedWrites                    uint64
	executor                          []string     // its state in each slot
	calmUsage                         procfs.Usage // of the store, from began until killed
}

func (t *trial) now() time.Duration { return time.Since(t.began) }

func (t *trial) play(ctx context.Context) error {
	first, err := procfs.UsageOf(t.store.process.Process.Pid)
	if err != nil {
		return err
	}
	before, err := t.awaitWorstMoment(ctx)
	if err != nil {
		return err
	}
	if t.calmUsage, err = procfs.UsageOf(t.store.process.Process.Pid); err != nil {
		return err
	}
	t.calmUsage.CPUSeconds -= first.CPUSeconds
	t.calmUsage.BytesWritten -= first.BytesWritten
	t.killed = t.now()
	t.store.kill()
	clock.Sleep(ctx, t.down)
	reopened, err := t.start(ctx)
	if err == nil && t.twice {
		if _, err = t.store.await(ctx, func(now storeapi.Status) bool { return now.Writes >= (reopened.Writes+before.Writes)/2 }); err == nil {
			t.store.kill()
			reopened, err = t.start(ctx)
		}
	}
	if err != nil {
		return err
	}
	t.opened, t.replayedWrites = t.now(), before.Writes-min(reopened.Writes, before.Writes)
	var watchers errgroup.Group
	watchers.Go(func() error { return t.saveProfile(ctx) })
	watchers.Go(func() error {
		t.executor = t.followExecutor(ctx)
		return nil
	})
	_, err = t.store.await(ctx, func(now storeapi.Status) bool { return now.Applied.Index >= before.Applied.Index })
	t.replayed = t.now()
	return errors.Join(err, watchers.Wait())
}

// start returns once the store has opened its database.
func (t *trial) start(ctx context.Context) (storeapi.Status, error) {
	t.started = t.now()
	if err := t.store.start(); err != nil {
		return storeapi.Status{}, err
	}
	return t.store.await(ctx, func(now storeapi.Status) bool { return now.Serving })
}

// awaitWorstMoment returns just before a flush ends, when a crash leaves the most to replay.
// If the flush comes first, it tries again a little earlier.
func (t *trial) awaitWorstMoment(ctx context.Context) (storeapi.Status, error) {
	const margin = 0.97
	last, err := t.store.await(ctx, func(storeapi.Status) bool { return true })
	for flushedAt := time.Duration(0); err == nil; flushedAt = t.now() {
		flushed, killAt := last.Flushed, flushedAt+time.Duration(margin*float64(t.cycle))
		armed := flushedAt > 0 && t.cycle > time.Second && killAt >= t.calm
		last, err = t.store.await(ctx, func(now storeapi.Status) bool { return now.Flushed != flushed || armed && t.now() >= killAt })
		if last.Flushed == flushed {
			break
		} else if flushedAt > 0 {
			t.cycle = max(t.now()-flushedAt, t.cycle*9/10)
		}
	}
	return last, err
}

func (t *trial) saveProfile(ctx context.Context) error {
	if t.profile == "" {
		return nil
	}
	profile, err := get(ctx, t.store.admin, fmt.Sprintf("/debug/pprof/profile?seconds=%d", t.profileSeconds))
	if err != nil {
		return err
	}
	return os.WriteFile(t.profile, profile, 0o666)
}

func (t *trial) print(r *load.Report) {
	calm, after := t.answers.between(0, t.killed), t.answers.between(t.started, t.started+t.afterwards)
	if t.verbose {
		fmt.Println("   s   writes    reads  slowest s  executor")
		for i := range after {
			fmt.Printf("%4.1f %8d %8d %10.2f  %s\n", (time.Duration(i+1) * slot).Seconds(), after[i].writes.Load(), after[i].reads.Load(), time.Duration(after[i].slowest.Load()).Seconds(), t.executor[i])
		}
	}
	writes, reads := calm.sum()
	fmt.Printf("Before the kill: %.0f writes and %.0f reads a second. The store took %.2f cores, wrote %.0f bytes a write, and flushed every %.1f s.\n",
		writes/t.killed.Seconds(), reads/t.killed.Seconds(), t.calmUsage.CPUSeconds/t.killed.Seconds(), t.calmUsage.BytesWritten/writes, t.cycle.Seconds())
	fmt.Printf("After its start: open at %.2f s, %.2f million writes replayed at %.2f s, pause %.1f s, on time at %.1f s.\n",
		(t.opened - t.started).Seconds(), float64(t.replayedWrites)/1e6, (t.replayed - t.started).Seconds(),
		after.pause(writes/float64(len(calm)), reads/float64(len(calm))).Seconds(), after.lateFor().Seconds())
	fmt.Printf("%d writes waited over %v, the slowest %.2f s. No answer or balance was wrong.\n", r.Writes.Count-r.Writes.Prompt, load.Prompt, r.Writes.Max/1000)
}
