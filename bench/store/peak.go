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

var (
	leaders   = [builds]site{{"old-leader", oldBuild}, {"new-leader", newBuild}}
	followers = [builds]site{{"old-follower", oldBuild}, {"new-follower", newBuild}}
	// leadByQuarter gives both builds the same mean age of the data while they lead.
	leadByQuarter = [...]build{oldBuild, newBuild, newBuild, oldBuild}
)

// peak measures a write at each build's follower. A read costs what a build's leader uses beyond its follower,
// which applies the same writes. That is taken over the whole run, so it does not matter when their merges fall.
func (b *bench) peak(ctx context.Context) error {
	return b.withTestbed(ctx, append(leaders[:], followers[:]...), peakStoreMiB, func(c *testbed) error {
		var samples []map[site]sample // at the start, and after each quarter
		o := b.peakLoad(c)
		report, err := c.underLoad(ctx, o, func() {}, func(ctx context.Context, began time.Time) (err error) {
			samples, err = c.passTheLead(ctx, began.Add(o.Warmup))
			return err
		})
		if len(samples) <= len(leadByQuarter) {
			return err
		}
		first, middle, last := samples[0], samples[2], samples[4]
		reads := report.Reads.Rate * b.duration.Seconds() / 2 // of each build
		for of := range builds {
			follower, leader := followers[of], leaders[of]
			whole, late, led := last[follower].since(first[follower]), last[follower].since(middle[follower]), last[leader].since(first[leader])
			b.table.set("write, CPU us", of, 1e6*whole.CPUSeconds/whole.writes)
			b.table.set("  in the last half", of, 1e6*late.CPUSeconds/late.writes)
			b.table.set("write, disk bytes", of, whole.BytesWritten/whole.writes)
			b.table.set("  in its last half", of, late.BytesWritten/late.writes)
			b.table.set("read, CPU us", of, 1e6*(led.CPUSeconds-whole.CPUSeconds)/reads)
			b.table.set("leader's peak MiB", of, led.PeakBytes/(1<<20))
			b.say("The %v leader read %.0f keys and its follower %.0f, for %.0f reads and %.0f writes.", of, led.keysRead, whole.keysRead, reads, whole.writes)
			if led.keysRead < (1-strayReads)*reads || whole.keysRead > strayReads*reads {
				err = errors.Join(err, fmt.Errorf("for %.0f reads, %s read %.0f keys and %s %.0f", reads, leader.name, led.keysRead, follower.name, whole.keysRead))
			}
		}
		return errors.Join(err, carried(report))
	})
}

// passTheLead moves the lead on schedule, and samples all stores at the start and after each quarter.
func (c *testbed) passTheLead(ctx context.Context, start time.Time) (samples []map[site]sample, err error) {
	before := c.status(ctx)
	if len(before.Voters) != len(c.sites) {
		return nil, fmt.Errorf("only %v vote at the start", before.Voters)
	}
	for _, s := range c.sites {
		stop := c.profile(s, "peak", c.duration/36)
		defer func() { err = errors.Join(err, stop()) }()
	}
	for quarter := 0; ; quarter++ {
		now, err := c.sampleAll(ctx, c.sites...)
		if err != nil {
			return samples, err
		}
		if samples = append(samples, now); quarter == len(leadByQuarter) {
			return samples, nil
		}
		leader := leaders[leadByQuarter[quarter]].name
		if err := c.operate(ctx, "handover", leader); err != nil {
			return samples, err
		}
		clock.Sleep(ctx, time.Until(start.Add(c.duration*time.Duration(quarter+1)/4)))
		status := c.status(ctx)
		c.say("After quarter %d, %s leads and %d sites vote.", quarter+1, status.Leader, len(status.Voters))
		if status.Leader != leader || status.VotingSetChanges != before.VotingSetChanges {
			return samples, fmt.Errorf("in quarter %d %s was to lead and all to vote, but %q leads, and the voting set changed %d times",
				quarter+1, leader, status.Leader, status.VotingSetChanges-before.VotingSetChanges)
		}
	}
}
