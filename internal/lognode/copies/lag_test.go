package copies

import (
	"testing"
	"time"

	"holdout/internal/logpos"
	"holdout/internal/wire"
)

func TestTheStoresThatKeepUpWriteRedoLogsWhileANeighbourLags(t *testing.T) {
	const step = 100 * time.Millisecond
	var site SiteLag
	var now time.Duration
	var released logpos.Index
	watches := [2]*LagWatch{site.Watch(), site.Watch()}
	reports := [2]wire.Report{{Start: 1}, {Start: 1}}
	// run releases an entry at each step. Each store stands still until it is so far behind. It returns who ever needed a redo log.
	run := func(length time.Duration, behind ...time.Duration) (needed [2]bool) {
		for end := now + length; now < end; now += step {
			released++
			for i, w := range watches {
				reports[i].Applied.Index = max(reports[i].Applied.Index, released-min(released, logpos.Index(behind[i]/step)))
				w.Observe(now, reports[i], released)
			}
			for i, w := range watches {
				needed[i] = needed[i] || w.NeedsRedoLog(now)
			}
		}
		return needed
	}
	expect := func(when string, got [2]bool, first, second bool) {
		t.Helper()
		if want := [2]bool{first, second}; got != want {
			t.Errorf("%s, the stores need redo logs: %v, want %v", when, got, want)
		}
	}
	expect("with an ordinary lag", run(time.Minute, 0, 500*time.Millisecond), false, false)
	run(time.Second, 0, 0)
	expect("1.5 s into a stall", run(1500*time.Millisecond, 0, time.Hour), true, false)
	expect("while one stays 3 s behind", run(time.Minute, 0, 3*time.Second), true, false)
	run(siteLagMemory, 0, 0)
	expect("after it has caught up", run(time.Minute, 0, 0), false, false)
	for what, change := range map[string]func(*wire.Report){
		"a restart": func(r *wire.Report) { r.Start++ },
		"a rebuild": func(r *wire.Report) { r.Serving = true },
		"a move":    func(r *wire.Report) { r.Durable.Add(7) },
	} {
		change(&reports[1])
		expect("after "+what, run(siteLagMemory, 0, 0), true, true)
		expect("long after "+what, run(time.Minute, 0, 0), false, false)
	}
	expect("while both are overloaded", run(time.Minute, 3*time.Second, 3*time.Second), false, false)
}
