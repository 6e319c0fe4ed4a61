package engine

import (
	"encoding/binary"
	"fmt"
	"strconv"

	"holdout/internal/codec"
	"holdout/internal/engine/money"
	"holdout/internal/posting"
)

// The reply to a command with an id is always made from the id's record, so a repeat cannot differ from the first.

var (
	replyIDConflict    = Error("IDCONFLICT the id was used with other arguments")
	replyMoneyOverflow = Error("ERR a balance would overflow")
)

// repeat answers a command whose id is already decided, and whose legs name these accounts.
func (m *machine) repeat(d *decision, arguments fingerprint, accounts list) Reply {
	switch {
	case d.state == stateVoided || d.arguments != arguments:
		return replyIDConflict
	case d.state.refused():
		return d.refusal(accounts)
	}
	return m.success(d, true)
}

// success is the reply to the command that decided an id, if that was not refused.
func (m *machine) success(d *decision, replayed bool) (reply Reply) {
	m.succeed(d, replayed, &reply)
	return reply
}

// succeed is success, and spares each payment the copying of its reply.
func (m *machine) succeed(d *decision, replayed bool, reply *Reply) {
	if *reply = (Reply{}); !d.verb.givesReceipt() {
		reply.Kind, reply.Int = KindInteger, d.result
		return
	}
	r := receipt{cursor: posting.Cursor{Time: d.time, Number: d.number}, balance: d.result, amount: d.first, replayed: replayed}
	if d.verb == verbAlter {
		r.amount = noAmount
	}
	var space [5 * binary.MaxVarintLen64]byte
	reply.Kind, reply.Text = kindReceipt, m.changes.arena.clone(r.append(space[:0]))
}

// refuse spends an id on a refusal, and gives the reply. An overflow is no outcome: it leaves the id unspent.
// The record has its arguments, its verb, its memo and any first leg.
func (m *machine) refuse(id []byte, d *decision, v money.Verdict, accounts list) Reply {
	if v.Refusal == money.Overflow {
		return replyMoneyOverflow
	}
	d.state, d.result, d.number = refusedStates[v.Refusal], v.Place, 0
	m.describe(d, d.memo)
	m.decide(id, d)
	return d.refusal(accounts)
}

// refusalTexts has the code of each refusal, and its text for a command with legs and for one without.
var refusalTexts = [stateCount]struct{ code, ofLeg, whole string }{
	stateNoAccount:  {"NOACCOUNT", "is unknown", "the account is unknown"},
	stateWrongAsset: {"WRONGASSET", "has another asset than the payer", ""},
	stateNoHold:     {"NOHOLD", "", "the id is not a hold that was granted between these accounts"},
	stateSettled:    {"SETTLED", "", "the hold has already ended"},
	stateNoOriginal: {"NOORIGINAL", "was not paid so by a remembered original", ""},
	stateBlocked:    {"BLOCKED", "is in a state that forbids this", "the state of the payer or the payee of the hold forbids this"},
	stateExceeds:    {"EXCEEDS", "would give back more than it was paid", ""},
	stateNoFunds:    {"NOFUNDS", "lacks the amount", "the payer of the hold lacks the amount"},
	stateNotEmpty:   {"NOTEMPTY", "", "an account can be closed only with nothing available and nothing held"},
}

// blamesLeg reports whether the result of a refusal is the place of an account.
func (d *decision) blamesLeg() bool {
	return refusalTexts[d.state].ofLeg != "" && (d.verb.hasLegs() || d.verb == verbUnknown)
}

// refusal names the leg and the account. The record keeps only the account's place among
// those of the command, counted from zero, since a repeat brings the same names again.
func (d *decision) refusal(accounts list) Reply {
	text := &refusalTexts[d.state]
	if !d.blamesLeg() {
		return Error(text.code + " " + text.whole)
	}
	key := accounts.bytes()
	for i := d.result; i > 0 && accounts.left > 0; i-- {
		key = accounts.bytes()
	}
	return Reply{Kind: KindError, Text: fmt.Appendf(nil, "%s leg %d: account %q %s", text.code, d.refusedLeg(), shownName(key), text.ofLeg)}
}

// shownName is as much of the name in a key as an error quotes.
func shownName(key []byte) []byte {
	const shownBytes = 128
	return key[1:min(len(key), 1+shownBytes)]
}

// refusedLeg counts from one.
func (d *decision) refusedLeg() int64 { return d.result/2 + 1 }

// receipt is the reply to a POST, an ADJUST or an ALTER. As pairs it would take 640 bytes of the leader's memory
// and 90 of the log, so it stays packed in a Reply of kindReceipt until that is decoded, or given to a script.
type receipt struct {
	cursor          posting.Cursor
	balance, amount int64
	replayed        bool
}

// noAmount is the amount in the receipt of an ALTER.
const noAmount = -1

const receiptItems = 10

func (r receipt) append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(b, r.cursor.Time), r.cursor.Number)
	return codec.AppendBool(codec.AppendInt(codec.AppendInt(b, r.balance), r.amount), r.replayed)
}

func readReceipt(r *codec.Reader) receipt {
	return receipt{posting.Cursor{Time: r.Uint(), Number: r.Uint()}, r.Int(), r.Int(), r.Bool()}
}

var receiptNames = [...]Reply{Bulk([]byte("cursor")), Bulk([]byte("time")), Bulk([]byte("balance")), Bulk([]byte("amount")), Bulk([]byte("replayed"))}

// pairs is the receipt as clients see it.
func (r receipt) pairs() Reply {
	items, text := make([]Reply, 0, receiptItems), make([]byte, 0, 64)
	add := func(name int, longer []byte) {
		items, text = append(items, receiptNames[name], Bulk(longer[len(text):len(longer):len(longer)])), longer
	}
	add(0, r.cursor.Append(text))
	add(1, strconv.AppendUint(text, r.cursor.Time, 10))
	add(2, strconv.AppendInt(text, r.balance, 10))
	if r.amount != noAmount {
		add(3, strconv.AppendInt(text, r.amount, 10))
	}
	add(4, strconv.AppendInt(text, Boolean(r.replayed).Int, 10))
	return Map(items...)
}

// unpacked is a reply that has not been through an encoding, as it would come out of one.
func (r Reply) unpacked() Reply {
	if r.Kind == kindReceipt {
		return readReceipt(codec.NewReader(r.Text)).pairs()
	}
	return r
}
