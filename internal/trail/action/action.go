// Package action is a tool's side of the trail. A tool's action may take many requests to many processes, and only the
// tool knows how it ends. So it names the action to each process that acts for it, and later tells them the outcome.
//
// A process that hears nothing for a while records the outcome as unknown, so the tool repeats its report while it runs.
package action

import (
	"context"
	"crypto/rand"
	"maps"
	"regexp"
	"sync"
	"time"

	"holdout/internal/clock"
	"holdout/internal/trail"
)

const (
	repeatEvery = time.Second
	// reportTimeout bounds each report, but for the outcome of an action that some process has begun. That has outcomeTimeout.
	reportTimeout, outcomeTimeout = 3 * time.Second, 10 * time.Second
	// hedgeAfter is when the processes of MayTell get an outcome that no other has taken.
	hedgeAfter = time.Second
	// grace is how long the other processes have for the outcome once one has it.
	grace = 500 * time.Millisecond
)

// Tell gives one process a report. The calls of one that is given to Acts do not overlap.
type Tell func(context.Context, trail.Report) error

// An Action is one run of a tool. All methods do nothing if it is nil.
type Action struct {
	report  trail.Report
	running context.Context

	mu        sync.Mutex
	repeating sync.WaitGroup
	acting    map[string]Tell // the processes that have an entry for it, by name
	others    map[string]Tell
}

type contextKey struct{}

// Of gives the action that a context belongs to, or nil.
func Of(ctx context.Context) *Action {
	a, _ := ctx.Value(contextKey{}).(*Action)
	return a
}

var (
	// credentials finds the user and password in a URL.
	credentials = regexp.MustCompile(`://\S*@`)
	// backupKey finds the secret key of the backups, which a slip puts where its public key or its file belongs.
	backupKey = regexp.MustCompile(`(?i)AGE-SECRET-KEY-[\w-]*`)
)

func recordable(text string) string {
	text = credentials.ReplaceAllString(text, "://...@")
	return trail.Clip(backupKey.ReplaceAllString(text, "AGE-SECRET-KEY-..."), trail.MaxTextBytes)
}

// Run calls do with a context that has the action, and reports the outcome. An action that succeeds without having any process
// act is a plain read, and leaves no entry. One that fails so early is reported to the processes of MayTell.
func Run(ctx context.Context, name, arguments string, do func(context.Context) error) error {
	running, end := context.WithCancel(context.WithoutCancel(ctx))
	a := &Action{
		report:  trail.Report{Run: rand.Text(), Action: name, Arguments: recordable(arguments), Outcome: trail.Unknown},
		running: running, acting: map[string]Tell{}, others: map[string]Tell{},
	}
	err := do(context.WithValue(ctx, contextKey{}, a))
	a.mu.Lock()
	end()
	acting, others := maps.Clone(a.acting), maps.Clone(a.others)
	a.mu.Unlock()
	a.repeating.Wait()
	last := a.report
	last.Outcome = recordable(trail.OutcomeOf(err))
	if len(acting) > 0 {
		tellOutcome(last, acting, others, outcomeTimeout)
	} else if err != nil {
		tellOutcome(last, others, nil, reportTimeout)
	}
	return err
}

// Report is what goes with each of the action's requests.
func (a *Action) Report() (_ trail.Report, ok bool) {
	if a == nil {
		return trail.Report{}, false
	}
	return a.report, true
}

// Acts notes that a process is asked to act. It gets the repeated reports, and the outcome.
func (a *Action) Acts(process string, tell Tell) {
	if a == nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.acting[process] != nil || a.running.Err() != nil {
		return
	}
	a.acting[process] = tell
	a.repeating.Go(func() {
		for clock.Sleep(a.running, repeatEvery) {
			ctx, cancel := context.WithTimeout(a.running, reportTimeout)
			_ = tell(ctx, a.report) // the outcome replaces an unknown one that this may cause
			cancel()
		}
	})
}

// MayTell names a process that gets the outcome if none of those that have acted takes it.
func (a *Action) MayTell(process string, tell Tell) {
	if a == nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.others[process] = tell
}

// tellOutcome returns soon after any process has taken the report, or once all have failed.
func tellOutcome(report trail.Report, first, later map[string]Tell, limit time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	results, waiting := make(chan error, len(first)+len(later)), 0
	tellAll := func(processes map[string]Tell) {
		for _, tell := range processes {
			waiting++
			go func() { results <- tell(ctx, report) }()
		}
	}
	tellAll(first)
	for hedge := time.After(hedgeAfter); waiting > 0; {
		select {
		case err := <-results:
			if waiting--; err == nil {
				later = nil
				time.AfterFunc(grace, cancel)
			}
			if waiting > 0 {
				continue
			}
		case <-hedge:
		case <-ctx.Done():
			return
		}
		tellAll(later)
		later = nil
	}
}
