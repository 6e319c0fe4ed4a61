package reconcile

import (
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

// record is what both sides say of one id.
type record struct {
	line, repeatedAt int // in the file, or zero
	amount           int64
	currency         string

	moved         *big.Int // in all, or into the one account; nil if the ledger moved nothing under this id
	refund        bool
	asset         string
	severalAssets bool
}

func (r record) encode() []byte {
	b := codec.AppendInt(codec.AppendUint(codec.AppendUint(nil, r.line), r.repeatedAt), r.amount)
	b = codec.AppendBytes(codec.AppendBytes(b, r.currency), r.asset)
	if b = codec.AppendBool(codec.AppendBool(b, r.refund), r.severalAssets); r.moved != nil {
		b = r.moved.Append(b, 10)
	}
	return b
}

func decode(data []byte) (r record) {
	if data != nil {
		in := codec.NewReader(data)
		r = record{line: int(in.Uint()), repeatedAt: int(in.Uint()), amount: in.Int(), currency: in.Text(), asset: in.Text(), refund: in.Bool(), severalAssets: in.Bool()}
		r.moved, _ = new(big.Int).SetString(string(data[len(data)-in.Len():]), 10)
	}
	return r
}

// add counts a payment, by how much it changed an account, or in full if that is empty.
func (r *record) add(p *ledgerclient.Posting, account string) {
	if r.moved == nil {
		r.moved, r.asset = new(big.Int), p.Asset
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
func (r record) difference(d Direction) (detail string, differs bool) {
	ledger, file := r.ledgerAmount(d), big.NewInt(r.amount)
	switch {
	case r.severalAssets:
		return "the id moved several assets, which have no sum; give --asset or --account", true
	case otherCurrency(r.currency, r.asset):
		return fmt.Sprintf("the file has %s, and the ledger %s", r.currency, r.asset), true
	case d != Unknown && ledger.Sign()*file.Sign() < 0:
		return fmt.Sprintf("the money went the other way than its sign and --direction %s say", d), true
	}
	return "", ledger.Cmp(file) != 0
}
