package engine

import (
	"encoding/binary"
	"fmt"

	"holdout/internal/engine/command"
	"holdout/internal/engine/logentry"
	"holdout/internal/engine/money"
	"holdout/internal/engine/schema"
	"holdout/internal/posting"
)

// The reply to a command with an id is always made from the id's record, so a repeat cannot differ from the first.

var (
	replyIDConflict    = Error("IDCONFLICT the id was used with other arguments")
	replyMoneyOverflow = Error("ERR a balance would overflow")
)

// repeat answers a command whose id is already decided, and whose legs name these accounts.
func (m *machine) repeat(d *schema.Decision, arguments schema.Fingerprint, accounts command.List) Reply {
	switch {
	case m.mayHaveBeenUsedAnew(d):
		return replyOldID
	case d.State == schema.StateVoided || d.Arguments != arguments:
		return replyIDConflict
	case d.State.Refused():
		return refusalOf(d, accounts)
	}
	return m.success(d, true)
}

// success is the reply to the command that decided an id, if that was not refused.
func (m *machine) success(d *schema.Decision, replayed bool) (reply Reply) {
	m.succeed(d, replayed, &reply)
	return reply
}

// succeed is success, and spares each payment the copying of its reply.
func (m *machine) succeed(d *schema.Decision, replayed bool, reply *Reply) {
	if *reply = (Reply{}); !d.GivesReceipt() {
		reply.Kind, reply.Int = KindInteger, d.Result
		return
	}
	r := command.Receipt{Cursor: posting.Cursor{Time: d.Time, Number: d.Number}, Balance: d.Result, Amount: d.First, Replayed: replayed}
	if d.Verb == schema.VerbAlter {
		r.Amount = command.NoAmount
	}
	if len(d.LaterAlls) > 0 {
		*reply = r.WithLaterAlls(d.LaterAlls)
		return
	}
	var space [5 * binary.MaxVarintLen64]byte
	reply.Kind, reply.Text = command.KindReceipt, m.changes.Arena.Clone(r.Append(space[:0]))
}

// refuse spends an id on a refusal, and gives the reply. An overflow or a lack of rights is no outcome: it leaves the id unspent.
// The record has its arguments, its verb, its memo and any first leg.
func (m *machine) refuse(id []byte, d *schema.Decision, v money.Verdict, accounts command.List) Reply {
	switch v.Refusal {
	case money.Overflow:
		return replyMoneyOverflow
	case money.MakesMoney:
		return replyMakesMoney
	}
	d.State, d.Result, d.Number = refusedStates[v.Refusal], v.Place, 0
	m.describe(d, d.Memo)
	m.decide(id, d)
	if isAbsence(v.Refusal) {
		return m.unlessStillToCome(id, refusalOf(d, accounts))
	}
	return m.unlessPaused(id, refusalOf(d, accounts))
}

// refusalTexts has the code of each refusal, and its text for a command with legs and for one without.
var refusalTexts = [schema.StateCount]struct{ code, ofLeg, whole string }{
	schema.StateNoAccount:  {"NOACCOUNT", "is unknown", "the account is unknown"},
	schema.StateWrongAsset: {"WRONGASSET", "has another asset than the payer", ""},
	schema.StateNoHold:     {"NOHOLD", "", "the id is not a hold that was granted between these accounts"},
	schema.StateSettled:    {"SETTLED", "", "the hold has already ended"},
	schema.StateNoOriginal: {"NOORIGINAL", "was not paid so by a remembered original", ""},
	schema.StateBlocked:    {"BLOCKED", "is in a state that forbids this", "the state of the payer or the payee of the hold forbids this"},
	schema.StateExceeds:    {"EXCEEDS", "would give back more than it was paid", ""},
	schema.StateNoFunds:    {"NOFUNDS", "lacks the amount", "the payer of the hold lacks the amount"},
	schema.StateNotEmpty:   {"NOTEMPTY", "", "an account can be closed only with nothing available and nothing held"},
	schema.StateLimit:      {"LIMIT", "would pass its daily or monthly limit", "the payer of the hold would pass its daily or monthly limit"},
	schema.StateCeiling:    {"CEILING", "would pass its ceiling", "the payee of the hold would pass its ceiling"},
}

