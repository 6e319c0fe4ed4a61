//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"holdout/bench/internal/procfs"
	"holdout/internal/api/storeapi"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/lab/load"
	"holdout/internal/operator/admin"
)

// sample is what a store has used and done, since its start or since another sample.
type sample struct {
	procfs.Usage
	writes, keysRead, copiedBytes float64
	logCPUSeconds                 float64 // of its site's log
}

func (s sample) since(before sample) sample {
	s.CPUSeconds -= before.CPUSeconds
	s.BytesWritten -= before.BytesWritten
	s.BytesRead -= before.BytesRead
	s.logCPUSeconds -= before.logCPUSeconds
	s.writes -= before.writes
	s.keysRead -= before.keysRead
	s.copiedBytes -= before.copiedBytes
	return s
}

func (c *testbed) sample(ctx context.Context, s site) (sample, error) {
	var status storeapi.Status
	if err := admin.AskPatiently(ctx, c.client, s.store(), &status); err != nil {
		return sample{}, fmt.Errorf("asking %s: %w", s.store(), err)
	}
	usage, err := procfs.UsageOf(c.pid(s.store()))
	log, errOfLog := procfs.UsageOf(c.pid(s.log()))
	return sample{usage, float64(status.Writes), float64(status.KeysRead), float64(status.CopiedBytes), log.CPUSeconds}, errors.Join(err, errOfLog)
}

func (c *testbed) sampleAll(ctx context.Context, sites ...site) (map[site]sample, error) {
	all := map[site]sample{}
	for _, s := range sites {
		var err error
		if all[s], err = c.sample(ctx, s); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// awaitRest keeps the merges that earlier work has left out of what is measured next. It returns once each store has
// used under a tenth of a core for a while. After a sixth of the duration it goes on anyway, and says so.
func (c *testbed) awaitRest(ctx context.Context, sites ...site) error {
	window := min(c.duration/12, 3*time.Second)
	for began := time.Now(); time.Since(began) < c.duration/6; {
		before, err := c.sampleAll(ctx, sites...)
		clock.Sleep(ctx, window)
		after, errAfter := c.sampleAll(ctx, sites...)
		if err := errors.Join(err, errAfter); err != nil {
			return err
		}
		resting := true
		for _, s := range sites {
			resting = resting && after[s].since(before[s]).CPUSeconds < window.Seconds()/10
		}
		if resting {
			return nil
		}
	}
	c.say("The stores of %s have not come to rest.", sites[0].name)
	return nil
}

// underLoad runs a load, with its opening and its audit. Once all sites vote and their stores rest, it calls ready,
// and then runs script beside the load, from the end of the warm-up. The load ends no later than the script.
func (c *testbed) underLoad(ctx context.Context, o load.Options, ready func(), script func(ctx context.Context, began time.Time) error) (*load.Report, error) {
	ctx, endLoad := context.WithCancel(ctx)
	defer endLoad()
	var beside errgroup.Group
	o.Hooks.Start = func() (time.Time, error) {
		c.say("The cluster of %s is filled.", c.sites[0].name)
		if err := c.awaitVoters(ctx, len(c.sites)); err != nil {
			return time.Time{}, err
		}
		err := c.awaitRest(ctx, c.sites...)
		ready()
		return time.Now(), err
	}
	o.Hooks.Began = func(began time.Time) {
		beside.Go(func() error {
			defer endLoad()
			clock.Sleep(ctx, time.Until(began.Add(o.Warmup)))
			return script(ctx, began)
		})
	}
	report, err := load.Run(ctx, o)
	if err != nil {
		endLoad()
	}
	err = errors.Join(err, beside.Wait())
	if report != nil {
		c.say("The cluster of %s: %s", c.sites[0].name, report)
	}
	return report, err
}

// profile keeps CPU profiles of a process, if those are wanted, in pieces of one length. It begins no piece after stop is called.
// `go tool pprof NAME-*.prof` adds the pieces up.
func (c *testbed) profile(p cluster.Process, name string, piece time.Duration) (stop func() error) {
	if c.profiles == "" {
		return func() error { return nil }
	}
	address := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", c.layout.Endpoint(p).Admin, max(piece.Seconds(), 1))
	ctx, cancel := context.WithCancel(context.Background())
	var taking errgroup.Group
	taking.Go(func() (err error) {
		for n := 0; err == nil && ctx.Err() == nil; n++ {
			err = download(address, filepath.Join(c.profiles, fmt.Sprintf("%s-%s-%02d.prof", name, p.Place(), n)))
		}
		return err
	})
	return func() error {
		cancel()
		return taking.Wait()
	}
}

func download(address, file string) error {
	answer, err := http.Get(address)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	if err != nil || answer.StatusCode != http.StatusOK {
		return errors.Join(err, fmt.Errorf("%s answered %s", address, answer.Status))
	}
	return os.WriteFile(file, body, 0o644)
}

// sideBySide runs work for both builds at once, so that the machine's moods strike both alike.
// A call of meet returns when the other build has called it too, or has ended.
func sideBySide(work func(of build, meet func()) error) error {
	var arrived, ended sync.WaitGroup
	var failures [builds]error
	arrived.Add(int(builds))
	for of := range builds {
		ended.Go(func() {
			arrive := sync.OnceFunc(arrived.Done)
			defer arrive()
			if err := work(of, func() { arrive(); arrived.Wait() }); err != nil {
				failures[of] = fmt.Errorf("the %v build: %w", of, err)
			}
		})
	}
	ended.Wait()
	return errors.Join(failures[:]...)
}
