package action

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"holdout/internal/trail"
)

// listeners notes each report as "process outcome".
type listeners struct {
	mu    sync.Mutex
	heard []string
}

func (l *listeners) tell(process string) Tell {
	return func(ctx context.Context, r trail.Report) error {
		if process == "hung" {
			<-ctx.Done()
			return ctx.Err()
		} else if process == "dead" {
			return errors.New("connection refused")
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		l.heard = append(l.heard, process+" "+r.Outcome)
		return nil
	}
}

func TestWhoIsToldWhat(t *testing.T) {
	for name, test := range map[string]struct {
		acting []string
		takes  time.Duration
		err    error
		heard  []string
		waits  time.Duration
	}{
		"a plain read":       {},
		"an early failure":   {err: errors.New("no such site"), heard: []string{"other no such site"}},
		"a long action":      {acting: []string{"log", "log"}, takes: 2500 * time.Millisecond, heard: []string{"log unknown", "log unknown", "log ok"}},
		"one of two is hung": {acting: []string{"hung", "log"}, heard: []string{"log ok"}, waits: grace},
		"all are hung":       {acting: []string{"hung"}, heard: []string{"other ok"}, waits: hedgeAfter + grace},
		"all have died":      {acting: []string{"dead"}, heard: []string{"other ok"}},
		"a password":         {err: errors.New("bad s3://key:se/cret@bucket/x"), heard: []string{"other bad s3://...@bucket/x"}},
		"a secret key":       {err: errors.New(`bad "AGE-SECRET-KEY-PQ-1QX7" or age-secret-key-1qx7`), heard: []string{`other bad "AGE-SECRET-KEY-..." or AGE-SECRET-KEY-...`}},
	} {
		synctest.Test(t, func(t *testing.T) {
			var l listeners
			ctx, interrupt := context.WithCancel(t.Context())
			began := time.Now()
			err := Run(ctx, "drain", "s3://key:secret@bucket --recipient=[AGE-SECRET-KEY-1secret]", func(ctx context.Context) error {
				if report, _ := Of(ctx).Report(); strings.Contains(report.Arguments, "secret") {
					t.Errorf("the arguments are %q", report.Arguments)
				}
				Of(ctx).MayTell("other", l.tell("other"))
				for _, process := range test.acting {
					Of(ctx).Acts(process, l.tell(process))
				}
				time.Sleep(test.takes)
				interrupt()
				return test.err
			})
			if waited := time.Since(began) - test.takes; err != test.err || !slices.Equal(l.heard, test.heard) || waited != test.waits {
				t.Errorf("%s: it gave %v after waiting %v, and told %q", name, err, waited, l.heard)
			}
		})
	}
}
