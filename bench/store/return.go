//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/clock"
	"holdout/internal/lab/load"
)

// restartAndReturn gives each build a cluster of two sites, which takes the writes of half the peak phase. One site
// is then killed, and misses writes. Meanwhile the other's store, which is the only copy, is killed and started.
// The lost site returns once the load has ended, so that all which its source then uses is due to the return.
func (b *bench) restartAndReturn(ctx context.Context) error {
	return sideBySide(func(of build, meet func()) error {
		source, away := site{of.String() + "-source", of}, site{of.String() + "-away", of}
		return b.withTestbed(ctx, []site{source, away}, peakStoreMiB, func(c *testbed) error {
			var watch restartWatch
			o := b.peakLoad(c)
			o.Duration, o.ReadRate = b.duration+2*patience, o.ReadRate/10 // the script ends it
			o.Hooks.Attempt = watch.note
			_, err := c.underLoad(ctx, o, meet, func(ctx context.Context, began time.Time) error {
				return c.missWrites(ctx, source, away, &watch, began)
			})
			if err != nil {
				return err
			}
			return c.comeBack(ctx, source, away)
		})
	})
}

func (c *testbed) missWrites(ctx context.Context, source, away site, watch *restartWatch, began time.Time) error {
	changes := c.status(ctx).VotingSetChanges
	opened, err := c.sample(ctx, source)
	if err != nil {
		return err
	}
	clock.Sleep(ctx, c.duration/2)
	last, err := c.sample(ctx, source)
	if err != nil {
		return err
	}
	if status := c.status(ctx); status.VotingSetChanges != changes || len(status.Voters) != 2 {
		return errors.New("a vote was lost before any fault")
	}
	got, offered := last.since(opened).writes, c.scale*fullWriteRate*c.duration.Seconds()/2
	if got < leastShare(c.duration/2)*offered {
		return fmt.Errorf("%w: %.0f of %.0f writes", errNotCarried, got, offered)
	}
	c.kill(away.processes()...)
	awaitMissed := func(count float64) error {
		return await(ctx, "the missed writes", func() bool {
			now, err := c.sample(ctx, source)
			return err == nil && now.since(last).writes >= count
		})
	}
	if err := errors.Join(c.awaitVoters(ctx, 1), awaitMissed(c.scale*fullMissedWrites/2)); err != nil {
		return err
	}
	if err := c.restart(ctx, source, watch, began); err != nil {
		return err
	}
	return awaitMissed(c.scale * fullMissedWrites)
}

const (
	// repliesArriveWithin is how long the answers of a killed store can still be on their way to a client.
	repliesArriveWithin = 200 * time.Millisecond
	// firstReadsSpan is for how long after a store's first answer a read counts among its first.
	firstReadsSpan = 5 * time.Second
)

// restartWatch picks the first reads after a restart out of the load, which checks them. Its times are the load's.
type restartWatch struct {
	started atomic.Int64 // 0 until then

	mu                     sync.Mutex
	firstAnswer, slowest   time.Duration
	sawFirst, sawAfterSpan bool
}

func (w *restartWatch) note(r *load.Request) {
	started := time.Duration(w.started.Load())
	if started == 0 || r.Kind != load.Read || r.Outcome != load.Answered || r.Done < started {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.sawFirst {
		w.sawFirst, w.firstAnswer = true, r.Done
	}
	if r.Due > w.firstAnswer+firstReadsSpan {
		w.sawAfterSpan = true
	} else { // a read that was already waiting counts from the first answer
		w.slowest = max(w.slowest, r.Done-max(r.Due, w.firstAnswer))
	}
}

func (c *testbed) restart(ctx context.Context, s site, w *restartWatch, began time.Time) error {
	c.kill(s.store())
	clock.Sleep(ctx, repliesArriveWithin)
	started := time.Since(began)
	w.started.Store(int64(started))
	if err := c.serve(s.store()); err != nil {
		return err
	}
	return await(ctx, "the restarted store's first reads", func() bool {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.sawAfterSpan {
			c.table.set("restart, s to answer", s.build, (w.firstAnswer - started).Seconds())
			c.table.set("  slowest first read, ms", s.build, 1000*w.slowest.Seconds())
		}
		return w.sawAfterSpan
	})
}

// comeBack measures from the start of a site until it votes. A scrub must then find both copies equal.
func (c *testbed) comeBack(ctx context.Context, source, away site) error {
	if err := c.awaitRest(ctx, source); err != nil {
		return err
	}
	before, err := c.sample(ctx, source)
	if err != nil {
		return err
	}
	stopProfile, began := c.profile(source.store(), "return", time.Second), time.Now()
	if err = c.serve(away.processes()...); err == nil {
		err = c.awaitVoters(ctx, 2)
	}
	took := time.Since(began)
	after, errAfter := c.sampleAll(ctx, source, away)
	if err := errors.Join(err, errAfter, stopProfile()); err != nil {
		return err
	}
	if after[away].copiedBytes == 0 {
		return errors.New("the site took no copy, since the log still had all that it missed; raise the scale")
	}
	c.table.set("return, source core-s", source.build, after[source].since(before).CPUSeconds)
	c.table.set("  receiver core-s", source.build, after[away].CPUSeconds)
	c.table.set("  s until it votes", source.build, took.Seconds())
	c.table.set("  MB copied", source.build, after[away].copiedBytes/1e6)
	c.say("%s votes again.", away.name)
	return c.operate(ctx, "scrub")
}
