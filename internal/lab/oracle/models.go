package oracle

import (
	"fmt"
	"strconv"
)

// The models restate the contract for a single client. They share no code with
// the servers, so a mistake there is not repeated here.

// world is all that a round's clients can touch. Its zero value is a new round's.
type world struct {
	keys     [2]int64 // 0 is absent
	opened   bool
	accounts [roundAccounts]struct{ available, held int64 }
	ids      [roundIDs]decision
}

const (
	roundAccounts = 3
	roundIDs      = 48
	// Amounts are large for the balances, so that the order decides who is refused.
	roundBalance, roundMaxAmount = 100, 60
)

// decision is what has become of an id.
type decision struct {
	state idState
	first int16 // the payer's balance that it answered
}

type idState uint8

const (
	unused idState = iota
	posted
	noFunds
	noAccount
	held
	captured
	released
	forestalled // released before it was held
)

// operation is one step of a client.
type operation struct {
	commands []command // the last one's reply is the answer
	readOnly bool
	model    model
	// trim, if set, drops from a reply what the model cannot know, such as a time.
	trim func(reply any) any
}

// model gives the answer that some commands must get in a state, and the state that they leave. A new round's state is nil.
type model func(state any) (answer, next any)

// modelOf makes a model of a function that changes a state in place. The zero State must be a new round's.
func modelOf[State comparable](apply func(*State) any) model {
	return func(state any) (answer, next any) {
		s, _ := state.(State)
		answer = apply(&s)
		return answer, s
	}
}

func read[State comparable](answer func(*State) any, commands ...command) operation {
	return operation{commands: commands, readOnly: true, model: modelOf(answer)}
}

func write[State comparable](apply func(*State) any, commands ...command) operation {
	return operation{commands: commands, model: modelOf(apply)}
}

// answerIn gives the reply to the operation in the form that its model does.
func (op operation) answerIn(replies []any) string {
	reply := replies[len(replies)-1]
	if op.trim != nil {
		reply = op.trim(reply)
	}
	return shown(reply)
}

func (r *round) key(n int) string     { return r.prefix + "key" + strconv.Itoa(n) }
func (r *round) account(n int) string { return r.prefix + "account" + strconv.Itoa(n) }
func (r *round) id(n int) string      { return r.prefix + "id" + strconv.Itoa(n) }

func (w *world) get(key int) any {
	if w.keys[key] == 0 {
		return nil
	}
	return w.keys[key]
}

func (w *world) incr(key int) any {
	w.keys[key]++
	return w.keys[key]
}

func (r *round) readKeys() operation {
	return read(func(w *world) any { return []any{w.get(0), w.get(1)} }, command{"MGET", r.key(0), r.key(1)})
}

func (r *round) writeKeys() operation {
	key, value := r.dice.IntN(2), 1+r.dice.Int64N(1e9)
	switch r.dice.IntN(5) {
	case 0:
		return write(func(w *world) any { w.keys[key] = value; return "OK" }, command{"SET", r.key(key), value})
	case 1:
		return write(func(w *world) any { w.keys = [2]int64{value, value}; return "OK" }, command{"MSET", r.key(0), value, r.key(1), value})
	case 2:
		return write(func(w *world) any { old := w.get(key); w.keys[key] = 0; return old }, command{"GETDEL", r.key(key)})
	case 3:
		return write(func(w *world) any { return w.incr(key) }, command{"INCR", r.key(key)})
	}
	return write(func(w *world) any { return []any{w.incr(0), w.incr(1)} },
		command{"MULTI"}, command{"INCR", r.key(0)}, command{"INCR", r.key(1)}, command{"EXEC"})
}

func (r *round) open() operation {
	commands := []command{{"MULTI"}}
	for a := range roundAccounts {
		commands = append(commands, command{"OPEN", r.account(a), roundBalance})
	}
	return write(func(w *world) any {
		var answers []any
		for a := range w.accounts {
			if w.opened {
				answers = append(answers, 0)
			} else {
				answers, w.accounts[a].available = append(answers, 1), roundBalance
			}
		}
		w.opened = true
		return answers
	}, append(commands, command{"EXEC"})...)
}

func (r *round) readAccounts() operation {
	balance := command{"BALANCE"}
	for a := range roundAccounts {
		balance = append(balance, r.account(a))
	}
	return read(func(w *world) any {
		answers := make([]any, roundAccounts)
		for a, account := range w.accounts {
			if w.opened {
				answers[a] = []any{account.available, account.held}
			}
		}
		return answers
	}, balance)
}

// payment is what an id stands for, whichever client sends it.
type payment struct {
	id, from, to int
	amount       int64
	hold         bool
}

func (r *round) newPayment(id int) payment {
	from := r.dice.IntN(roundAccounts)
	to := (from + 1 + r.dice.IntN(roundAccounts-1)) % roundAccounts
	return payment{id, from, to, 1 + r.dice.Int64N(roundMaxAmount), r.dice.IntN(3) == 0}
}

func (r *round) pay(p payment) operation {
	name := "TRANSFER"
	if p.hold {
		name = "HOLD"
	}
	return write(p.send, command{name, r.id(p.id), r.account(p.from), r.account(p.to), p.amount})
}

func (r *round) settle(p payment) operation {
	if r.dice.IntN(2) == 0 {
		return write(p.capture, command{"CAPTURE", r.id(p.id)})
	}
	return write(p.release, command{"RELEASE", r.id(p.id)})
}

func (p payment) send(w *world) any {
	d, payer := &w.ids[p.id], &w.accounts[p.from]
	switch {
	case d.state != unused:
	case !w.opened:
		d.state = noAccount
	case payer.available < p.amount:
		d.state = noFunds
	case p.hold:
		payer.available, payer.held = payer.available-p.amount, payer.held+p.amount
		*d = decision{held, int16(payer.available)}
	default:
		payer.available -= p.amount
		w.accounts[p.to].available += p.amount
		*d = decision{posted, int16(payer.available)}
	}
	switch d.state {
	case noAccount:
		return "NOACCOUNT"
	case noFunds:
		return "NOFUNDS"
	case forestalled:
		return "SETTLED"
	}
	return d.first
}

func (p payment) capture(w *world) any { return p.close(w, captured, p.to) }

func (p payment) release(w *world) any {
	if d := &w.ids[p.id]; d.state == unused || d.state == forestalled {
		d.state = forestalled
		return 0
	}
	return p.close(w, released, p.from)
}

// close settles a hold in favour of one of its accounts.
func (p payment) close(w *world, outcome idState, gainer int) any {
	d := &w.ids[p.id]
	if d.state == held {
		w.accounts[p.from].held -= p.amount
		w.accounts[gainer].available += p.amount
		d.state = outcome
	}
	switch d.state {
	case outcome:
		return p.amount
	case captured, released, forestalled:
		return "SETTLED"
	}
	return "NOHOLD"
}

// shown puts a reply and a model's answer in the same form.
func shown(answer any) string { return fmt.Sprint(answer) }
