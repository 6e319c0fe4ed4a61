package engine

import (
	"cmp"
	"fmt"
	"slices"

	"holdout/internal/codec"
	"holdout/internal/engine/command"
	"holdout/internal/engine/money"
	"holdout/internal/posting"
)

// Only the clients know the original order of what they send again, so each must wait at a postponed command. For one
// that goes on, as a pipeline does, the leader also postpones the commands that would shut a postponed one out, take its
// money or miss it. It does not hold back other payments, since the postponed command may be waiting for just those.

// resending is the index of the waitlist's postponed commands. Its hashes are keyed with the cluster's secret.
type resending struct {
	reason   string    // why the running command is postponed, if it is
	attempts []attempt // of the running command
	stands   bool      // the running command has not been undone

	turns     int                     // counts the commands that have run
	byID      map[string]*postponed   // those that are still undecided
	byCommand map[uint64][]*postponed // the parts of each
	queues    map[queueKey][]*postponed
}

// attempt is a command with an id, alone or as a part of a MULTI or a script.
type attempt struct {
	id     string
	queues []queueKey // in which it waits if it is postponed
	needs  int64      // from the account of its claim awaitsExpiry, if it has one
}

type postponed struct {
	slotted
	attempt
	command    uint64 // the hash of the client's whole command
	turn, part int    // the parts of one MULTI or script share their turn
	decided    bool
}

func (p *postponed) appendRecord(b []byte) []byte {
	b = codec.AppendInt(codec.AppendBytes(append(b, recordPostponed), p.id), p.needs)
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, p.command), p.turn), p.part)
	for _, q := range p.queues {
		b = codec.AppendUint(append(b, byte(q.claim)), q.hash)
	}
	return b
}

func readPostponed(r *codec.Reader) *postponed {
	p := &postponed{attempt: attempt{id: r.Text(), needs: r.Int()}, command: r.Uint(), turn: int(r.Uint()), part: int(r.Uint())}
	for r.Len() > 0 {
		p.queues = append(p.queues, queueKey{claim(r.Byte()), r.Uint()})
	}
	return p
}

// queueKey selects the postponed commands that have one kind of claim on an account or an id.
type queueKey struct {
	claim claim
	hash  uint64 // of the key, so that long names make no large record
}

func (m *machine) queueOf(c claim, key []byte) queueKey { return queueKey{c, m.secret.Hash(key)} }

// claim is stored: add only at the end.
type claim uint8

const (
	usesAccount claim = iota
	altersAccount
	debitsAccount
	awaitsExpiry // the account can pay only with money that it has held
	grantsHold
)

// noteAttempt is called for each command that runs while expiry is paused.
func (m *machine) noteAttempt(o command.Operation) {
	if o.Code.Ids() == 0 || o.Code == command.OpLookup {
		return
	}
	id := o.Keys.Bytes()
	a := attempt{id: string(id)}
	switch o.Code {
	case command.OpHold:
		a.queues = append(a.queues, m.queueOf(grantsHold, id))
	case command.OpAlter:
		a.queues = append(a.queues, m.queueOf(altersAccount, o.Keys.Bytes()))
	case command.OpCapture:
		return // it claims nothing, and the id is that of its HOLD, which may yet need a place in the queues
	case command.OpPostHold, command.OpAdjust, command.OpPostRefund:
		o.Keys.Bytes()
	}
	for o.Keys.Left > 0 {
		from, to := o.Keys.Bytes(), o.Keys.Bytes()
		a.queues = append(a.queues, m.queueOf(debitsAccount, from), m.queueOf(usesAccount, from), m.queueOf(usesAccount, to))
	}
	m.resending.attempts = append(m.resending.attempts, a)
}

