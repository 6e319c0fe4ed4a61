package engine

import (
	"fmt"
	"strings"

	"holdout/internal/engine/command"
	"holdout/internal/posting"
)

// While expiry is paused, clients send again the writes that a restore or a forced recovery has given up. Each of those
// succeeded once. It can fail now only because something that came before it is still missing: another write, or an expiry.
// The exception is a part of a MULTI or a script that was refused the first time too. Nothing here can tell that from a part
// that had succeeded, so it waits as well: see journal/bug-script-with-a-fallback-cannot-be-sent-again.md.
//
// Invariant: while expiry is paused, no refusal spends an id. The command is postponed instead: it is undone
// whole, be it a MULTI or a script, and answered UNAVAILABLE.
//
// Only the clients know the original order, so each must wait at a postponed command. For one that goes on, as a pipeline
// does, the leader also postpones the commands that would shut a postponed one out or miss its money. It does not hold
// back other payments, since the postponed command may be waiting for just those.

// postpone has the running command undone. The first reason stands, since the later ones may follow from it.
func (m *machine) postpone(reason string) {
	if m.resending.reason == "" {
		m.resending.reason = reason
	}
}

// unlessResending passes a refusal on, and postpones the running command if expiry is paused.
// The reason leaves out the refusal's code, which a client might search for and take as final.
func (m *machine) unlessResending(refusal Reply) Reply {
	if m.expiryPaused {
		_, reason, _ := strings.Cut(string(refusal.Text), " ")
		m.postpone(reason)
	}
	return refusal
}

func replyPostponed(reason string) Reply {
	return Error("UNAVAILABLE this may depend on money in holds or on a write that is yet to be sent again, " +
		"so it stays undecided until it can run or an operator runs `holdout resume-expiry`: " + reason)
}

// resending is what a leader knows of the commands that it has postponed. It is not in the log.
type resending struct {
	reason   string    // why the running command is postponed, if it is
	attempts []attempt // of the running command

	turns  int                   // counts the commands that have run
	byID   map[string]*postponed // those that are still undecided
	queues map[queueKey][]*postponed
	bytes  int // that have been added to byID and queues
}

// maxPostponedBytes bounds that memory. Past it, whatever could overtake a postponed command waits until expiry is resumed.
const maxPostponedBytes = 64 << 20

// attempt is a command with an id, alone or as a part of a MULTI or a script.
type attempt struct {
	id     string
	queues []queueKey // in which it waits if it is postponed
}

type postponed struct {
	id      string
	turn    int // the parts of one MULTI or script share theirs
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
	grantsHold
)

// noteAttempt is called for each command that runs while expiry is paused.
func (r *resending) noteAttempt(o command.Operation) {
	if o.Code.Ids() == 0 || o.Code == command.OpLookup {
		return
	}
	a := attempt{id: string(o.Keys.Bytes())}
	if o.Code == command.OpHold {
		a.queues = append(a.queues, queueKey{grantsHold, a.id})
	}
	for o.Keys.Left > 0 {
		if key := string(o.Keys.Bytes()); o.Code == command.OpAlter {
			a.queues = append(a.queues, queueKey{altersAccount, key})
		} else if key[0] == NamespaceAccount {
			a.queues = append(a.queues, queueKey{usesAccount, key})
		}
	}
	r.attempts = append(r.attempts, a)
}

// concludeAttempts updates the queues after a client's command has run or has been undone.
func (m *machine) concludeAttempts() {
	r := &m.resending
	r.turns++
	for _, a := range r.attempts {
		switch p, decided := r.byID[a.id], m.recall([]byte(a.id), new(decision)); {
		case p != nil && decided:
			p.decided = true
			delete(r.byID, a.id)
		case p == nil && !decided && r.reason != "" && r.bytes <= maxPostponedBytes:
			r.enqueue(a)
		}
	}
}

func (r *resending) enqueue(a attempt) {
	const entryBytes = 64
	if r.byID == nil {
		r.byID, r.queues = map[string]*postponed{}, map[queueKey][]*postponed{}
	}
	p := &postponed{id: a.id, turn: r.turns}
	r.byID[a.id], r.bytes = p, r.bytes+entryBytes+len(a.id)
	for _, q := range a.queues {
		r.queues[q], r.bytes = append(r.queues[q], p), r.bytes+entryBytes+len(q.key)
	}
}

// waitBehind postpones the running command if one that was postponed before it has a claim on a key.
func (m *machine) waitBehind(c claim, key []byte) {
	if !m.expiryPaused {
		return
	}
	r, q := &m.resending, queueKey{c, string(key)}
	for len(r.queues[q]) > 0 && r.queues[q][0].decided {
		r.queues[q] = r.queues[q][1:]
	}
	own := r.byID[r.attempts[len(r.attempts)-1].id]
	if queue := r.queues[q]; len(queue) > 0 && (own == nil || c == grantsHold || queue[0].turn < own.turn) { // a RELEASE has the id of its HOLD
		m.postpone(fmt.Sprintf("it must not overtake the command with the id %q", shownName([]byte(queue[0].id))))
	} else if r.bytes > maxPostponedBytes {
		m.postpone("too many commands are undecided to tell whether it would overtake one")
	}
}

// restricts reports whether new terms may forbid a payment that the old ones allow.
func restricts(old, altered *posting.Terms) bool {
	return altered.State > old.State || !altered.Unlimited && (old.Unlimited || altered.Floor > old.Floor)
}
