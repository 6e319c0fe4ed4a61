package oracle

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/anishathalye/porcupine"

	"holdout/internal/clock"
	"holdout/internal/lab/load"
)

const (
	// maxRoundOperations keeps a history short enough to search.
	maxRoundOperations = 600
	// maxUnsureOrders does the same for the ledger, where every order of such operations leaves another state.
	maxUnsureOrders = 4
	// recentIDs is how far back a client reaches for an id to repeat or settle.
	recentIDs     = 5
	roundPace     = 10 * time.Millisecond
	searchTimeout = time.Minute
	// never is when an operation without an outcome returns.
	never = math.MaxInt64
)

// rounds has clients at every gateway fight over the same few keys, accounts and
// ids. Each round takes fresh ones, so its history is judged alone and dropped.
//
// Readers have connections of their own. A client that also wrote would hang at a
// deposed leader with its first write, and never get to make the stale read.
type rounds struct {
	trial   *Trial
	contest Contest

	mu      sync.Mutex
	dice    *rand.Rand
	current *round
	count   int

	judging                  sync.WaitGroup
	judged, unsure, searches atomic.Int64 // operations, those without an outcome, and histories
}

// round is guarded by the mutex of rounds.
type round struct {
	prefix   string
	dice     *rand.Rand
	began    time.Duration // of its first operation
	unsure   [3]int        // of each history, the operations without an outcome
	payments []payment
	orders   []order
	begun    int
	underWay int
	// Keys, payments and the ledger's orders share no name, so each has its own, shorter search.
	histories [3][]porcupine.Operation
}

const (
	keyHistory = iota
	moneyHistory
	ledgerHistory
)

// part is what one client does.
type part struct {
	history int
	next    func(r *round, first bool) operation // first is true of the client's first step in r
}

var parts = []part{
	{keyHistory, func(r *round, _ bool) operation { return r.readKeys() }},
	{keyHistory, func(r *round, _ bool) operation { return r.writeKeys() }},
	{moneyHistory, func(r *round, _ bool) operation { return r.readAccounts() }},
	{moneyHistory, (*round).moveMoney},
}

func (r *round) moveMoney(first bool) operation {
	if first {
		return r.open()
	}
	if len(r.payments) == 0 || r.dice.IntN(2) == 0 {
		r.payments = append(r.payments, r.newPayment(len(r.payments)))
		return r.pay(r.payments[len(r.payments)-1])
	}
	p := r.payments[len(r.payments)-1-r.dice.IntN(min(len(r.payments), recentIDs))]
	if p.hold && r.dice.IntN(4) > 0 {
		return r.settle(p)
	}
	return r.pay(p)
}

func newRounds(t *Trial, c Contest) *rounds {
	rs := &rounds{trial: t, contest: c, dice: rand.New(rand.NewPCG(c.Seed, 0))}
	rs.advance()
	return rs
}

func (rs *rounds) advance() {
	old := rs.current
	rs.count++
	rs.current = &round{prefix: fmt.Sprintf("%s%d:", rs.trial.prefix, rs.count), dice: rs.dice}
	if old != nil {
		rs.closeIfOver(old)
	}
}

func (rs *rounds) closeIfOver(r *round) {
	if r != rs.current && r.underWay == 0 {
		rs.judging.Go(func() {
			for _, history := range r.histories {
				rs.search(history)
			}
		})
	}
}

// run plays until ctx ends. If hasLedger says so, it adds clients that send POST, ADJUST and ALTER, and read statements.
// That answer can take as long as an outage, so the other clients do not wait for it.
func (rs *rounds) run(ctx context.Context, hasLedger func() bool) {
	var clients sync.WaitGroup
	start := func(parts []part) {
		for _, gateway := range rs.contest.Gateways {
			for _, p := range parts {
				clients.Go(func() { rs.play(ctx, gateway, p) })
			}
		}
	}
	start(parts)
	if hasLedger() {
		start(ledgerParts)
	}
	clients.Wait()
	rs.advance()
	rs.judging.Wait()
}

// step is the input of a Porcupine operation. Its output is the answer as shown,
// or nil if there was none.
type step struct {
	operation
	entry string
}

