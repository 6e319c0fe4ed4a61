package engine

import (
	"bytes"
	"fmt"
	"slices"

	"holdout/internal/engine/command"
	"holdout/internal/engine/schema"
)

// Transaction joins the commands between MULTI and EXEC, which must not be
// transactions. Its reply is an array of theirs, or KindNilArray if a watched
// key or account has changed. One that passes the limits becomes a Constant error.
func Transaction(cmds []Command, watches []Watch) Command {
	d := command.Draft{Code: command.OpExec, Flags: command.FlagReadOnly, Values: make([][]byte, len(cmds))}
	weight, size, carried := 0, 0, 0
	for i, c := range cmds {
		if cmds[0].IsResend() {
			c = c.Resent()
		}
		d.Values[i] = c.Body
		weight, size, carried = weight+c.Weight(), size+c.Size(), carried+c.Carried()
		if !c.ReadOnly() {
			d.Flags = 0
		}
	}
	addWatches(&d, watches)
	switch {
	case weight > MaxWeight || len(watches) > MaxWeight:
		return Constant(Error(ErrTooHeavy.Error()))
	case size > MaxBytes:
		return Constant(Error(ErrTooLarge.Error()))
	case carried > MaxLogBytes && !d.Flags.Has(command.FlagReadOnly):
		return Constant(command.ReplyTooCostly)
	}
	return d.Pack()
}

// exec runs all the commands under one stamp. One that fails does not undo the others, except by NOPERM or in a RESEND.
func (m *machine) exec(o command.Operation) Reply {
	if failed, known := m.watchFailed(o); !known {
		return Need{}.Deferral()
	} else if failed {
		return Reply{Kind: KindNilArray}
	}
	if o.Resends() {
		return m.resend(o.Values, o.ResendsAt())
	}
	replies := make([]Reply, o.Values.Left)
	for i := 0; i < len(replies) && !m.mustStop(); i++ {
		if m.execute(o.Values.Bytes(), &replies[i]); IsNOPERM(&replies[i]) {
			m.discard("MULTI", i, &replies[i])
		}
	}
	return Array(replies...)
}

// discardedFormat is the error of a transaction that one of its commands has undone.
const discardedFormat = "%s nothing of the %s took effect, because command %d of its MULTI got: "

// discard has the running transaction undone, for the failure of its command number i.
func (m *machine) discard(what string, i int, failure *Reply) {
	code := "ERR"
	if IsNOPERM(failure) {
		code = "NOPERM"
	}
	m.resending.undo(fmt.Sprintf(discardedFormat, code, what, i+1) + string(failure.Text))
}

// IsNOPERM reports whether a command was refused for lack of a right.
func IsNOPERM(reply *Reply) bool {
	return reply.Kind == KindError && bytes.HasPrefix(reply.Text, []byte("NOPERM "))
}

// Culprit gives the part of a transaction that its error blames. For any other command or error it gives c.
func Culprit(c Command, failure *Reply) Command {
	var number int
	if c.Code() == command.OpExec {
		fmt.Sscanf(string(failure.Text), discardedFormat, new(string), new(string), &number) // any other text leaves the number at zero
	}
	for parts := c.Unpack().Values; number > 0 && parts.Left > 0; number-- {
		c = Command{Body: parts.Bytes()}
	}
	return c
}

// A transaction carries what its WATCHes saw, so they survive a failover. From format.Sixth it need not wait for that: it may
// refer to a WATCH that is ahead of it in its chain. The executor keeps what the latest of those saw, in memory only.
//
// Invariant: a reference is followed only within its chain. A gateway that takes a WATCH back begins a new chain, so
// the run that is found is the one whose reply counts. If none is found, the transaction is deferred, and is sent again with that reply.

// Watch is a name that a connection watches, with what its WATCH saw.
type Watch struct {
	Key     []byte // as the client gave it to a WATCH that Parse accepted
	Since   Time   // EXEC fails if the key was changed later
	Account int64  // EXEC fails if the account of that name has another accountDigest; zero if it is not watched
}

// WatchAhead refers to name number i of the WATCH with a token, whose reply has yet to come.
func WatchAhead(token int64, i int, name []byte) Watch {
	return Watch{Key: name, Since: Time(-token), Account: int64(1 + i)}
}

// WatchOf takes from the reply to a WATCH what it saw of its name number i. It reports false if there is no such thing.
func WatchOf(reply Reply, i int, name []byte) (Watch, bool) {
	if reply.Kind == KindArray && 1+i < len(reply.Items) {
		return Watch{Key: name, Since: Time(reply.Items[0].Int), Account: reply.Items[1+i].Int}, true
	}
	return Watch{Key: name, Since: Time(reply.Int)}, reply.Kind == KindInteger
}