// orderDebit is called for each leg or hold that takes an amount of what the loaded payer has available, while expiry is paused.
//
// A forced leg may have left the payer below its floor, so no earlier debit could follow it. Any other leg waits only if it takes
// the money of a payment that lacks nothing but an expiry. One that lacks more may be waiting for what this leg sends round.
func (m *machine) orderDebit(amount int64, forced bool) {
	r, key, payer := &m.resending, m.ledger.from.key, &m.ledger.posting.From
	affords := func(balance, debit int64) bool { return money.Affords(&payer.Terms, balance, debit) }
	withHeld, own := payer.Available+payer.Held, &r.attempts[len(r.attempts)-1]
	switch first := r.first(m.queueOf(awaitsExpiry, key)); {
	case payer.Terms.Unlimited:
	case forced:
		m.waitBehind(debitsAccount, key)
	case !affords(payer.Available, amount):
		if affords(withHeld, amount) && own.needs == 0 {
			own.queues, own.needs = append(own.queues, m.queueOf(awaitsExpiry, key)), amount
		}
	case first != nil && affords(withHeld, first.needs) && !affords(withHeld-amount, first.needs):
		m.waitBehind(awaitsExpiry, key)
	}
}

// concludeAttempts updates the queues after a client's command has run or has been undone.
func (m *machine) concludeAttempts(c *Command) {
	r := &m.resending
	if r.reason == "" && len(r.byID) == 0 {
		return
	}
	hash := m.secret.Hash(c.Body)
	r.turns++
	for part, a := range r.attempts {
		switch p, decided := r.byID[a.id], m.recall([]byte(a.id), new(decision)); {
		case p != nil && decided:
			m.dequeue(p)
		case p == nil && !decided && r.reason != "" && !m.waitlist.incomplete():
			p = &postponed{attempt: a, command: hash, turn: r.turns, part: part}
			m.waitlist.add(p)
			m.enqueue(p)
		}
	}
	if r.stands { // a script may have taken another branch, and then nobody will send the ids of the first again
		for _, p := range r.byCommand[hash] {
			m.dequeue(p)
		}
		delete(r.byCommand, hash)
	}
}

func (m *machine) dequeue(p *postponed) {
	if !p.decided {
		p.decided = true
		delete(m.resending.byID, p.id)
		m.waitlist.remove(p)
	}
}

func (m *machine) enqueue(p *postponed) {
	const entryBytes = 64
	r := &m.resending
	if r.byID == nil {
		r.byID, r.byCommand, r.queues = map[string]*postponed{}, map[uint64][]*postponed{}, map[queueKey][]*postponed{}
	}
	r.byID[p.id], r.byCommand[p.command] = p, append(r.byCommand[p.command], p)
	for _, q := range p.queues {
		r.queues[q] = append(r.queues[q], p)
	}
	m.waitlist.bytes += (3+len(p.queues))*entryBytes + len(p.id)
}

func (m *machine) indexPostponed(all []*postponed) {
	m.resending = resending{}
	slices.SortFunc(all, func(a, b *postponed) int { return cmp.Or(a.turn-b.turn, a.part-b.part) })
	for _, p := range all {
		if !m.expiryPaused || m.resending.byID[p.id] != nil {
			m.waitlist.remove(p)
		} else {
			m.resending.turns, p.decided = p.turn, false
			m.enqueue(p)
		}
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
	first, own := r.first(m.queueOf(c, key)), r.byID[r.attempts[len(r.attempts)-1].id]
	if first != nil && (own == nil || c == grantsHold || first.turn < own.turn) { // a RELEASE has the id of its HOLD
		m.postpone(fmt.Sprintf("it must not overtake the command with the id %q", shownName([]byte(first.id))))
	} else if m.waitlist.incomplete() {
		m.postpone("too many commands are undecided to tell whether it would overtake one")
	}
}

// restricts reports whether new terms may forbid a payment that the old ones allow.
func restricts(old, altered *posting.Terms) bool {
	return altered.State > old.State || !altered.Unlimited && (old.Unlimited || altered.Floor > old.Floor)
}