func (rs *rounds) play(ctx context.Context, gateway load.Gateway, p part) {
	c := client{gateway: gateway, dial: rs.contest.Dial}
	defer c.hangUp()
	var last *round
	for rest := rs.contest.Pace; clock.Sleep(ctx, rest); {
		r, op := rs.begin(p, last)
		record := &porcupine.Operation{Input: step{op, gateway.Entry}, Call: int64(rs.trial.Now())}
		replies, err := c.call(op.commands...)
		switch last, rest = r, max(retryPause, rs.contest.Pace); {
		case err == nil && (p.history == keyHistory || rs.remembered(r)):
			record.Output, record.Return, rest = op.answerIn(replies), int64(rs.trial.Now()), rs.contest.Pace
		case op.readOnly || errors.Is(err, errNoEffect):
			record = nil
		default:
			record.Return = never
			rs.unsure.Add(1)
		}
		rs.end(r, p, record)
	}
}

// remembered reports whether the cluster is sure to know all of a round's ids still.
// After that, a repeat may rightly pay again, which the model does not allow for.
func (rs *rounds) remembered(r *round) bool {
	return rs.contest.IDRetention == 0 || rs.trial.Now()-r.began < rs.contest.IDRetention
}

func (rs *rounds) full(r *round) bool {
	old := rs.contest.IDRetention > 0 && r.begun > 0 && rs.trial.Now()-r.began > rs.contest.IDRetention/2
	vague := rs.contest.MaxUnsure > 0 && r.unsure[keyHistory]+r.unsure[moneyHistory] >= rs.contest.MaxUnsure || r.unsure[ledgerHistory] >= maxUnsureOrders
	return old || vague || r.begun == maxRoundOperations || len(r.payments) == roundIDs || len(r.orders) == roundIDs
}

func (rs *rounds) begin(p part, last *round) (*round, operation) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.full(rs.current) {
		rs.advance()
	}
	r := rs.current
	if r.begun++; r.begun == 1 {
		r.began = rs.trial.Now()
	}
	r.underWay++
	return r, p.next(r, r != last)
}

func (rs *rounds) end(r *round, p part, record *porcupine.Operation) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if record != nil {
		r.histories[p.history] = append(r.histories[p.history], *record)
		if record.Return == never {
			r.unsure[p.history]++
		}
	}
	r.underWay--
	rs.closeIfOver(r)
}

var contract = porcupine.Model{
	Init: func() any { return nil },
	Step: func(state, input, output any) (bool, any) {
		answer, next := input.(step).model(state)
		return output == nil || output == shown(answer), next
	},
}

func (rs *rounds) search(history []porcupine.Operation) {
	if len(history) == 0 {
		return
	}
	rs.judged.Add(int64(len(history)))
	rs.searches.Add(1)
	switch porcupine.CheckOperationsTimeout(contract, history, searchTimeout) {
	case porcupine.Illegal:
		rs.trial.docket.breach(Linearizable, "Porcupine", "no order explains %s", explain(history))
	case porcupine.Unknown:
		rs.trial.docket.doubt(Linearizable, "Porcupine gave up on the round that began at %.1f s", time.Duration(history[0].Call).Seconds())
	}
}

// explain names the earliest answer that cannot be given a place, after those
// that come last in the longest order that Porcupine found.
func explain(history []porcupine.Operation) string {
	_, info := porcupine.CheckOperationsVerbose(contract, history, searchTimeout)
	var longest []int
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	var left []porcupine.Operation
	for n, op := range history {
		if !slices.Contains(longest, n) {
			left = append(left, op)
		}
	}
	text := describe(slices.MinFunc(left, func(a, b porcupine.Operation) int { return cmp.Compare(a.Return, b.Return) }))
	for _, n := range slices.Backward(longest[max(len(longest)-2, 0):]) {
		text += ", after " + describe(history[n])
	}
	return text
}

func describe(op porcupine.Operation) string {
	s := op.Input.(step)
	commands := strings.Trim(shown(s.commands), "[]")
	if op.Return == never {
		return fmt.Sprintf("%s (at %s, from %.3f s, no outcome)", commands, s.entry, time.Duration(op.Call).Seconds())
	}
	return fmt.Sprintf("%s = %s (at %s, %v)", commands, op.Output, s.entry, Span{time.Duration(op.Call), time.Duration(op.Return)})
}

func (rs *rounds) judge() {
	rs.trial.docket.checkedIf(rs.judged.Load() > rs.unsure.Load(), Linearizable, "Porcupine searched %d histories of contended keys, accounts and ids: %d operations, %d of them without an outcome",
		rs.searches.Load(), rs.judged.Load(), rs.unsure.Load())
}
