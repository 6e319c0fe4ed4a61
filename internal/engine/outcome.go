package engine

import (
	"encoding/binary"
	"fmt"

	"holdout/internal/engine/command"
	"holdout/internal/engine/money"
	"holdout/internal/posting"
)

// The reply to a command with an id is always made from the id's record, so a repeat cannot differ from the first.

var (
	replyIDConflict    = Error("IDCONFLICT the id was used with other arguments")
	replyMoneyOverflow = Error("ERR a balance would overflow")
	replyMakesMoney    = Error("NOPERM the role payments may not make money: it can pay out of an UNLIMITED account only as a refund, or from a hold")
)

// repeat answers a command whose id is already decided, and whose legs name these accounts.
func (m *machine) repeat(d *decision, arguments fingerprint, accounts command.List) Reply {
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
	if *reply = (Reply{}); !d.givesReceipt() {
		reply.Kind, reply.Int = KindInteger, d.result
		return
	}
	r := command.Receipt{Cursor: posting.Cursor{Time: d.time, Number: d.number}, Balance: d.result, Amount: d.first, Replayed: replayed}
	if d.verb == verbAlter {
		r.Amount = command.NoAmount
	}
	if len(d.laterAlls) > 0 {
		*reply = r.WithLaterAlls(d.laterAlls)
		return
	}
	var space [5 * binary.MaxVarintLen64]byte
	reply.Kind, reply.Text = command.KindReceipt, m.changes.arena.clone(r.Append(space[:0]))
}

// refuse spends an id on a refusal, and gives the reply. An overflow or a lack of rights is no outcome: it leaves the id unspent.
// The record has its arguments, its verb, its memo and any first leg.
func (m *machine) refuse(id []byte, d *decision, v money.Verdict, accounts command.List) Reply {
	switch v.Refusal {
	case money.Overflow:
		return replyMoneyOverflow
	case money.MakesMoney:
		return replyMakesMoney
	}
	d.state, d.result, d.number = refusedStates[v.Refusal], v.Place, 0
	m.describe(d, d.memo)
	m.decide(id, d)
	if isAbsence(v.Refusal) {
		return m.unlessStillToCome(id, d.refusal(accounts))
	}
	return m.unlessPaused(id, d.refusal(accounts))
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
	stateLimit:      {"LIMIT", "would pass its daily or monthly limit", "the payer of the hold would pass its daily or monthly limit"},
	stateCeiling:    {"CEILING", "would pass its ceiling", "the payee of the hold would pass its ceiling"},
}

// blamesLeg reports whether the result of a refusal is the place of an account.
func (d *decision) blamesLeg() bool {
	return refusalTexts[d.state].ofLeg != "" && (d.verb.hasLegs() || d.verb == verbUnknown)
}

// refusal names the leg and the account. The record keeps only the account's place among
// those of the command, counted from zero, since a repeat brings the same names again.
func (d *decision) refusal(accounts command.List) Reply {
	text := &refusalTexts[d.state]
	if !d.blamesLeg() {
		return Error(text.code + " " + text.whole)
	}
	key := accounts.Bytes()
	for i := d.result; i > 0 && accounts.Left > 0; i-- {
		key = accounts.Bytes()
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
