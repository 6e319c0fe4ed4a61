// Package plan takes the commonest commands apart before their turn: a payment of one leg, a HOLD, a CAPTURE and a RELEASE. It does no I/O.
//
// A Step has all that the executor needs of such a command, in a few consecutive cache lines. A step decides nothing.
// What it has from a record is only as new as that record, so the executor uses it only for a key that the overlay does not have.
package plan

import (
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

// Account is one of a step's two.
type Account struct {
	Key uint32 // its number in the batch's table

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

	Weight uint16   // of its posting.Command
	texts  struct { // which lie in this order
		at                            uint32
		from, to, id, user, memo, ref uint16
	}
	form struct {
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
	texts  []byte
	forms  []byte // apart from the texts, since the overlay keeps them
	limits []posting.Limits
}

// Reserve makes room for the steps of some commands.
func (s *Set) Reserve(cmds []command.Command) {
	const usualTextBytes, usualFormBytes = 80, 112
	steps, forms := 0, 0
	for i := range cmds {
		switch cmds[i].Code() {
		case command.OpTransfer, command.OpPost:
			steps++
		case command.OpHold, command.OpCapture, command.OpRelease:
			steps, forms = steps+1, forms+1
		}
	}
	s.Steps, s.texts, s.forms = make([]Step, 0, steps), make([]byte, 0, steps*usualTextBytes), make([]byte, 0, forms*usualFormBytes)
}

// Form is the record that a step of a hold writes.
func (s *Set) Form(step *Step) schema.HoldForm {
	end := step.form.at + uint32(step.form.length)
	return schema.HoldForm{Record: s.forms[step.form.at:end:end], DetailBytes: int(step.form.detailBytes)}
}

func (s *Set) setForm(step *Step, d *schema.Decision) {
	at, detailBytes := len(s.forms), 0
	s.forms, detailBytes = d.Append(s.forms)
	step.form.at, step.form.length, step.form.detailBytes = uint32(at), uint16(len(s.forms)-at), uint16(detailBytes)
}

// MostTextBytes bounds the body of a step's command, together with the record of any hold that it ends.
const MostTextBytes = 1536

// add copies the texts, so that nothing of a step lies in its command.
func (s *Set) add(kind Kind, c *command.Command, id, from, to, memo, ref []byte) *Step {
	s.Steps = append(s.Steps, Step{Kind: kind})
	step, texts := &s.Steps[len(s.Steps)-1], posting.Command{ID: id[1:], User: c.Login.User(), Memo: memo, Ref: ref}
	t := &step.texts
	step.Weight, t.at = uint16(texts.Weight()), uint32(len(s.texts))
	keep := func(text []byte) uint16 {
		s.texts = append(s.texts, text...)
		return uint16(len(text))
	}
	t.from, t.to, t.id, t.user, t.memo, t.ref = keep(from[1:]), keep(to[1:]), keep(texts.ID), keep(texts.User), keep(memo), keep(ref)
	return step
}

// Names gives those of the accounts of a step.
func (s *Set) Names(step *Step) (from, to []byte) {
	t := &step.texts
	names := s.texts[t.at:][:t.from+t.to]
	return names[:t.from], names[t.from:]
}

// KeyBytes is the length of the key of the step's id.
func (step *Step) KeyBytes() int { return 1 + int(step.texts.id) }

// Describe sets the texts in a posting of a step.
func (s *Set) Describe(step *Step, p *posting.Posting) {
	t := &step.texts
	rest := s.texts[t.at:]
	next := func(length uint16) (text []byte) {
		text, rest = rest[:length], rest[length:]
		return text
	}
	p.From.Name, p.To.Name, p.ID, p.User, p.Memo, p.Ref = next(t.from), next(t.to), next(t.id), next(t.user), next(t.memo), next(t.ref)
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
	if o.Open(c.Body); o.Flags&^command.FlagRef != 0 || o.Keys.Left != 3 || len(c.Body) > MostTextBytes {
		return false
	}
	id, accounts, amounts := o.Keys.Bytes(), o.Keys, o.Numbers
	amount := amounts.Number()
	if len(id) == 1 || amount <= 0 { // an empty id, ALL or nothing
		return false
	}
	step := s.add(kind, c, id, accounts.Bytes(), accounts.Bytes(), o.Memo(), o.Ref())
	step.Amount, step.Key, step.From.Key, step.To.Key = amount, keys[0], keys[1], keys[2]
	if kind == Hold {
		d := schema.Decision{State: schema.StateHeld, Amount: amount, Details: schema.Details{Described: true, User: c.Login.User(), CountsPaid: true}}
		step.Millis = d.AskForHold(&o, arguments)
		s.setForm(step, &d)
	}
	return true
}

// AddEnd adds a step if a CAPTURE or a RELEASE would simply end a hold with a record, and reports whether it did.
// keys has the numbers of the id, of the payer and, for a CAPTURE, of the payee. Names over so many bytes have a price, and are left to the executor.
func (s *Set) AddEnd(c *command.Command, record []byte, keys []uint32, freeNameBytes int) bool {
	var o command.Operation
	o.Open(c.Body)
	id := o.Keys.Bytes()
	if !schema.IsOpenHold(id, record) || len(id) == 1 || c.Login.HasScope() || len(c.Body)+len(record) > MostTextBytes {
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
	step := s.add(kind, c, id, d.From, d.To, d.Memo, d.Ref)
	step.Amount, step.Open, step.Key, step.From.Key, step.To.Key = d.Captured, OpenHoldOf(&d), keys[0], keys[1], payee
	s.setForm(step, &d)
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
