//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"holdout/internal/clock"
)

const (
	peakStoreMiB = 3 << 10
	// strayReads is the share of the reads that a follower may serve, as hedges and the logs' own lookups.
	strayReads = 0.05
)

// peak gives each build a cluster of two sites, in its own newest format, and the same load at the same time.
// A write is measured at the follower. A read costs what the leader's store uses beyond the follower's,
// which applies the same writes. That is taken over the whole run, so it does not matter when their merges fall.
func (b *bench) peak(ctx context.Context) error {
	return sideBySide(func(of build, meet func()) error {
		leader, follower := site{of.String() + "-leader", of}, site{of.String() + "-follower", of}
		return b.withTestbed(ctx, []site{leader, follower}, peakStoreMiB, func(c *testbed) error {
			var samples []map[site]sample // at the start, and after each half
			var written map[string]float64
			o := b.peakLoad(c)
			report, err := c.underLoad(ctx, o, meet, func(ctx context.Context, began time.Time) (err error) {
				stop := watchGrowth(c.folderOf(follower.store()))
				samples, err = c.sampleHalves(ctx, leader, began.Add(o.Warmup))
				written = stop()
				return err
			})
			if len(samples) < 3 {
				return err
			}
			first, middle, last := samples[0], samples[1], samples[2]
			reads := report.Reads.Rate * b.duration.Seconds()
			whole, late, led := last[follower].since(first[follower]), last[follower].since(middle[follower]), last[leader].since(first[leader])
			b.table.set("write, CPU us", of, 1e6*whole.CPUSeconds/whole.writes)
			b.table.set("  in the last half", of, 1e6*late.CPUSeconds/late.writes)
			b.table.set("  at the follower's log", of, 1e6*whole.logCPUSeconds/whole.writes)
			b.table.set("  at the leader's, with reads", of, 1e6*led.logCPUSeconds/led.writes)
			b.table.set("write, disk bytes", of, whole.BytesWritten/whole.writes)
			b.table.set("  in its last half", of, late.BytesWritten/late.writes)
			rest := whole.BytesWritten
			for _, kind := range fileKinds {
				b.table.set("  "+kind.name, of, written[kind.name]/whole.writes)
				rest -= written[kind.name]
			}
			b.table.set("  the rest", of, rest/whole.writes)
			b.table.set("read, CPU us", of, 1e6*(led.CPUSeconds-whole.CPUSeconds)/reads)
			b.table.set("leader's peak MiB", of, led.PeakBytes/(1<<20))
			b.say("The %v leader read %.0f keys and its follower %.0f, for %.0f reads and %.0f writes.", of, led.keysRead, whole.keysRead, reads, whole.writes)
			if led.keysRead < (1-strayReads)*reads || whole.keysRead > strayReads*reads {
				err = errors.Join(err, fmt.Errorf("for %.0f reads, %s read %.0f keys and %s %.0f", reads, leader.name, led.keysRead, follower.name, whole.keysRead))
			}
			return errors.Join(err, carried(report))
		})
	})
}

// sampleHalves samples all sites at the start and after each half. It goes on if the lead or a vote has moved, and then fails.
func (c *testbed) sampleHalves(ctx context.Context, leader site, start time.Time) (samples []map[site]sample, err error) {
	before := c.status(ctx)
	if len(before.Voters) != len(c.sites) {
		return nil, fmt.Errorf("only %v vote at the start", before.Voters)
	}
	for _, s := range c.sites {
		stopStore, stopLog := c.profile(s.store(), "peak", c.duration/36), c.profile(s.log(), "peak-log", c.duration/36)
		defer func() { err = errors.Join(err, stopStore(), stopLog()) }()
	}
	for half := 1; ; half++ {
		now, failure := c.sampleAll(ctx, c.sites...)
		if failure != nil {
			return samples, errors.Join(err, failure)
		}
		if samples = append(samples, now); half > 2 {
			return samples, err
		}
		if failure := c.operate(ctx, "handover", leader.name); failure != nil {
			return samples, errors.Join(err, failure)
		}
		clock.Sleep(ctx, time.Until(start.Add(c.duration*time.Duration(half)/2)))
		if status := c.status(ctx); status.Leader != leader.name || status.VotingSetChanges != before.VotingSetChanges {
			err = errors.Join(err, fmt.Errorf("in half %d %s was to lead and all to vote, but %q leads, and the voting set changed %d times",
				half, leader.name, status.Leader, status.VotingSetChanges-before.VotingSetChanges))
		}
	}
}
