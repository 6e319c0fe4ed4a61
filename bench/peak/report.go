package main

import (
	"fmt"
	"os"
	"text/tabwriter"
	"time"

	"holdout/internal/lab/load"
	"holdout/internal/lab/topology"
)

// pauseLimit is the longest that a gateway may go without finishing a write.
const pauseLimit = 10 * time.Second

// printPhases prints a row for each phase, or for each slice of one. A row has its seconds; the leader and the
// number of voters at its end; the writes and reads that fell due in it and waited over 2 s; the writes' p99 in ms over
// the floor at the worst entry point; the cores of each kind of process; and the MB a second that the servers wrote to disk.
func printPhases(samples []sample, a answers, slice time.Duration) {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 1, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "phase\ts\tleader\tvoters\tlate-writes\tlate-reads\tp99+\tlog\tstore\tgw\tlab\tMB/s")
	for from, to := 0, 0; from < len(samples); from = to {
		used := usage{}
		for ; to < len(samples) && samples[to].phase == samples[from].phase && time.Duration(to-from)*time.Second < max(slice, time.Second); to++ {
			for kind, c := range samples[to].usage {
				used.add(kind, c)
			}
		}
		last, seconds := samples[to-1], float64(to-from)
		lateWrites, lateReads, p99 := a.sumUp(from, to, last.roles.Voters)
		fmt.Fprintf(table, "%s\t%d\t%s\t%d\t%d\t%d\t%.0f\t", last.phase, to-from, last.roles.Leader, len(last.roles.Voters), lateWrites, lateReads, p99)
		for _, kind := range []string{"log", "store", "gateway", "lab"} {
			fmt.Fprintf(table, "%.1f\t", used[kind].cpuSeconds/seconds)
		}
		fmt.Fprintf(table, "%.0f\n", (used["log"].bytesWritten+used["store"].bytesWritten)/seconds/1e6)
	}
}

// sumUp is of the requests that fell due from one second up to another. The load must have ended.
func (a answers) sumUp(from, to int, voters []string) (lateWrites, lateReads int64, p99OverFloor float64) {
	floor := load.FloorOf(voters, topology.Entries(), topology.Entries(), topology.RoundTrip)
	for entry, e := range a {
		writes := newHistogram()
		for n := from; n < to; n++ {
			writes.Merge(e.seconds[n].writes)
			lateWrites += e.seconds[n].lateWrites
			lateReads += e.seconds[n].lateReads.Load()
		}
		if floor != nil {
			p99OverFloor = max(p99OverFloor, float64(writes.ValueAtPercentile(99))/1000-floor.Writes[entry])
		}
	}
	return lateWrites, lateReads, p99OverFloor
}

// printVerdict sums up the whole run. It fails if a gateway paused for too long, or some of the load was never offered.
func printVerdict(r *load.Report, a answers) (err error) {
	end := r.Options.Warmup + time.Duration(r.Seconds*float64(time.Second))
	fmt.Print("Longest time without a write:")
	for _, entry := range topology.Entries() {
		pause := max(a[entry].longestPause, end-a[entry].lastWrite)
		fmt.Printf(" %s %.2f s", entry, pause.Seconds())
		if pause >= pauseLimit {
			err = fmt.Errorf("a gateway went %v without a write", pauseLimit)
		}
	}
	fmt.Printf("\n%d of %d writes waited over %v, the worst %.1f s. %d requests timed out, %d were refused, %d were never sent.\n",
		r.Writes.Count-r.Writes.Prompt, r.Writes.Count, load.Prompt, r.Writes.Max/1000, r.Counts.TimedOut, r.Counts.Unavailable, r.Unsent)
	if r.Passed {
		fmt.Printf("No answer was wrong, and all %d balances are right.\n", r.Options.Accounts)
	}
	if err == nil && r.Unsent > 0 {
		err = fmt.Errorf("the cluster was still %d requests behind at the end", r.Unsent)
	}
	return err
}
