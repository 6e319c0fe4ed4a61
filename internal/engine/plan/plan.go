// Package plan takes the commonest commands apart before their turn: a payment of one leg, a HOLD, a CAPTURE and a RELEASE. It does no I/O.
//
// A Step has all that the executor needs of such a command, in a few consecutive cache lines. A step decides nothing.
// What it has from a record is only as new as that record, so the executor uses it only for a key that the overlay does not have.
package plan

import (
	"slices"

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

	// The rest is from its record in that table, if it IsKnown.
	terms, limits uint16 // 1 + their places in the Set, or 0
	balances      posting.Balances
}

// IsKnown reports whether Set.Know has had the account's record.
func (a *Account) IsKnown() bool { return a.terms != 0 }

// Step is one command. It has no pointers, so the garbage collector does not read it.
type Step struct {
	Kind   Kind
	IsNew  bool   // the table is known to have no record of its id
	Weight uint16 // of its posting.Command
	Key    uint32 // the number of its id in that table

	texts struct { // which lie in this order
		at                            uint32
		from, to, id, user, memo, ref uint16
	}
	hold uint32 // its place in Set.holds, if it is a step of a hold

	Amount   int64 // to pay, to hold or to capture
	From, To Account
}

// HoldPart is what a step of a hold has more than a payment.
type HoldPart struct {
	Millis int64    // the lifetime of a new one, or zero
	Open   OpenHold // of one that it ends

	formAt                 uint32
	formBytes, detailBytes uint16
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

// Set is the steps of a batch.
type Set struct {
	Steps  []Step
	texts  []byte
	forms  []byte // apart from the texts, since the overlay keeps them
	holds  []HoldPart
	terms  []posting.Terms // most accounts share theirs
	limits []posting.Limits
}

// NewSet is empty, and has room for the steps of some commands.
func NewSet(cmds []command.Command) *Set {
	const usualNameBytes, usualFormBytes = 40, 112
	steps, textBytes, forms := 0, 0, 0
	for i := range cmds {
		c := &cmds[i]
		switch c.Code() {
		case command.OpCapture, command.OpRelease:
			textBytes += usualNameBytes
			fallthrough
		case command.OpHold:
			forms++
			fallthrough
		case command.OpTransfer, command.OpPost:
			steps, textBytes = steps+1, textBytes+min(len(c.Body), MostTextBytes)+len(c.Login.User())
		}
	}
	return &Set{Steps: make([]Step, 0, steps), texts: make([]byte, 0, textBytes), holds: make([]HoldPart, 0, forms), forms: make([]byte, 0, forms*usualFormBytes)}
}

// HoldOf is for a step of a hold.
func (s *Set) HoldOf(step *Step) *HoldPart { return &s.holds[step.hold] }

// Lists gives what the executor reads of all steps, for it to prefetch.
func (s *Set) Lists() ([]HoldPart, []posting.Limits) { return s.holds, s.limits }

// Form is the record that a step of a hold writes.
func (s *Set) Form(step *Step) schema.HoldForm {
	h := s.HoldOf(step)
	end := h.formAt + uint32(h.formBytes)
	return schema.HoldForm{Record: s.forms[h.formAt:end:end], DetailBytes: int(h.detailBytes)}
}

func (s *Set) addHold(step *Step, h HoldPart, form *schema.Decision) {
	at, detailBytes := len(s.forms), 0
	s.forms, detailBytes = form.Append(s.forms)
	h.formAt, h.formBytes, h.detailBytes = uint32(at), uint16(len(s.forms)-at), uint16(detailBytes)
	step.hold, s.holds = uint32(len(s.holds)), append(s.holds, h)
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
		s.addHold(step, HoldPart{Millis: d.AskForHold(&o, arguments)}, &d)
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
	step.Amount, step.Key, step.From.Key, step.To.Key = d.Captured, keys[0], keys[1], payee
	s.addHold(step, HoldPart{Open: OpenHoldOf(&d)}, &d)
	return true
}

// Know decodes the record of an account of a step, unless there is none.
func (s *Set) Know(a *Account, key, record []byte) {
	if record == nil {
		return
	}
	var decoded money.Account
	schema.DecodeAccount(key, record, &decoded)
	const mostCompared = 4
	recent := max(len(s.terms)-mostCompared, 0)
	place := recent + slices.Index(s.terms[recent:], decoded.Terms)
	if place < recent {
		place, s.terms = len(s.terms), append(s.terms, decoded.Terms)
	}
	if a.balances, a.terms = decoded.Balances, uint16(1+place); decoded.Limits.Any() {
		if s.limits == nil {
			s.limits = make([]posting.Limits, 0, cap(s.Steps))
		}
		s.limits = append(s.limits, decoded.Limits)
		a.limits = uint16(len(s.limits))
	}
}

// The places of a batch's terms and limits fit an Account.
const _ = uint16(2 * command.MaxBatchCommands)

// Load copies an account that IsKnown, but for its name.
func (s *Set) Load(a *Account, into *money.Account) {
	into.Balances = a.balances // one assignment for all would copy each twice, and wait for its own stores
	into.Terms = s.terms[a.terms-1]
	if into.Limits = (posting.Limits{}); a.limits != 0 {
		into.Limits = s.limits[a.limits-1]
	}
}
