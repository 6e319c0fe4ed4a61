package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"holdout/internal/lab/demo"
	"holdout/internal/lab/load"
	"holdout/internal/operator/admin"
)

const (
	rateStep = 1.25
	// maxP99Millis is the most that Holdout's clients may wait for a rate to count.
	// etcd's rates count whatever the waits.
	maxP99Millis = 250
)

// buildHoldout builds from the server's own module, with the versions that it pins.
func buildHoldout(ctx context.Context, dir string) (string, error) {
	binary := filepath.Join(dir, "holdout")
	if output, err := exec.CommandContext(ctx, "go", "build", "-C", "../..", "-o", binary, "./cmd/holdout").CombinedOutput(); err != nil {
		return "", fmt.Errorf("cannot build holdout; run this in bench/etcd: %w\n%s", err, output)
	}
	return binary, nil
}

// tryHoldout offers one new demo higher and higher rates, and returns the trials
// up to the first that it does not carry.
func tryHoldout(ctx context.Context, o options, t traffic, binary string) (trials []trial, err error) {
	dir := filepath.Join(o.dir, "demo")
	defer os.RemoveAll(dir)
	d, err := demo.Start(demo.Options{Dir: dir, BasePort: o.basePort, Binary: binary})
	if err != nil {
		return nil, err
	}
	defer d.Close()
	if err := awaitLeader(ctx, d); err != nil {
		return nil, err
	}
	run := usual
	run.Accounts, run.Warmup, run.Duration = o.accounts, o.warmup, o.duration
	run.ReadRate, run.Holds, run.MerchantShare = 0, 0, t.merchantShare
	run.Pipeline, run.Keys, run.Repeats, run.Day = true, 0, 0, 0
	run.Gateways = load.GatewaysOf(d.Cluster())
	for run.WriteRate = o.firstRate; run.WriteRate <= o.lastRate; run.WriteRate *= rateStep {
		report, err := load.Run(ctx, run)
		if err != nil {
			return nil, err
		}
		w := report.Writes
		result := trial{setting: fmt.Sprintf("%.0f offered", run.WriteRate), rate: w.Rate, p50: w.P50, p99: w.P99}
		for _, entry := range report.Entries {
			result.byEntry = append(result.byEntry, entry.Writes.Rate)
		}
		result.print(t, "Holdout")
		if w.P99 > maxP99Millis || report.Unsent > 0 {
			break
		}
		trials = append(trials, result)
	}
	return trials, ctx.Err()
}

// awaitLeader waits for leadership to settle by itself at leaderSite.
func awaitLeader(ctx context.Context, d *demo.Demo) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if _, err := d.AwaitWritable(ctx); err != nil {
		return err
	}
	for admin.Collect(ctx, d.Operator()).Leader != leaderSite {
		if ctx.Err() != nil {
			return fmt.Errorf("the leader has not moved to %s: %w", leaderSite, ctx.Err())
		}
		time.Sleep(100 * time.Millisecond)
	}
	return nil
}
