package main

import (
	"fmt"
	"io"
	"text/tabwriter"
)

// trial is one audited run.
type trial struct {
	setting  string
	batched  bool
	rate     float64
	byEntry  []float64
	p50, p99 float64 // milliseconds
}

func (t trial) print(on traffic, system string) {
	fmt.Printf("%-4s  %-7s  %-14s %7.0f/s %6.0f  p50 %4.0f  p99 %5.0f ms\n", on.name, system, t.setting, t.rate, t.byEntry, t.p50, t.p99)
}

type comparison struct {
	traffic
	etcd, holdout []trial
}

func best(trials []trial, batched bool) (top trial) {
	for _, t := range trials {
		if t.batched == batched && t.rate > top.rate {
			top = t
		}
	}
	return top
}

func printSummary(out io.Writer, results []comparison) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer w.Flush()
	fmt.Fprintln(w, "\ntraffic\tsystem\ttransfers/s\tp99 ms\tHoldout's ratio")
	for _, c := range results {
		ours := best(c.holdout, false)
		if ours.rate == 0 {
			fmt.Fprintf(w, "%s\tHoldout\tnone\tover %d\tgive a lower -from\n", c.name, maxP99Millis)
		} else {
			fmt.Fprintf(w, "%s\tHoldout\t%.0f\t%.0f\t\n", c.name, ours.rate, ours.p99)
		}
		row := func(system string, theirs trial) {
			if theirs.rate > 0 {
				fmt.Fprintf(w, "%s\t%s\t%.0f\t%.0f\t%.1f\n", c.name, system, theirs.rate, theirs.p99, ours.rate/theirs.rate)
			}
		}
		row("etcd, a request each", best(c.etcd, false))
		row("etcd, batched", best(c.etcd, true))
	}
}
