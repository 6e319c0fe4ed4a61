package main

import (
	"math/rand/v2"
	"strconv"
	"sync/atomic"
)

// The flood is too much to record, so its accounts come in pairs whose whole life is known beforehand.
// A pair takes numbered steps, each only after the last was acknowledged. So a write has one right reply,
// and a read tells how many steps it has seen.

const (
	pairOpening = 1 << 40
	merchants   = 10
)

// A pair is a payer and a payee, and how far they have come.
type pair struct {
	number int
	sent   atomic.Int32 // no reply may show more steps
	known  atomic.Int32 // some reply has shown so many, and no later request may get fewer
}

// A fifth of the pairs pay a merchant, and a fifth pay in two steps: a hold, and its capture.
func (p *pair) paysMerchant() bool { return p.number%5 == 0 }
func (p *pair) holds() bool        { return p.number%5 == 1 }
func (p *pair) amount() int64      { return int64(1 + p.number%97) }
func (p *pair) payer() string      { return "payer:" + strconv.Itoa(p.number) }

func (p *pair) payee() string {
	if p.paysMerchant() {
		return "merchant:" + strconv.Itoa(p.number/5%merchants)
	}
	return "payee:" + strconv.Itoa(p.number)
}

// id looks random, as real ones do, so that the stores cannot append them in order.
func (p *pair) id(step int32) string {
	if p.holds() {
		step -= step % 2
	}
	var scrambler rand.PCG
	scrambler.Seed(uint64(p.number), uint64(step))
	return strconv.FormatUint(scrambler.Uint64(), 36) + "-" + strconv.FormatInt(int64(p.number)<<20|int64(step), 36)
}

// step is the command of that number, counted from 0, and its only right reply.
func (p *pair) step(n int32) (command, int64) {
	name := "TRANSFER"
	if p.holds() {
		if name = "HOLD"; n%2 == 1 {
			return command{"CAPTURE", p.id(n)}, p.amount()
		}
	}
	available, _, _ := p.after(n + 1)
	return command{name, p.id(n), p.payer(), p.payee(), strconv.FormatInt(p.amount(), 10)}, available
}

// after is what so many steps leave.
func (p *pair) after(steps int32) (available, held, paid int64) {
	if paid = int64(steps) * p.amount(); p.holds() {
		held, paid = int64(steps%2)*p.amount(), int64(steps/2)*p.amount()
	}
	return pairOpening - held - paid, held, paid
}

// stepsIn reads the reply to BALANCE of the payer, or of both. It is -1 if no number of steps leaves that.
func (p *pair) stepsIn(r reply) int32 {
	if len(r.Items) == 0 || len(r.Items[0].Items) != 2 {
		return -1
	}
	has, holding := r.Items[0].Items[0].number(), r.Items[0].Items[1].number()
	steps := int32((pairOpening - has) / p.amount())
	if p.holds() {
		steps = 2*steps - int32(holding/p.amount())
	}
	available, held, paid := p.after(steps)
	if has != available || holding != held || len(r.Items) == 2 && !hasExactly(r.Items[1], paid) {
		return -1
	}
	return steps
}

func hasExactly(balance reply, available int64) bool {
	return len(balance.Items) == 2 && balance.Items[0].number() == available && balance.Items[1].number() == 0
}

func (p *pair) learn(steps int32) {
	for old := p.known.Load(); old < steps && !p.known.CompareAndSwap(old, steps); old = p.known.Load() {
	}
}

// A question is a request about a pair, with what was known before it was sent.
type question struct {
	*pair
	write bool
	steps int32 // the number of the step, or the least that a read may see
}

// judge reports whether a definite reply is right, and learns from it.
func (q question) judge(r reply) bool {
	if !q.write {
		seen := q.stepsIn(r)
		if seen < q.steps || seen > q.sent.Load() {
			return false
		}
		q.learn(seen)
		return true
	}
	_, want := q.step(q.steps)
	q.learn(q.steps + 1)
	return r.Kind == ':' && r.number() == want
}

// command asks for both accounts in a twentieth of all reads, and then they must be of one instant.
func (q question) command(r *rand.Rand) command {
	switch {
	case q.write:
		c, _ := q.step(q.steps)
		return c
	case r.IntN(16) == 0 && !q.paysMerchant():
		return command{"BALANCE", q.payer(), q.payee()}
	}
	return command{"BALANCE", q.payer()}
}
