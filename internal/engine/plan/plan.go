// Package plan takes the commonest commands apart before their turn: a payment of one leg, a HOLD, a CAPTURE and a RELEASE. It does no I/O.
//
// A Step has all that the executor needs of such a command, in a few consecutive cache lines. A step decides nothing.
// What it has from a record is only as new as that record, so the executor uses it only for a key that the overlay does not have.
package plan

import (
	"bytes"
	"math"

	"holdout/internal/engine/command"
	"holdout/internal/engine/logclock"
	"holdout/internal/engine/money"
	"holdout/internal/engine/schema"
	"holdout/internal/posting"
)

// Kind tells which command a step is of.
type Kind uint8

// The kinds of step.
const (
	Transfer Kind = iota
	Post
	Hold
	Capture
	Release
)

// EndsHold reports whether the step was made from the record of an open hold.
func (k Kind) EndsHold() bool { return k >= Capture }

// Span is a text in the command's body or, for a step that ends a hold, in its form.
type Span struct{ at, length uint16 }

// In gives the text.
func (s Span) In(texts []byte) []byte { return texts[s.at:][:s.length] }

func spanOf(text, texts []byte) Span {
	return Span{uint16(bytes.Index(texts, text)), uint16(len(text))}
}

// Account is one of a step's two.
type Account struct {
	Key  uint32 // its number in the batch's table
	Name Span

	// The rest is from its record in that table, if Known.
	posting.Balances
	Terms  posting.Terms
	limits uint32 // 1 + their place in Set.limits, or 0
	Known  bool
}

// Step is one command. It has no pointers, so the garbage collector does not read it.
type Step struct {
	Kind  Kind
	IsNew bool   // the table is known to have no record of its id
	Key   uint32 // the number of its id in that table

	ID        Span // always in the body
	Memo, Ref Span
	form      struct {
		at                  uint32
		length, detailBytes uint16
	}

	Amount int64 // to pay, to hold or to capture
	Millis int64 // the lifetime of a new hold, or zero
	Open   OpenHold

	From, To Account
}

// OpenHold is what it takes to end a hold.
type OpenHold struct {
	Amount     int64
	Number     uint64
	Deadline   logclock.Deadline
	CountedOn  posting.Day
	CountsPaid bool
}

// OpenHoldOf takes that from the hold's record.
func OpenHoldOf(d *schema.Decision) OpenHold {
	return OpenHold{d.Amount, d.Number, d.Deadline, d.CountedOn, d.CountsPaid}
}

// Set is the steps of a batch. The zero value is empty.
type Set struct {
	Steps  []Step
	Forms  []byte
	limits []posting.Limits
}

// Reserve makes room for the steps of some commands.
func (s *Set) Reserve(cmds []command.Command) {
	const usualFormBytes = 96
	steps, forms := 0, 0
	for i := range cmds {
		switch cmds[i].Code() {
		case command.OpTransfer, command.OpPost:
			steps++
		case command.OpHold, command.OpCapture, command.OpRelease:
			steps, forms = steps+1, forms+1
		}
	}
	s.Steps, s.Forms = make([]Step, 0, steps), make([]byte, 0, forms*usualFormBytes)
}

// Form is the record that a step of a hold writes.
func (s *Set) Form(step *Step) schema.HoldForm {
	end := step.form.at + uint32(step.form.length)
	return schema.HoldForm{Record: s.Forms[step.form.at:end:end], DetailBytes: int(step.form.detailBytes)}
}

func (s *Set) setForm(step *Step, d *schema.Decision) []byte {
	at, detailBytes := len(s.Forms), 0
	s.Forms, detailBytes = d.Append(s.Forms)
	step.form.at, step.form.length, step.form.detailBytes = uint32(at), uint16(len(s.Forms)-at), uint16(detailBytes)
	return s.Forms[at:]
}

func (s *Set) add(kind Kind, key uint32, id, body []byte) *Step {
	s.Steps = append(s.Steps, Step{Kind: kind, Key: key, ID: spanOf(id[1:], body)})
	return &s.Steps[len(s.Steps)-1]
}

