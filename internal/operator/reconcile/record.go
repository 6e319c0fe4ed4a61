package reconcile

import (
	"cmp"
	"fmt"
	"math/big"

	"holdout/internal/codec"
	"holdout/internal/operator/ledgerclient"
)

// Direction is the way in which a positive amount of the file moves money, as seen from the account of the Scope.
type Direction string

// The directions. Without an account there is none to compare.
const (
	Unknown Direction = ""
	Into    Direction = "in"
	OutOf   Direction = "out"
)

// An id has up to two records, under keys that differ in their last byte. A processor often lists a refund under the id of its payment.
func paymentKey(id string) string { return id + "\x00" }
func refundKey(id string) string  { return id + "\x01" }
func idOf(key string) string      { return key[:len(key)-1] }

// record is what both sides say of one id.
type record struct {
	line, repeatedAt int // in the file, or zero
	amount           int64
	currency         string
	corrections      bool // the rows so far only correct a payment that is in none of them
	optional         bool // see payment

	moved         *big.Int // in all, or into the one account; nil if the ledger moved nothing under this id
	paid          bool     // some posting had an amount above 0
	elsewhere     bool     // an optional row's id moved money in the period, but of another account or asset
	refund        bool
	asset         string
	severalAssets bool
	byOriginal    bool // the ledger's side is the refunds of this id, of which the file may list several
}

func (r record) encode() []byte {
	b := codec.AppendInt(codec.AppendUint(codec.AppendUint(nil, r.line), r.repeatedAt), r.amount)
	b = codec.AppendBytes(codec.AppendBytes(b, r.currency), r.asset)
	for _, flag := range []bool{r.corrections, r.optional, r.refund, r.severalAssets, r.byOriginal, r.paid, r.elsewhere} {
		b = codec.AppendBool(b, flag)
	}
	if r.moved != nil {
		b = r.moved.Append(b, 10)
	}
	return b
}

func decode(data []byte) (r record) {
	if data != nil {
		in := codec.NewReader(data)
		r = record{
			line: int(in.Uint()), repeatedAt: int(in.Uint()), amount: in.Int(), currency: in.Text(), asset: in.Text(),
			corrections: in.Bool(), optional: in.Bool(), refund: in.Bool(), severalAssets: in.Bool(), byOriginal: in.Bool(),
			paid: in.Bool(), elsewhere: in.Bool(),
		}
		r.moved, _ = new(big.Int).SetString(string(data[len(data)-in.Len():]), 10)
	}
	return r
}

func (p payment) key() string {
	if p.refund && !p.correction {
		return refundKey(p.id)
	}
	return paymentKey(p.id)
}

// addRow counts a row of the file. Refunds and corrections add up, and a payment that is repeated keeps its first amount.
func (r *record) addRow(p payment) (err error) {
	if r.line == 0 {
		r.line, r.amount, r.currency, r.corrections, r.optional = p.line, p.amount, p.currency, p.correction, p.optional
		return nil
	}
	corrects := p.correction || r.corrections
	r.corrections, r.optional = r.corrections && p.correction, r.optional && p.optional
	if !corrects {
		r.repeatedAt = cmp.Or(r.repeatedAt, p.line)
	}
	if !corrects && !p.refund {
		return nil
	}
	sum := r.amount + p.amount
	if sum > r.amount != (p.amount > 0) {
		return fmt.Errorf("line %d: the sum of its id's amounts does not fit in 64 bits", p.line)
	}
	r.amount = sum
	if r.currency, err = oneCurrency(r.currency, p.currency); err != nil {
		return fmt.Errorf("line %d: for the id of line %d, %w", p.line, r.line, err)
	}
	return nil
}

// add counts a payment, by how much it changed an account, or in full if that is empty.
// A leg of 0 matches a row of 0, but is no payment that the file must have, and its asset counts only while there is no other.
func (r *record) add(p *ledgerclient.Posting, account string) {
	if r.moved == nil {
		r.moved, r.asset = new(big.Int), p.Asset
	}
	if *p.Amount == 0 {
		return
	}
	if !r.paid {
		r.paid, r.asset = true, p.Asset
	}
	if account == "" || p.To == account {
		r.moved.Add(r.moved, big.NewInt(*p.Amount))
	}
	if account != "" && p.From == account {
		r.moved.Sub(r.moved, big.NewInt(*p.Amount))
	}
	r.refund, r.severalAssets = p.Refund != "", r.severalAssets || p.Asset != r.asset
}

// ledgerAmount is what the file should have for the id.
func (r record) ledgerAmount(d Direction) *big.Int {
	if d == OutOf || d == Unknown && r.refund {
		return new(big.Int).Neg(r.moved)
	}
	return r.moved
}

// difference compares the two sides of an id that both have.
func (r record) difference(s Scope) (detail string, differs bool) {
	d, currencies := s.Direction, currencyDifference(r.currency, r.asset, s.AssetCurrency)
	ledger, file := r.ledgerAmount(d), big.NewInt(r.amount)
	switch {
	case r.severalAssets:
		return "the id moved several assets, which have no sum; give --asset or --account", true
	case currencies != "":
		return currencies, true
	case d != Unknown && ledger.Sign()*file.Sign() < 0:
		return fmt.Sprintf("the money went the other way than its sign and --direction %s say", d), true
	}
	return "", ledger.Cmp(file) != 0
}
