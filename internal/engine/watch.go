package engine

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Watch is a name that a connection watches, with what its WATCH saw.
type Watch struct {
	Key     []byte // as the client gave it to a WATCH that Parse accepted
	Since   Time   // EXEC fails if the key was changed later
	Account int64  // EXEC fails if the account of that name has another accountDigest; zero if it is not watched
}

// WatchingAccounts turns a WATCH into one that also watches the accounts of its names. It needs format.Third.
func (c Command) WatchingAccounts() Command {
	c.body = slices.Clone(c.body)
	c.body[1] |= byte(flagAccounts)
	return c
}

// WatchOf takes from the reply to a WATCH what it saw of its name number i. It reports false if there is no such thing.
func WatchOf(reply Reply, i int, name []byte) (Watch, bool) {
	if reply.Kind == KindArray && 1+i < len(reply.Items) {
		return Watch{Key: name, Since: Time(reply.Items[0].Int), Account: reply.Items[1+i].Int}, true
	}
	return Watch{Key: name, Since: Time(reply.Int)}, reply.Kind == KindInteger
}

func (o *operation) watchesAccounts() bool {
	return (o.code == opWatch || o.code == opExec) && o.flags.has(flagAccounts)
}

// accountDigest stands for the record of the account that has the same name as a client key, or for its absence, and is never zero.
// The record has a version, so the digest changes even if the balance comes back to what it was.
func (m *machine) accountDigest(key []byte) int64 {
	return int64(xxhash.Sum64(m.read(siblingKey(NamespaceAccount, key))) | 1)
}

// watch answers with the time or, if accounts are watched too, with an array of the time and their digests.
func (m *machine) watch(o operation) Reply {
	if m.present > m.now { // a key that has expired meanwhile must not count as changed after the WATCH
		m.countLive(o.keys)
	}
	since := Integer(int64(m.now))
	if !o.watchesAccounts() {
		return since
	}
	seen := append(make([]Reply, 0, 1+o.keys.left), since)
	for o.keys.left > 0 {
		seen = append(seen, Integer(m.accountDigest(o.keys.bytes())))
	}
	return Array(seen...)
}

// addWatches puts watches into the draft of a transaction.
func addWatches(d *draft, watches []Watch) {
	if slices.ContainsFunc(watches, func(w Watch) bool { return w.Account != 0 }) {
		d.flags |= flagAccounts
	}
	for _, w := range watches {
		d.names, d.numbers = append(d.names, w.Key), append(d.numbers, int64(w.Since))
		if d.flags.has(flagAccounts) {
			d.numbers = append(d.numbers, w.Account)
		}
	}
}

// watchFailed reports whether anything that a transaction watches has changed.
func (m *machine) watchFailed(o operation) bool {
	for o.keys.left > 0 {
		key := o.keys.bytes()
		if m.changedSince(key, Time(o.numbers.number())) {
			return true
		}
		if o.watchesAccounts() {
			if seen := o.numbers.number(); seen != 0 && seen != m.accountDigest(key) {
				return true
			}
		}
	}
	return false
}

// changedSince may err towards true, in one case: the key has no record, and
// the watch is so old that a tombstone could have come and gone.
func (m *machine) changedSince(key []byte, since Time) bool {
	if it := m.item(key); it.changed != 0 {
		return it.changed > since
	}
	return m.now >= since.add(tombstoneLife)
}
