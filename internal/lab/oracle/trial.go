// Package oracle judges a cluster against Holdout's five promises, by what its
// clients send and get. It needs only the gateways' addresses.
//
// A trial offers the benchmark's load, whose ledger checks every answer and at
// the end every balance. Beside it run slower clients that look for what a ledger
// cannot see:
//
//	rounds     fight over a few keys, accounts and ids; Porcupine judges the history
//	snapshots  read a closed circle of the load's accounts at one instant, and add them up
//	replays    send some of the load's writes again, through another gateway
//	tickets    count up one key, so that two leaders would give a number twice
//
// Whoever breaks the cluster says what it should do meanwhile: see MustServe,
// MustRefuse and OneSideWrites.
//
// A load too large for one machine is cut into shares: see BeginShare and Merge.
//
// Everything is judged as it happens and then forgotten. Memory grows with the
// trial's length, by some tens of megabytes an hour, but not with its traffic.
package oracle

import (
	"context"
	"crypto/rand"
	"errors"
	"strings"
	"sync"
	"time"

	"holdout/internal/lab/load"
)

// untilFinished is the length of a load that only Finish ends.
const untilFinished = 365 * 24 * time.Hour

// Trial is a load under way, and its judges. Its methods are safe for concurrent use.
type Trial struct {
	options load.Options
	prefix  string // of the trial's own keys and accounts
	began   time.Time
	docket  docket

	share       Share     // zero, if the trial has only this machine
	agreedStart time.Time // with the other shares

	timeline  *Timeline
	rounds    *rounds
	snapshots *snapshots
	replays   *replays
	tickets   *tickets
	claims    claims

	stop    context.CancelFunc
	running sync.WaitGroup
	report  *load.Report
	loadErr error

	mu     sync.Mutex
	duties []func()
}

// Findings are the result of a trial.
type Findings struct {
	Verdicts []Verdict    `json:"verdicts"`
	Load     *load.Report `json:"load"`
	Timeline *Timeline    `json:"-"`
}

// Begin opens the accounts, and returns once the load flows. It flows until
// Finish or the end of ctx, whatever the options' duration. The hooks are the trial's.
func Begin(ctx context.Context, options load.Options) (*Trial, error) {
	options.Warmup, options.Duration, options.Hooks = 0, untilFinished, load.Hooks{}
	return newTrial(options).begin(ctx)
}

func newTrial(options load.Options) *Trial {
	t := &Trial{options: options, prefix: "check:" + rand.Text()[:8] + ":", timeline: newTimeline(options.Entries())}
	contest := Contest{Gateways: options.Gateways, Pace: roundPace, Seed: uint64(time.Now().UnixNano())}
	t.rounds, t.snapshots, t.replays, t.tickets = newRounds(t, contest), &snapshots{trial: t}, newReplays(t), &tickets{trial: t}
	return t
}

func (t *Trial) begin(ctx context.Context) (*Trial, error) {
	flowing, ended, options := make(chan struct{}), make(chan struct{}), t.options
	options.KeepGoing, options.RollCall, options.Circle = true, true, snapshotAccounts
	options.Hooks = load.Hooks{
		Start:    options.Hooks.Start,
		Progress: options.Hooks.Progress,
		Baseline: t.snapshots.baseline,
		Began:    func(at time.Time) { t.began = at; close(flowing) },
		Attempt:  func(r *load.Request) { t.timeline.record(r); t.replays.consider(r) },
		Wrong:    t.wrongAnswer,
	}
	ctx, t.stop = context.WithCancel(ctx)
	t.running.Go(func() {
		defer close(ended)
		t.report, t.loadErr = load.Run(ctx, options)
	})
	select {
	case <-flowing:
	case <-ended:
		t.stop()
		return nil, errors.Join(errors.New("the load did not run"), t.loadErr)
	}
	for _, run := range []func(context.Context){t.playRounds, t.snapshots.run, t.replays.run, t.tickets.run} {
		t.running.Go(func() { run(ctx) })
	}
	return t, nil
}

// playRounds includes the ledger's commands, unless the cluster is still on a format without them.
func (t *Trial) playRounds(ctx context.Context) {
	t.rounds.run(ctx, func() bool {
		replies, err := t.persist(0, command{"STATEMENT", t.prefix + "nobody"})
		return err == nil && replies[0] == refusal("NOACCOUNT")
	})
}

// Timeline is what the clients have seen so far.
func (t *Trial) Timeline() *Timeline { return t.timeline }

// Now is the time since the load began. All of a trial's times count from then.
func (t *Trial) Now() time.Duration { return time.Since(t.began) }

func (t *Trial) wrongAnswer(why string) {
	if balance, atEnd := strings.CutPrefix(why, load.AuditPrefix); atEnd {
		t.docket.breach(Durable, "audit", "%s", balance)
	} else {
		t.docket.breach(Linearizable, "ledger", "%s", why)
	}
}

// Finish ends the load, waits for every outcome, checks that all is still there,
// and rules. The cluster must be serving again, or Durable stays undecided.
func (t *Trial) Finish() Findings {
	t.stop()
	t.running.Wait()
	t.judgeLoad()
	t.replays.judge()
	t.tickets.judge()
	t.rounds.judge()
	t.snapshots.judge()
	t.claims.judge(&t.docket)
	return t.Rule()
}

// Rule judges what was demanded of a trial that has ended. Finish calls it; call
// it yourself, once, for a trial that Merge made.
func (t *Trial) Rule() Findings {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, judge := range t.duties {
		judge()
	}
	return Findings{Verdicts: t.docket.rule(), Load: t.report, Timeline: t.timeline}
}

func (t *Trial) judgeLoad() {
	c := t.report.Counts
	writes := c.Transfers + c.Holds + c.Captures + c.Releases
	t.docket.checked(Linearizable, "%d writes and %d reads agree with the ledger, and nothing is overdrawn", writes, c.Reads)
	t.docket.checked(Linearizable, "%d GETs agree with %d SETs, and %d old ids got their first answer again", c.Gets, c.Sets, c.Repeats)
	if !t.report.Audited || t.report.Unresolved > 0 {
		t.docket.doubt(Durable, "the audit is incomplete: %v", t.loadErr)
		return
	}
	t.docket.checked(Durable, "each of %d balances is, to the unit, what %d acknowledged writes leave", t.options.Accounts, writes)
	t.docket.checked(Durable, "the id of each of those writes is known, in the state that its client was told")
}

// persist calls one gateway after another until one gives an outcome.
func (t *Trial) persist(first int, commands ...command) ([]any, error) {
	for n, began := first, time.Now(); ; n++ {
		c := client{gateway: t.options.Gateways[n%len(t.options.Gateways)]}
		replies, err := c.call(commands...)
		c.hangUp()
		if err == nil || time.Since(began) > t.options.Patience {
			return replies, err
		}
		time.Sleep(retryPause)
	}
}
