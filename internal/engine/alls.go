package engine

import (
	"holdout/internal/codec"
	"holdout/internal/engine/command"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
)

// A client needs every amount to send a lost payment again under RESEND, and its postings are lost with it.
//
// Invariant: from format.Fifth on, the receipt of a POST, and that of each repeat, tells what every leg with ALL has moved.

// laterAlls is what the legs after the first have moved by ALL.
type laterAlls struct {
	amounts []byte // as varints
	count   int
}

func (l *laterAlls) add(amount int64) {
	l.amounts, l.count = codec.AppendUint(l.amounts, uint64(amount)), l.count+1
}

// keepAlls puts the amounts into the record of a posted id. Too many for that go into a record beside it, which is forgotten with the id.
// No refund uses that one, since those of a payment of format.Fifth are kept under its number.
func (m *machine) keepAlls(id []byte, d *schema.Decision, l laterAlls) {
	if l.count <= schema.MostLaterAlls {
		d.LaterAlls = l.amounts
		return
	}
	m.putRefunds(schema.SiblingKey(NamespaceRefunds, id), schema.Refunds{Payment: d.Number, ForgetAt: m.forgetAt(), Aside: l.amounts})
}

// recallAlls completes the record of the payment that o repeats, if its amounts lie beside it.
func (m *machine) recallAlls(id []byte, d *schema.Decision, o *command.Operation) {
	if o.Code != command.OpPost || d.State != schema.StatePosted || m.format < format.Fifth {
		return
	}
	count, amounts := 0, o.Numbers
	for amounts.Number(); amounts.Left > 0; {
		if amounts.Number() == command.AmountAll {
			count++
		}
	}
	if count > schema.MostLaterAlls {
		key := schema.SiblingKey(NamespaceRefunds, id)
		if r := schema.DecodeRefunds(key, m.read(key)); r.Payment == d.Number {
			d.LaterAlls = r.Aside
		}
	}
}
