package engine

import (
	"bytes"
	"fmt"

	"holdout/internal/codec"
	"holdout/internal/engine/money"
	"holdout/internal/format"
	"holdout/internal/posting"
)

// OPEN and ALTER, which set an account's terms.

// opening is the balance and the floor with which an account was opened. Only OPEN with STRICT reads it, so it is
// a record of its own, which payments need not carry. It never changes, and there is none if both numbers are zero.
type opening struct{ balance, floor int64 }

// allowed reports whether an account may be opened so. A balance may be negative down to the floor, if there is one.
func (o opening) allowed(unlimited bool) bool {
	if unlimited {
		return o.floor == 0
	}
	return o.balance >= min(o.floor, 0)
}

// siblingKey is the key that has the same name in another namespace.
func siblingKey(namespace byte, key []byte) []byte { return append([]byte{namespace}, key[1:]...) }

func decodeOpening(key, record []byte) opening {
	if record == nil {
		return opening{}
	}
	r := codec.NewReader(record)
	o := opening{balance: r.Int(), floor: r.Int()}
	mustBeWhole(r, key, record)
	return o
}

// openingOf gives the arguments of an OPEN. One that 1.1.0 would have accepted has neither a floor nor an asset.
func openingOf(o operation) (start opening, terms posting.Terms) {
	if start.balance = o.numbers.number(); o.numbers.left > 0 {
		start.floor = o.numbers.number()
		terms.Asset, _ = posting.AssetOf(o.values.bytes())
	}
	unlimited := o.flags.has(flagUnlimited)
	terms.Floor, terms.Unlimited, terms.OpenedUnlimited = start.floor, unlimited, unlimited
	return start, terms
}

func (m *machine) open(o operation) Reply {
	start, terms := openingOf(o)
	key, p := o.keys.bytes(), &m.ledger.posting
	if m.loadTo(key) {
		if o.flags.has(flagStrict) && !m.openedAlike(key, &p.To.Terms, start, &terms) {
			return Reply{Kind: KindError, Text: fmt.Appendf(nil, "EXISTS account %q was opened with another balance, floor or asset", shownName(key))}
		}
		return Integer(0)
	}
	p.To = money.Account{Name: key[1:], Terms: terms}
	m.begin(nil, nil)
	m.post(posting.Open, start.balance)
	m.concludeWithoutID()
	if start != (opening{}) && m.format >= format.Third {
		e := Effect{Key: siblingKey(NamespaceOpening, key), Value: codec.AppendInt(codec.AppendInt(nil, start.balance), start.floor)}
		m.store(e.Key, e.Value, 0, note{free: int32(e.Size())})
	}
	return Integer(1)
}

// openedAlike reports whether an account that now has some terms was opened as an OPEN asks.
func (m *machine) openedAlike(key []byte, now *posting.Terms, asked opening, terms *posting.Terms) bool {
	key = siblingKey(NamespaceOpening, key)
	was := decodeOpening(key, m.read(key))
	if now.Predates {
		was.balance = asked.balance // nobody knows
	}
	return was == asked && now.OpenedUnlimited == terms.Unlimited && bytes.Equal(now.Asset.Bytes(), terms.Asset.Bytes())
}

func (m *machine) alter(o *operation, arguments fingerprint) Reply {
	id := o.keys.bytes()
	var d decision
	if m.recall(id, &d) {
		return m.repeat(&d, arguments, list{})
	}
	d = decision{arguments: arguments, details: details{verb: verbAlter}}
	floor, state, a := o.numbers.number(), posting.State(o.numbers.number()), &m.ledger.posting.To
	if !m.loadTo(o.keys.bytes()) {
		return m.refuse(id, &d, money.Verdict{Refusal: money.NoAccount}, list{})
	}
	if o.flags.has(flagState) {
		if state == posting.StateClosed && !m.isEmpty(a) {
			return m.refuse(id, &d, money.Verdict{Refusal: money.NotEmpty}, list{})
		}
		a.Terms.State = state
	}
	if o.flags.has(flagFloor) {
		a.Terms.Floor, a.Terms.Unlimited = floor, o.flags.has(flagUnlimited)
	}
	d.number = m.begin(id, nil)
	m.post(posting.Alter, 0)
	d.state, d.result = statePosted, a.Available
	m.describe(&d, nil)
	m.conclude(id, &d, idWhole)
	return m.success(&d, false)
}