// RefusalCodes lists the errors by which the ledger decides an id for good. Tests hold the example clients to it.
func RefusalCodes() (codes []string) {
	for _, text := range refusalTexts {
		if text.code != "" {
			codes = append(codes, text.code)
		}
	}
	return codes
}

// blamesLeg reports whether the result of a refusal is the place of an account.
func blamesLeg(d *schema.Decision) bool {
	return refusalTexts[d.State].ofLeg != "" && (d.Verb.HasLegs() || d.Verb == schema.VerbUnknown)
}

// refusalOf names the leg and the account. The record keeps only the account's place among
// those of the command, counted from zero, since a repeat brings the same names again.
func refusalOf(d *schema.Decision, accounts command.List) Reply {
	text := &refusalTexts[d.State]
	if !blamesLeg(d) {
		return Error(text.code + " " + text.whole)
	}
	key := accounts.Bytes()
	for i := d.Result; i > 0 && accounts.Left > 0; i-- {
		key = accounts.Bytes()
	}
	return Reply{Kind: KindError, Text: fmt.Appendf(nil, "%s leg %d: account %q %s", text.code, refusedLeg(d), shownName(key), text.ofLeg)}
}

// shownName is as much of the name in a key as an error quotes.
func shownName(key []byte) []byte {
	const shownBytes = 128
	return key[1:min(len(key), 1+shownBytes)]
}

// refusedLeg counts from one.
func refusedLeg(d *schema.Decision) int64 { return d.Result/2 + 1 }

// refusedStates gives the state that records each refusal.
var refusedStates = [...]schema.State{
	money.NoAccount: schema.StateNoAccount, money.WrongAsset: schema.StateWrongAsset, money.NoHold: schema.StateNoHold, money.Settled: schema.StateSettled,
	money.NoOriginal: schema.StateNoOriginal, money.Blocked: schema.StateBlocked, money.Exceeds: schema.StateExceeds, money.NoFunds: schema.StateNoFunds,
	money.NotEmpty: schema.StateNotEmpty, money.Limit: schema.StateLimit, money.Ceiling: schema.StateCeiling,
}

var replyEmptyID = Error("ERR the id is empty")

func (m *machine) fingerprint(body []byte) schema.Fingerprint {
	if p := m.prepared; p != nil && p.body == &body[0] {
		return p.arguments
	}
	return schema.FingerprintOf(m.secret, body)
}

// recall reads an id into d, which must be zero, and reports whether it is known. It is unknown again once its retention has passed.
func (m *machine) recall(key []byte, d *schema.Decision) bool {
	record := m.read(key)
	if record == nil || schema.IsForgotten(record, m.horizon) {
		return false
	}
	schema.DecodeDecision(key, record, d)
	return true
}

// isEmptyID reports whether an id is empty. Some client libraries send a missing value so, and all such
// payments would pass for repeats of the first. One that an earlier release accepted works until it is forgotten.
func (m *machine) isEmptyID(id []byte) bool {
	return len(id) == 1 && !m.recall(id, new(schema.Decision)) // the one byte is its namespace
}

// describe puts into a new record what LOOKUP shows of the running command, but for its legs.
func (m *machine) describe(d *schema.Decision, memo []byte) {
	d.Described, d.Time, d.User, d.Memo = true, m.nextCursor().Time, m.login.User(), memo
}

// decide records an id that the running command's postings do not name, or that has none.
func (m *machine) decide(key []byte, d *schema.Decision) { m.putDecision(key, d, false) }

// putDecision starts the retention of an id, unless it is now held. It returns the record, which is valid until the next write.
func (m *machine) putDecision(key []byte, d *schema.Decision, implied bool) []byte {
	if d.State != schema.StateHeld {
		d.ForgetAt = m.forgetAt()
	}
	var detailBytes int
	m.record, detailBytes = d.Append(m.record[:0])
	if d.State.Refused() { // details are free only as a part of what a posting costs, and a refusal makes none
		detailBytes = 0
	}
	m.noteHoldDue(d.Due())
	m.store(key, m.record, d.Due(), logentry.Note{Implied: implied, Free: int32(detailBytes)})
	if d.State.Granted() && !m.skipsHoldChange() {
		m.noteHoldChange(key, d.From, d.State == schema.StateHeld)
	}
	return m.record
}
