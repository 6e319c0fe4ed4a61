package load

import (
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"holdout/internal/lab/simtest"
)

func TestAClientThatTimesOutSendsAgainAndTheReportFindsTheStall(t *testing.T) {
	const stall = time.Second
	for _, retry := range []Retry{SameGateway, SameEntry, Anywhere} {
		t.Run(string(retry), simtest.Subtest(func(t *testing.T) {
			b := newVirtualBank(t)
			var stalling atomic.Bool
			b.twist = func(b *bank, args []string) string {
				if stalling.Swap(false) {
					time.Sleep(stall)
				}
				return b.execute(args)
			}
			o := optionsFor(t, b)
			o.WriteRate, o.ReadRate, o.Duration, o.Course = 200, 200, 2*time.Second, true
			o.Timeout, o.Backoff, o.Retry = minTimeout, 0, retry
			o.Hooks.Began = func(time.Time) { time.AfterFunc(stall/2, func() { stalling.Store(true) }) }
			report := mustPass(t, o)
			if w := report.Writes; report.Counts.TimedOut == 0 || w.Count != 400 || w.Max < 0.9*milliseconds(stall) || w.AttemptP99 >= w.P99 {
				t.Errorf("%+v\n%v", w, report)
			}
			var longest float64
			for _, d := range report.Disturbances {
				longest = max(longest, d.Resumed-d.Paused)
			}
			if longest < 0.9*stall.Seconds() {
				t.Errorf("the stall was not found: %v", report)
			}
		}))
	}
}

func TestClientsMoveToAnotherGatewayOfTheirEntryPoint(t *testing.T) {
	simtest.Run(t, testClientsMoveToAnotherGatewayOfTheirEntryPoint)
}

func testClientsMoveToAnotherGatewayOfTheirEntryPoint(t *testing.T) {
	for _, pipeline := range []bool{false, true} {
		b := newVirtualBank(t)
		o := optionsFor(t, b)
		second, listener := b.gateway(t, "nyc")
		o.Gateways, o.Pipeline, o.Retry = append(o.Gateways, second), pipeline, SameGateway
		o.Hooks.Attempt = func(*Request) { listener.Close() }
		if report := mustPass(t, o); report.Unsent > 0 || len(report.Entries) != 2 || report.Entries[0].Writes.Count != 200 {
			t.Error(report)
		}
	}
}

// A payment that is given up after UNAVAILABLE must never take effect. The audit holds the bank to that.
func TestGivingUpReliesOnWhatUnavailablePromises(t *testing.T) {
	simtest.Run(t, testGivingUpReliesOnWhatUnavailablePromises)
}

func testGivingUpReliesOnWhatUnavailablePromises(t *testing.T) {
	for _, lying := range []bool{false, true} {
		b := newVirtualBank(t)
		b.twist = func(b *bank, args []string) string {
			if args[0] != "TRANSFER" || args[1][0] != '0' {
				return b.execute(args)
			}
			if lying {
				b.execute(args)
			}
			return "-UNAVAILABLE\r\n"
		}
		o := optionsFor(t, b)
		o.GiveUp = time.Second
		report, err := Run(t.Context(), o)
		if errors.Is(err, ErrWrong) != lying || !lying && (report.Writes.GivenUp == 0 || report.Writes.GivenUp+report.Writes.Count != 400) {
			t.Errorf("lying %t: %v\n%v", lying, err, report)
		}
	}
}

func TestTheLoadMovesBetweenEntryPoints(t *testing.T) {
	t.Parallel()
	o := optionsFor(t, newBank())
	o.Duration, o.Day, o.Shift = time.Second, time.Second, Shift{At: 500 * time.Millisecond, To: "den"}
	var mu sync.Mutex
	due := map[string]*[2]float64{"nyc": {}, "den": {}}
	o.Hooks.Attempt = func(r *Request) {
		mu.Lock()
		defer mu.Unlock()
		due[r.Entry][min(r.Due/o.Shift.At, 1)]++
	}
	mustPass(t, o)
	// In the first half of the day, nyc has 1 + 1/π times its even share.
	for entry, want := range map[string][2]float64{"nyc": {659, 0}, "den": {341, 1000}} {
		if got := *due[entry]; math.Abs(got[0]-want[0])+math.Abs(got[1]-want[1]) > 15 {
			t.Errorf("%s had %v requests in the two halves, want %v", entry, got, want)
		}
	}
}
