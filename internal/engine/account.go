package engine

import (
	"encoding/binary"

	"holdout/internal/codec"
	"holdout/internal/format"
)

// account is the record of an account.
//
// Invariant: held is not negative, and available + held fits an int64. A credit
// is judged against that sum, not against available alone. So there is always
// room to return a hold, and a release or an expiry cannot fail.
type account struct {
	accountKind
	available int64
	held      int64
	version   uint64 // counts its changes since format.Third, for WATCH
}

// accountKind keeps an account at four fields, which is the most that the compiler holds in registers.
type accountKind struct{ exists, unlimited bool }

// versionTag is that of the record's only tagged field.
const versionTag = 1

var replyMoneyOverflow = Error("ERR a balance would overflow")

func (m *machine) account(key []byte) account { return decodeAccount(key, m.read(key)) }

func decodeAccount(key, record []byte) account {
	if record == nil {
		return account{}
	}
	r := codec.NewReader(record)
	a := account{accountKind: accountKind{exists: true, unlimited: r.Bool()}, available: r.Int(), held: r.Int(), version: r.SoleUintField(versionTag)}
	mustBeWhole(r, key, record)
	return a
}

func (m *machine) putAccount(key []byte, a account) {
	if a.exists && m.format >= format.Third {
		a.version++
	}
	var space [4 * binary.MaxVarintLen64]byte
	m.write(key, a.append(space[:0]), nil, 0)
}

func (a account) append(b []byte) []byte {
	b = codec.AppendInt(codec.AppendInt(codec.AppendBool(b, a.unlimited), a.available), a.held)
	return codec.AppendSoleUintField(b, versionTag, a.version)
}

func (a account) affords(amount int64) bool { return a.unlimited || a.available >= amount }

// The methods that move money report false on an overflow, and the account must then be discarded.

func (a *account) debit(amount int64) (ok bool) {
	a.available, ok = add(a.available, -amount)
	return ok
}

func (a *account) credit(amount int64) bool {
	_, ok := add(a.available+a.held, amount)
	a.available += amount
	return ok
}

func (a *account) reserve(amount int64) (ok bool) {
	a.held, ok = add(a.held, amount)
	return ok && a.debit(amount)
}

func (m *machine) open(key []byte, balance int64, unlimited bool) Reply {
	if m.read(key) != nil {
		return Integer(0)
	}
	m.putAccount(key, account{accountKind: accountKind{unlimited: unlimited}, available: balance})
	return Integer(1)
}

func (m *machine) balance(keys list) Reply {
	n := keys.left
	all := make([]Reply, 3*n) // the pairs follow the list, to allocate once
	for i := range n {
		if a := m.account(keys.bytes()); a.exists {
			pair := all[n+2*i:][:2:2]
			pair[0], pair[1] = Integer(a.available), Integer(a.held)
			all[i] = Array(pair...)
			// A script may refuse a payment on its own. But one that captures a hold must be able to run before expiry is resumed.
			if a.held > 0 && m.meter.scripts && !m.expiryPaused {
				m.dependOnHolds()
			}
		}
	}
	return Array(all[:n:n]...)
}
