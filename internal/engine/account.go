package engine

import (
	"encoding/binary"
	"strconv"

	"holdout/internal/codec"
	"holdout/internal/engine/command"
	"holdout/internal/engine/money"
	"holdout/internal/engine/overlay"
	"holdout/internal/posting"
)

// The record of an account is whether it is unlimited, its available and its held. Since format.Third a field follows:
//
//	field = version, [flags, [floor], [limits], asset]
//
// The version is the number of the last posting that changed the account. It makes every record
// differ from all earlier ones, which WATCH relies on. A posting thus has all that the record needs.
const ledgerTag = 1

// The bits of the flags, above the posting.State. All are zero for most accounts, and are then left out.
const (
	termsStateMask = 3
	termsPredates  = 1 << 2
	termsAltered   = 1 << 3 // it is unlimited and was not opened so, or the reverse
	termsFloor     = 1 << 4
	termsLimits    = 1 << 5 // since format.Fifth
)

// decodeAccount fills in a from a record, which must not be nil. The version is zero for a record from before format.Third.
func decodeAccount(key, record []byte, a *money.Account) (version uint64) {
	// Every payment decodes two of these, so it is done without a codec.Reader, which takes three times as long.
	available, at := codec.IntAt(record, 1)
	held, at := codec.IntAt(record, at)
	if at > len(record) {
		panicMalformed(key, record)
	}
	t := &a.Terms
	a.Name, a.Available, a.Held, *t, a.Limits = key[1:], available, held, posting.Terms{}, posting.Limits{}
	t.Unlimited, t.OpenedUnlimited, t.Predates = record[0] != 0, record[0] != 0, at == len(record)
	if at == len(record) {
		return 0
	}
	field := codec.FinalShortField(record[at:], ledgerTag)
	if version, at = codec.UintAt(field, 0); at > len(field) {
		panicMalformed(key, record)
	}
	if at < len(field) && !readTerms(field[at:], a) {
		panicMalformed(key, record)
	}
	return version
}

func readTerms(b []byte, a *money.Account) (ok bool) {
	flags, t, at := b[0], &a.Terms, 1
	t.State, t.Predates, t.OpenedUnlimited = posting.State(flags&termsStateMask), flags&termsPredates != 0, t.Unlimited != (flags&termsAltered != 0)
	if flags&termsFloor != 0 {
		t.Floor, at = codec.IntAt(b, at)
	}
	if flags&termsLimits != 0 {
		at = a.Limits.ReadAt(b, at)
	}
	if at > len(b) || flags >= 2*termsLimits {
		return false
	}
	t.Asset, ok = posting.AssetOf(b[at:])
	return ok
}

func appendAccount(b []byte, a *money.Account, version uint64) []byte {
	t := &a.Terms
	b = codec.AppendInt(codec.AppendInt(codec.AppendBool(b, t.Unlimited), a.Available), a.Held)
	if version == 0 {
		return b
	}
	field, flags := codec.AppendUint(codec.BeginSoleField(b, ledgerTag), version), byte(t.State)
	if t.Predates {
		flags |= termsPredates
	}
	if t.Unlimited != t.OpenedUnlimited {
		flags |= termsAltered
	}
	if t.Floor != 0 {
		flags |= termsFloor
	}
	if a.Limits.Any() {
		flags |= termsLimits
	}
	if asset := t.Asset.Bytes(); flags != 0 || len(asset) > 0 {
		if field = append(field, flags); flags&termsFloor != 0 {
			field = codec.AppendInt(field, t.Floor)
		}
		if flags&termsLimits != 0 {
			field = a.Limits.Append(field)
		}
		field = append(field, asset...)
	}
	return codec.EndSoleField(field, len(b))
}

// chargedAccountBytes is the length of the record that format.Second would have had.
func chargedAccountBytes(a *posting.Balances) int {
	return 1 + command.IntBytes(a.Available) + command.IntBytes(a.Held)
}

// load reads the account under at.key into a, and reports whether it exists. It fills in the rest of at.
func (m *machine) load(at *hashedKey, a *money.Account) bool {
	hashes, latest, record, fetched := m.find(at.key)
	mustBeFetched(at.key, fetched)
	at.hashes = hashes
	return m.loadFound(at.key, latest, record, a)
}

// loadFound is load for an account's latest version in the overlay, or else for its record in the base.
func (m *machine) loadFound(key []byte, latest overlay.Position, record []byte, a *money.Account) bool {
	if latest != 0 {
		if v := m.changes.overlay.At(latest); v.Kind == overlay.KindAccount {
			a.Name = key[1:]
			m.changes.accountAt(latest, v.Account(), a)
			return true
		}
		record = m.changes.recordAt(latest)
	}
	if record != nil {
		decodeAccount(key, record, a)
	}
	return record != nil
}

// putAccount writes an account that the posting with a number has changed.
func (m *machine) putAccount(at *hashedKey, a *money.Account, number uint64) {
	size := chargedAccountBytes(&a.Balances)
	m.meter.copied += len(at.key) + size + typedFreeBytes
	v := m.changes.putTyped(at.hashes, overlay.KindAccount, len(at.key), size).Account()
	v.Available, v.Held, v.Posting = a.Available, a.Held, number
	v.Terms = a.Terms
	if v.HasLimits = a.Limits.Any(); v.HasLimits {
		m.changes.overlay.SetLimits(&a.Limits)
	}
}

// inspect is load for a command that shows the balances.
func (m *machine) inspect(key []byte, a *money.Account) bool {
	exists := m.loadFound(key, 0, m.read(key), a)
	// A script may refuse a payment on its own. But one that captures a hold must be able to run before expiry is resumed.
	if exists && a.Held > 0 && m.meter.scripts {
		m.dependOnHolds()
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
	return Map(p...)
}

func moneyOf(a *money.Account) fieldList {
	p := make(fieldList, 0, 10)
	p.number("available", a.Available)
	p.number("held", a.Held)
	p.text("asset", string(a.Terms.Asset.Bytes()))
	return p
}

// fieldList builds the pairs of a reply in which all values are strings, as in a Redis hash.
type fieldList []Reply

func (l *fieldList) bytes(name string, value []byte) {
	*l = append(*l, Bulk([]byte(name)), Bulk(value))
}
func (l *fieldList) text(name, value string)     { l.bytes(name, []byte(value)) }
func (l *fieldList) number(name string, n int64) { l.bytes(name, strconv.AppendInt(nil, n, 10)) }
