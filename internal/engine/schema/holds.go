package schema

import (
	"holdout/internal/engine/command"
	"holdout/internal/engine/logclock"
)

// UpgradeHold gives an open hold from before format.Third the details that can still be told.
func (d *Decision) UpgradeHold() {
	if d.Verb == VerbUnknown {
		d.Verb, d.Legs, d.First = VerbHold, 1, d.Amount
	}
}

// IsOver reports whether the id is a hold that has ended, or that was released before it came.
func (s State) IsOver() bool { return s.Ended() || s == StateVoided }

// Taken is all that CAPTURE and POST have drawn on a hold. One that is open, released or expired may have paid too.
func (d *Decision) Taken() int64 { return AddUpToMax(d.Drawn, d.Captured) }

// IsOpenHold reports whether a record is that of a hold which is open.
func IsOpenHold(key, record []byte) bool {
	return len(key) > 0 && key[0] == command.NamespaceID && len(record) > 0 && State(record[0]) == StateHeld
}

// PayerOfHold gives the key of the payer, if a record is that of a hold which is open or has ended, and else nil. It is also nil
// for one that ended before format.Third.
func PayerOfHold(key, record []byte) []byte {
	if !IsOpenHold(key, record) && !IsEndedHold(record) {
		return nil
	}
	var d Decision
	defer func() { mustBeMalformed(recover()) }()
	DecodeDecision(key, record, &d)
	return d.From
}

// AccountsOfHold gives the keys of the payer and the payee if a sound record is that of an open hold, and else nil.
func AccountsOfHold(key, record []byte) [][]byte {
	if len(record) == 0 || key[0] != command.NamespaceID {
		return nil
	}
	if from, to := PayerAndPayee(record); from != nil {
		return [][]byte{from, to}
	}
	return nil
}

// IsEndedHold reports whether the record of an id is that of a hold which was open, and has been captured, released or expired.
func IsEndedHold(record []byte) bool {
	return len(record) > 0 && State(record[0]).Granted() && State(record[0]) != StateHeld
}

// PastDues returns the Dues that a hold has had and has no more: before its deadline was moved, and when it ended. So a store can take
// it out of its expiry index without reading the old record. Each is zero if there was none, or if the record's format does not tell.
func PastDues(key, record []byte) (dues [2]logclock.Time) {
	if !IsOpenHold(key, record) && !IsEndedHold(record) {
		return dues
	}
	var d Decision
	defer func() { mustBeMalformed(recover()) }()
	if DecodeDecision(key, record, &d); d.State.Ended() {
		dues[1] = d.Deadline.Due()
	}
	dues[0] = d.FormerDeadline.Due()
	return dues
}
