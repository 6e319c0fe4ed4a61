package former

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
	if m.watchFailed(o) {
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

// Watch is a name that a connection watches, with what its WATCH saw.
type Watch struct {
	Key     []byte // as the client gave it to a WATCH that Parse accepted
	Since   Time   // EXEC fails if the key was changed later
	Account int64  // EXEC fails if the account of that name has another accountDigest; zero if it is not watched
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

// watchFailed reports whether anything that a transaction watches has changed.
func (m *machine) watchFailed(o command.Operation) bool {
	for o.Keys.Left > 0 {
		key := o.Keys.Bytes()
		if m.changedSince(key, Time(o.Numbers.Number())) {
			return true
		}
		if o.WatchesAccounts() {
			if seen := o.Numbers.Number(); seen != 0 && seen != m.accountDigest(key) {
				return true
			}
		}
	}
	return false
}

// changedSince may err towards true, in one case: the key has no record, and
// the watch is so old that a tombstone could have come and gone.
func (m *machine) changedSince(key []byte, since Time) bool {
	if it := m.item(key); it.Changed != 0 {
		return it.Changed > since
	}
	return m.now >= since.Add(schema.TombstoneLife)
}