// AddNew adds a step if a command is a payment of one fixed amount or a HOLD of one, and reports whether it did. keys has the numbers of those that the command names.
func (s *Set) AddNew(c *command.Command, arguments schema.Fingerprint, keys []uint32) bool {
	var kind Kind
	switch c.Code() {
	case command.OpTransfer:
		kind = Transfer
	case command.OpPost:
		kind = Post
	case command.OpHold:
		kind = Hold
	default:
		return false
	}
	var o command.Operation
	if o.Open(c.Body); o.Flags&^command.FlagRef != 0 || o.Keys.Left != 3 || len(c.Body) > math.MaxInt16 {
		return false
	}
	id, accounts, amounts := o.Keys.Bytes(), o.Keys, o.Numbers
	amount := amounts.Number()
	if len(id) == 1 || amount <= 0 { // an empty id, ALL or nothing
		return false
	}
	step := s.add(kind, keys[0], id, c.Body)
	step.Amount, step.From.Key, step.To.Key = amount, keys[1], keys[2]
	step.setTexts(c.Body, accounts.Bytes(), accounts.Bytes(), o.Memo(), o.Ref())
	if kind == Hold {
		d := schema.Decision{State: schema.StateHeld, Amount: amount, Details: schema.Details{Described: true, User: c.Login.User(), CountsPaid: true}}
		step.Millis = d.AskForHold(&o, arguments)
		s.setForm(step, &d)
	}
	return true
}

func (step *Step) setTexts(texts, from, to, memo, ref []byte) {
	step.From.Name, step.To.Name, step.Memo, step.Ref = spanOf(from[1:], texts), spanOf(to[1:], texts), spanOf(memo, texts), spanOf(ref, texts)
}

// AddEnd adds a step if a CAPTURE or a RELEASE would simply end a hold with a record, and reports whether it did.
// keys has the numbers of the id, of the payer and, for a CAPTURE, of the payee. Names over so many bytes have a price, and are left to the executor.
func (s *Set) AddEnd(c *command.Command, record []byte, keys []uint32, freeNameBytes int) bool {
	var o command.Operation
	o.Open(c.Body)
	id := o.Keys.Bytes()
	if !schema.IsOpenHold(id, record) || len(id) == 1 || c.Login.HasScope() || len(record) > math.MaxInt16 {
		return false
	}
	var d schema.Decision
	schema.DecodeDecision(id, record, &d)
	if !d.Described || d.Number == 0 || d.WhileOpen.ByDraws || d.FormerDeadline != 0 || len(d.From)+len(d.To) > freeNameBytes {
		return false
	}
	kind, payee := Release, uint32(0)
	if d.State = schema.StateReleased; o.Code == command.OpCapture {
		kind, payee, d.State, d.Captured = Capture, keys[2], schema.StateCaptured, d.AmountToCapture(o.Numbers.Number())
		if d.Captured > d.Amount {
			return false
		}
	}
	step := s.add(kind, keys[0], id, c.Body)
	step.Amount, step.Open, step.From.Key, step.To.Key = d.Captured, OpenHoldOf(&d), keys[1], payee
	step.setTexts(s.setForm(step, &d), d.From, d.To, d.Memo, d.Ref)
	return true
}

// Know decodes the record of an account of a step, unless there is none.
func (s *Set) Know(a *Account, key, record []byte) {
	if record == nil {
		return
	}
	var decoded money.Account
	schema.DecodeAccount(key, record, &decoded)
	if a.Balances, a.Terms, a.Known = decoded.Balances, decoded.Terms, true; decoded.Limits.Any() {
		s.limits = append(s.limits, decoded.Limits)
		a.limits = uint32(len(s.limits))
	}
}

// Load copies an account that is Known, but for its name.
func (s *Set) Load(a *Account, into *money.Account) {
	if into.Balances, into.Terms, into.Limits = a.Balances, a.Terms, (posting.Limits{}); a.limits != 0 {
		into.Limits = s.limits[a.limits-1]
	}
}
