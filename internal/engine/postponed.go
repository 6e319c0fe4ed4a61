package engine

import (
	"fmt"
	"slices"

	"holdout/internal/engine/command"
	"holdout/internal/engine/money"
	"holdout/internal/posting"
)

// Only the clients know the original order of what they send again, so each must wait at a postponed command. For one
// that goes on, as a pipeline does, the leader also postpones the commands that would shut a postponed one out, take its
// money or miss it. It does not hold back other payments, since the postponed command may be waiting for just those.

// resending is what a leader knows of the commands that it has postponed. It is not in the log.
type resending struct {
	reason   string    // why the running command is postponed, if it is
	attempts []attempt // of the running command

	turns     int                     // counts the commands that have run
	byID      map[string]*postponed   // those that are still undecided
	byCommand map[uint64][]*postponed // by Command.Hash, the parts of each
	queues    map[queueKey][]*postponed
	bytes     int // that have been added to those
}

// maxPostponedBytes bounds that memory. Past it, whatever could overtake a postponed command waits until expiry is resumed.
const maxPostponedBytes = 64 << 20

// attempt is a command with an id, alone or as a part of a MULTI or a script.
type attempt struct {
	id     string
	queues []queueKey // in which it waits if it is postponed
	needs  int64      // from the account of its claim awaitsExpiry, if it has one
}

type postponed struct {
	id      string
	turn    int // the parts of one MULTI or script share theirs
	needs   int64
	decided bool
}

// queueKey selects the postponed commands that have one kind of claim on an account or an id.
type queueKey struct {
	claim claim
	key   string
}

type claim uint8

const (
	usesAccount claim = iota
	altersAccount
	debitsAccount
	awaitsExpiry // the account can pay only with money that it has held
	grantsHold
)

// noteAttempt is called for each command that runs while expiry is paused.
func (r *resending) noteAttempt(o command.Operation) {
	if o.Code.Ids() == 0 || o.Code == command.OpLookup {
		return
	}
	id := o.Keys.Bytes()
	a := attempt{id: string(id)}
	switch o.Code {
	case command.OpHold:
		a.queues = append(a.queues, queueKey{grantsHold, a.id})
	case command.OpAlter:
		a.queues = append(a.queues, queueKey{altersAccount, string(o.Keys.Bytes())})
	case command.OpCapture:
		return // it claims nothing, and the id is that of its HOLD, which may yet need a place in the queues
	case command.OpPostHold, command.OpAdjust, command.OpPostRefund:
		o.Keys.Bytes()
	}
	for o.Keys.Left > 0 {
		from, to := string(o.Keys.Bytes()), string(o.Keys.Bytes())
		a.queues = append(a.queues, queueKey{debitsAccount, from}, queueKey{usesAccount, from}, queueKey{usesAccount, to})
	}
	r.attempts = append(r.attempts, a)
}

// orderDebit is called for each leg or hold that takes an amount of what the loaded payer has available, while expiry is paused.
//
// A forced leg may have left the payer below its floor, so no earlier debit could follow it. Any other leg waits only if it takes
// the money of a payment that lacks nothing but an expiry. One that lacks more may be waiting for what this leg sends round.
func (m *machine) orderDebit(amount int64, forced bool) {
	r, key, payer := &m.resending, m.ledger.from.key, &m.ledger.posting.From
	affords := func(balance, debit int64) bool { return money.Affords(&payer.Terms, balance, debit) }
	withHeld, own := payer.Available+payer.Held, &r.attempts[len(r.attempts)-1]
	switch first := r.first(queueKey{awaitsExpiry, string(key)}); {
	case payer.Terms.Unlimited:
	case forced:
		m.waitBehind(debitsAccount, key)
	case !affords(payer.Available, amount):
		// The id of a HOLD cannot be given up, so a new one that deserves its refusal would hold others back for the whole pause.
		if affords(withHeld, amount) && own.needs == 0 && !slices.Contains(own.queues, queueKey{grantsHold, own.id}) {
			own.queues, own.needs = append(own.queues, queueKey{awaitsExpiry, string(key)}), amount
		}
	case first != nil && affords(withHeld, first.needs) && !affords(withHeld-amount, first.needs):
		m.waitBehind(awaitsExpiry, key)
	}
}

// concludeAttempts updates the queues after a client's command has run or has been undone.
func (m *machine) concludeAttempts(c *Command, undone bool) {
	r, hash := &m.resending, c.Hash()
	r.turns++
	for _, a := range r.attempts {
		switch p, decided := r.byID[a.id], m.recall([]byte(a.id), new(decision)); {
		case p != nil && decided:
			r.dequeue(p)
		case p == nil && !decided && r.reason != "" && r.bytes <= maxPostponedBytes:
			r.enqueue(a, hash)
		}
	}
	if !undone { // a script may have taken another branch, and then nobody will send the ids of the first again
		for _, p := range r.byCommand[hash] {
			r.dequeue(p)
		}
		delete(r.byCommand, hash)
	}
}

func (r *resending) dequeue(p *postponed) {
	if !p.decided {
		p.decided = true
		delete(r.byID, p.id)
	}
}

func (r *resending) enqueue(a attempt, command uint64) {
	const entryBytes = 64
	if r.byID == nil {
		r.byID, r.byCommand, r.queues = map[string]*postponed{}, map[uint64][]*postponed{}, map[queueKey][]*postponed{}
	}
	p := &postponed{id: a.id, turn: r.turns, needs: a.needs}
	r.byID[a.id], r.byCommand[command], r.bytes = p, append(r.byCommand[command], p), r.bytes+2*entryBytes+len(a.id)
	for _, q := range a.queues {
		r.queues[q], r.bytes = append(r.queues[q], p), r.bytes+entryBytes+len(q.key)
	}
}

// first gives the oldest undecided command of a queue, or nil.
func (r *resending) first(q queueKey) *postponed {
	for ; len(r.queues[q]) > 0; r.queues[q] = r.queues[q][1:] {
		if p := r.queues[q][0]; !p.decided {
			return p
		}
	}
	return nil
}

// waitBehind postpones the running command if one that was postponed before it has a claim on a key.
func (m *machine) waitBehind(c claim, key []byte) {
	if !m.expiryPaused {
		return
	}
	r := &m.resending
	first, own := r.first(queueKey{c, string(key)}), r.byID[r.attempts[len(r.attempts)-1].id]
	if first != nil && (own == nil || c == grantsHold || first.turn < own.turn) { // a RELEASE has the id of its HOLD
		m.postpone(fmt.Sprintf("it must not overtake the command with the id %q", shownName([]byte(first.id))))
	} else if r.bytes > maxPostponedBytes {
		m.postpone("too many commands are undecided to tell whether it would overtake one")
	}
}

// restricts reports whether new terms may forbid a payment that the old ones allow.
func restricts(old, altered *posting.Terms) bool {
	return altered.State > old.State || !altered.Unlimited && (old.Unlimited || altered.Floor > old.Floor)
}
