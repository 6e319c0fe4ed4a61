package engine

import (
	"encoding/binary"
	"strconv"
	"unsafe"

	"holdout/internal/engine/command"
	"holdout/internal/engine/money"
	"holdout/internal/engine/overlay"
	"holdout/internal/engine/schema"
	"holdout/internal/engine/writeset"
)

// load reads the account under a key into a, and reports whether it exists. It also sets the key's hashes.
func (m *machine) load(key []byte, hashes *overlay.Key, a *money.Account) bool {
	found, latest, record, fetched := m.find(key)
	mustBeFetched(key, fetched)
	*hashes = found
	return m.loadFound(key, latest, record, a)
}

// loadFound is load for an account's latest version in the overlay, or else for its record in the base.
func (m *machine) loadFound(key []byte, latest overlay.Position, record []byte, a *money.Account) bool {
	if latest != 0 {
		if m.changes.TypedAccountAt(latest, a) {
			a.Name = key[1:]
			return true
		}
		record = m.changes.RecordAt(latest)
	}
	if record != nil {
		schema.DecodeAccount(key, record, a)
	}
	return record != nil
}

// putAccount writes an account that the posting with a number has changed.
func (m *machine) putAccount(hashes *overlay.Key, a *money.Account, number uint64) *overlay.Account {
	keyBytes, size := 1+len(a.Name), schema.ChargedAccountBytes(&a.Balances)
	m.meter.copied += keyBytes + size + writeset.TypedFreeBytes
	v := m.changes.PutTyped(m.changes.Overlay.LinkOf(*hashes), overlay.KindAccount, keyBytes, size).Account()
	v.Available, v.Held, v.Posting = a.Available, a.Held, number
	v.Terms = a.Terms
	if v.HasLimits = a.Limits.Any(); v.HasLimits {
		m.changes.Overlay.SetLimits(&a.Limits)
	}
	return v
}

// inspect is load for a command that shows the balances.
func (m *machine) inspect(key []byte, a *money.Account) bool {
	exists := m.loadFound(key, 0, m.read(key), a)
	// A script may refuse a payment on its own. But one that captures a hold must be able to run before expiry is resumed.
	if exists && a.Held > 0 && m.meter.inScript {
		m.dependOnHolds(a)
	}
	return exists
}

func (m *machine) balance(keys command.List) Reply {
	if m.packsBalances {
		return m.packBalances(keys)
	}
	n := keys.Left
	all := make([]Reply, 3*n) // the pairs follow the list, to allocate once
	var a money.Account
	for i := range n {
		if m.inspect(keys.Bytes(), &a) {
			pair := all[n+2*i:][:2:2]
			pair[0], pair[1] = Integer(a.Available), Integer(a.Held)
			all[i] = Array(pair...)
		}
	}
	return Array(all[:n:n]...)
}

// packedBalanceBytes are a byte that says whether the account exists, its available amount and its held amount.
const packedBalanceBytes = 1 + 8 + 8

func (m *machine) packBalances(keys command.List) Reply {
	packed := make([]byte, packedBalanceBytes*keys.Left)
	var a money.Account
	for rest := packed; len(rest) > 0; rest = rest[packedBalanceBytes:] {
		if m.inspect(keys.Bytes(), &a) {
			rest[0] = 1
			binary.LittleEndian.PutUint64(rest[1:], uint64(a.Available))
			binary.LittleEndian.PutUint64(rest[9:], uint64(a.Held))
		}
	}
	return Bulk(packed)
}

// NextPackedBalance takes the first account from a reply of EvaluatePacked.
func NextPackedBalance(packed []byte) (available, held int64, exists bool, rest []byte) {
	return int64(binary.LittleEndian.Uint64(packed[1:])), int64(binary.LittleEndian.Uint64(packed[9:])), packed[0] == 1, packed[packedBalanceBytes:]
}

// describeAccount answers ACCOUNT.
func (m *machine) describeAccount(key []byte) Reply {
	var a money.Account
	if !m.inspect(key, &a) {
		return Nil()
	}
	p := moneyOf(&a)
	p.bytes("floor", a.Terms.AppendFloor(nil))
	p.text("state", a.Terms.State.String())
	m.listLimits(&p, &a.Limits)
	return Map(p.pairs...)
}

func moneyOf(a *money.Account) fieldList {
	p := newFieldList(5)
	p.number("available", a.Available)
	p.number("held", a.Held)
	p.text("asset", string(a.Terms.Asset.Bytes()))
	return p
}

// fieldList builds the pairs of a reply in which all values are strings, as in a Redis hash.
type fieldList struct {
	pairs []Reply
	texts []byte // has the values that it has made
}

func newFieldList(pairs int) fieldList {
	return fieldList{make([]Reply, 0, 2*pairs), make([]byte, 0, 8*pairs)}
}

// bytes shares the memory of the name, as no reply's text is ever changed.
func (l *fieldList) bytes(name string, value []byte) {
	l.pairs = append(l.pairs, Bulk(unsafe.Slice(unsafe.StringData(name), len(name))), Bulk(value))
}

// appended takes texts, with the value appended.
func (l *fieldList) appended(name string, texts []byte) {
	l.bytes(name, texts[len(l.texts):len(texts):len(texts)])
	l.texts = texts
}

func (l *fieldList) text(name, value string)     { l.appended(name, append(l.texts, value...)) }
func (l *fieldList) number(name string, n int64) { l.appended(name, strconv.AppendInt(l.texts, n, 10)) }

// ACCOUNT with AT is answered from postings, outside the machine. Its answer travels as the account's record, with the balances of the moment.

// PastAccountReply is the reply to ACCOUNT with AT. It has no floor and no state, which may have been altered since.
func PastAccountReply(key, record []byte) Reply {
	a, _ := schema.AccountOf(key, record)
	return Map(moneyOf(&a).pairs...)
}
