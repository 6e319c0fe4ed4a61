package schema

import (
	"encoding/binary"

	"holdout/internal/engine/command"
	"holdout/internal/engine/logclock"
	"holdout/internal/engine/overlay"
)

// HoldForm is the record that a HOLD, a CAPTURE or a RELEASE will write, made before that command's turn. The numbers that depend on the order are zero.
type HoldForm struct {
	Record      []byte
	DetailBytes int
}

// Arguments are those of the HOLD.
func (f HoldForm) Arguments() Fingerprint { return Fingerprint(f.Record[1:]) }

// Size gives the length of the filled record without its details, and a bound on the length of those.
func (f HoldForm) Size(blanks *overlay.Hold) (headBytes, detailBytes int) {
	const mostAdded = 3 * binary.MaxVarintLen64
	headBytes = len(f.Record) - f.DetailBytes
	if blanks.ForgetAt == 0 { // it is open
		return headBytes + command.IntBytes(blanks.Result) - 1 + command.IntBytes(blanks.Deadline) - 1, f.DetailBytes + mostAdded
	}
	return headBytes + command.IntBytes(blanks.ForgetAt) - 1, f.DetailBytes + mostAdded
}

// AppendHold appends the Record of a HoldForm, filled in.
func AppendHold(b, form []byte, blanks *overlay.Hold) []byte {
	var d Decision
	if DecodeDecision(nil, form, &d); d.State == StateHeld {
		d.Result, d.Deadline, d.Number, d.Time, d.CountedOn = blanks.Result, logclock.Deadline(blanks.Deadline), blanks.Number, blanks.Time, blanks.CountedOn
	} else {
		d.ForgetAt, d.Capture = blanks.ForgetAt, blanks.Capture
	}
	b, _ = d.Append(b)
	return b
}

// AskForHold fills in what a HOLD says itself, whether it is granted or not. o has the keys after its id. The result is the hold's lifetime in milliseconds, or zero.
func (d *Decision) AskForHold(o *command.Operation, arguments Fingerprint) (ms int64) {
	d.Arguments, d.Verb, d.Legs, d.Memo, d.Ref = arguments, VerbHold, 1, o.Memo(), o.Ref()
	d.From, d.To, d.First = o.Keys.Bytes(), o.Keys.Bytes(), o.Numbers.Number()
	return o.Numbers.Number()
}

// AmountToCapture is what a CAPTURE takes that names an amount, or zero for all.
func (d *Decision) AmountToCapture(named int64) int64 {
	if named == 0 {
		return d.Amount
	}
	return named
}