// accountDigest is that of the account that has the same name as a client key.
func (m *machine) accountDigest(key []byte) int64 {
	return schema.AccountDigest(m.read(schema.SiblingKey(NamespaceAccount, key)))
}

// watch answers with the time or, if accounts are watched too, with an array of the time and their digests.
func (m *machine) watch(o command.Operation) Reply {
	if m.present > m.now { // a key that has expired meanwhile must not count as changed after the WATCH
		m.countLive(o.Keys)
	}
	since := Integer(int64(m.now))
	if !o.WatchesAccounts() {
		return since
	}
	seen := append(make([]Reply, 0, 1+o.Keys.Left), since)
	for o.Keys.Left > 0 {
		seen = append(seen, Integer(m.accountDigest(o.Keys.Bytes())))
	}
	if o.Numbers.Left > 0 && m.ledger != nil && m.chain != 0 {
		m.ledger.watches.add(watchID{o.Numbers.Number(), m.chain}, seen)
	}
	return Array(seen...)
}

// addWatches puts watches into the draft of a transaction.
func addWatches(d *command.Draft, watches []Watch) {
	if slices.ContainsFunc(watches, func(w Watch) bool { return w.Account != 0 }) {
		d.Flags |= command.FlagAccounts
	}
	for _, w := range watches {
		d.Names, d.Numbers = append(d.Names, w.Key), append(d.Numbers, int64(w.Since))
		if d.Flags.Has(command.FlagAccounts) {
			d.Numbers = append(d.Numbers, w.Account)
		}
	}
}

// Rewatched is a transaction with other watches.
func Rewatched(c Command, watches []Watch) Command {
	o := c.Unpack()
	d := command.Draft{Code: command.OpExec, Flags: o.Flags &^ command.FlagAccounts, Values: make([][]byte, o.Values.Left)}
	for i := range d.Values {
		d.Values[i] = o.Values.Bytes()
	}
	addWatches(&d, watches)
	c.Body = d.Pack().Body
	return c
}

// watchFailed reports whether anything that a transaction watches has changed, unless it refers to a WATCH that is not known.
func (m *machine) watchFailed(o command.Operation) (failed, known bool) {
	for o.Keys.Left > 0 {
		w := Watch{Key: o.Keys.Bytes(), Since: Time(o.Numbers.Number())}
		if o.WatchesAccounts() {
			w.Account = o.Numbers.Number()
		}
		if w.Since < 0 && (m.ledger == nil || !m.ledger.watches.follow(&w, m.chain)) {
			return false, false
		}
		if m.changedSince(w.Key, w.Since) || w.Account != 0 && w.Account != m.accountDigest(w.Key) {
			return true, true
		}
	}
	return false, true
}

// changedSince may err towards true, in one case: the key has no record, and
// the watch is so old that a tombstone could have come and gone.
func (m *machine) changedSince(key []byte, since Time) bool {
	if it := m.item(key); it.Changed != 0 {
		return it.Changed > since
	}
	return m.now >= since.Add(schema.TombstoneLife)
}

// recentWatches has what the latest WATCHes with tokens saw: the time, and then the digest of each account.
type recentWatches struct {
	seen    map[watchID][]int64
	order   []watchID
	numbers int // in all
}

type watchID struct {
	token int64
	chain uint64
}

// watchedNumbersKept has room for three WATCHes of the most names, or for 16,000 of one name in under 2 MiB.
const watchedNumbersKept = 32 << 10

func (r *recentWatches) add(id watchID, reply []Reply) {
	if r.seen == nil {
		r.seen = map[watchID][]int64{}
	}
	if r.seen[id] == nil { // a command that was parked runs again
		r.order = append(r.order, id)
	}
	seen := make([]int64, len(reply))
	for i := range reply {
		seen[i] = reply[i].Int
	}
	r.numbers += len(seen) - len(r.seen[id])
	for r.seen[id] = seen; r.numbers > watchedNumbersKept; r.order = r.order[1:] {
		r.numbers -= len(r.seen[r.order[0]])
		delete(r.seen, r.order[0])
	}
}

// follow puts what was seen in the place of a WatchAhead, and reports whether it could.
func (r *recentWatches) follow(w *Watch, chain uint64) bool {
	seen := r.seen[watchID{-int64(w.Since), chain}]
	if uint64(w.Account) >= uint64(len(seen)) {
		return false
	}
	if w.Since = Time(seen[0]); w.Account != 0 {
		w.Account = seen[w.Account]
	}
	return true
}
