package logentry

import (
	"fmt"
	"sync"

	"holdout/internal/codec"
	"holdout/internal/engine/arena"
	"holdout/internal/engine/command"
	"holdout/internal/engine/keyset"
	"holdout/internal/engine/logclock"
	"holdout/internal/engine/schema"
	"holdout/internal/posting"
)

// An entry leaves out the effects that follow from its postings, and whoever decodes it works them out again.
// A posting has all of the record of each account that it changes. The record of a command's id needs a little more,
// which history does not keep. That stands beside the blocks, in one item for each command.
//
// Invariant: the effects that come out are byte for byte those that the executor saw.

// IDForm is the first byte of a command's item. The numbers are stored.
type IDForm byte

const (
	IDNone     IDForm = iota // the command has no id, or its record is an ordinary effect
	IDWhole                  // the record follows
	IDTransfer               // a posted TRANSFER; its fingerprint and its ForgetAt follow
	IDPost                   // likewise, for a POST that names no other id
	IDHold                   // a new hold; its fingerprint and its deadline follow
	IDPaidHold               // likewise since format.Fifth, and then whether it has UPTO
)

// AppendPaymentItem appends the item of a posted TRANSFER or POST that points at its block.
func AppendPaymentItem(b []byte, verb schema.Verb, arguments schema.Fingerprint, forgetAt int64) []byte {
	form := IDPost
	if verb == schema.VerbTransfer {
		form = IDTransfer
	}
	return codec.AppendInt(append(append(b, byte(form)), arguments[:]...), forgetAt)
}

// AppendHoldItem appends an item of IDHold or IDPaidHold.
func AppendHoldItem(b []byte, form IDForm, arguments schema.Fingerprint, deadline logclock.Deadline, upTo bool) []byte {
	if b = codec.AppendInt(append(append(b, byte(form)), arguments[:]...), deadline); form == IDPaidHold {
		b = codec.AppendBool(b, upTo)
	}
	return b
}

// ItemBytes is the length of the item of a payment, or of IDHold, that ends with a number.
func ItemBytes(number int64) int { return 1 + len(schema.Fingerprint{}) + command.IntBytes(number) }

// AppendWholeItem appends an item of IDWhole.
func AppendWholeItem(b, record []byte) []byte {
	return codec.AppendBytes(append(b, byte(IDWhole)), record)
}

// EffectVisitor is given an effect whose bytes are valid only during the call.
// For that of an account, it is also given the number of the posting that implies it.
// So it is for the key of a posting's reference, which comes after its accounts. That is no effect, and only the index of statements has it.
type EffectVisitor func(key, value []byte, due logclock.Time, posting uint64)

// expansion works out the effects of an entry's blocks.
type expansion struct {
	visit    EffectVisitor
	items    codec.Reader
	block    posting.Decoder
	from, to []byte // the keys of the accounts of the command's first posting, if that grants a hold
	account  []byte // the key of the account or the reference that is being visited

	// The command whose postings are being read.
	form       IDForm
	key        []byte // of its id
	decision   schema.Decision
	firstPayer []byte
	whole      []byte
	scratch    []byte
}

// EntryPostings is the part of an entry from which its implied effects follow.
type EntryPostings struct {
	Blocks [][]byte
	Items  []byte
}

// OwnPostings gives that part of an entry from DecodeExplicit.
func (e *Entry) OwnPostings() EntryPostings {
	p := EntryPostings{Items: e.IDs}
	for _, effect := range e.Effects {
		if _, isBlock := posting.ParseKey(effect.Key); isBlock {
			p.Blocks = append(p.Blocks, effect.Value)
		}
	}
	return p
}

// expansions keeps their scratch memory. An entry often has only a few postings, and would otherwise spend more on that than on them.
var expansions = sync.Pool{New: func() any { return new(expansion) }}

// VisitImplied visits the effects that the blocks imply, in the order in which the executor wrote them.
// A key may come more than once. If it also has an explicit effect, the executor wrote that one last.
func (p EntryPostings) VisitImplied(visit EffectVisitor) error {
	if len(p.Items) == 0 {
		return nil
	}
	x := expansions.Get().(*expansion)
	x.visit, x.items = visit, *codec.NewReader(p.Items)
	for _, block := range p.Blocks {
		if !x.readBlock(block) {
			x.items.Fail()
			break
		}
	}
	err := x.items.Finish()
	*x = expansion{from: x.from, to: x.to, account: x.account, key: x.key, scratch: x.scratch}
	expansions.Put(x)
	if err != nil {
		return fmt.Errorf("log entry: %w", err)
	}
	return nil
}

// expand adds the implied effects to the explicit ones, and keeps only the last effect of each key.
func (e *Entry) expand() error {
	if e.IDs == nil {
		return nil
	}
	var keys keyset.Set
	var copies arena.Arena
	expected := len(e.Effects) + len(e.IDs)/5 // an item of 16 bytes usually stands for three effects
	keys.Reserve(expected)
	copies.Expect(8 * len(e.IDs))
	effects, notes := make([]Effect, 0, expected), make([]Note, 0, expected)
	put := func(effect Effect, n Note) {
		if number := keys.Add(effect.Key); int(number) < len(effects) {
			effects[number], notes[number] = effect, n
		} else {
			effects, notes = append(effects, effect), append(notes, n)
		}
	}
	err := e.OwnPostings().VisitImplied(func(key, value []byte, due logclock.Time, _ uint64) {
		if !posting.IsRefKey(key) {
			put(Effect{copies.Clone(key), copies.Clone(value), due}, Note{Implied: true})
		}
	})
	for _, effect := range e.Effects {
		put(effect, Note{})
	}
	e.Effects, e.Notes = effects, notes
	return err
}

func (x *expansion) visitAccount(a *posting.Side, number uint64) {
	x.account = append(append(x.account[:0], command.NamespaceAccount), a.Name...)
	x.scratch = schema.AppendAccount(x.scratch[:0], a, number)
	x.visit(x.account, x.scratch, 0, number)
}

func (x *expansion) readBlock(block []byte) bool {
	header, p := x.block.Reset(block), &x.block.Posting
	for x.block.Next() {
		if p.StartsCommand {
			x.endCommand()
			x.startCommand(p, header.First)
		}
		if p.Kind.ChangesFrom() {
			x.visitAccount(&p.From, p.Cursor.Number)
		}
		if p.Kind.ChangesTo() {
			x.visitAccount(&p.To, p.Cursor.Number)
		}
		if len(p.Ref) > 0 {
			x.account = append(append(x.account[:0], posting.RefNamespace), p.Ref...)
			x.visit(x.account, nil, 0, p.Cursor.Number)
		}
		if x.decision.Legs++; string(p.From.Name) == string(x.firstPayer) {
			x.decision.Result = p.From.Available
		} else if string(p.To.Name) == string(x.firstPayer) {
			x.decision.Result = p.To.Available
		}
	}
	x.endCommand()
	return x.block.Err() == nil
}

// startCommand reads the item of a command, and takes what its record needs from its first posting.
func (x *expansion) startCommand(p *posting.Posting, block uint64) {
	x.form, x.key, x.firstPayer = IDForm(x.items.Byte()), append(append(x.key[:0], command.NamespaceID), p.ID...), p.From.Name
	switch x.form {
	case IDNone:
		return
	case IDWhole:
		x.whole = x.items.Bytes()
		return
	}
	d := &x.decision
	*d = schema.Decision{State: schema.StatePosted, Details: schema.Details{Number: p.Cursor.Number}}
	copy(d.Arguments[:], x.items.Raw(uint64(len(d.Arguments))))
	switch x.form {
	case IDTransfer:
		d.ForgetAt, d.Verb, d.Block = x.items.Int(), schema.VerbTransfer, block
	case IDPost:
		d.ForgetAt, d.Verb, d.Block, d.Time, d.First = x.items.Int(), schema.VerbPost, block, p.Cursor.Time, p.Amount
	case IDHold, IDPaidHold:
		d.State, d.Deadline, d.Verb, d.Time, d.First, d.Amount = schema.StateHeld, logclock.Deadline(x.items.Int()), schema.VerbHold, p.Cursor.Time, p.Amount, p.Amount
		d.Described, d.User, d.Memo, d.Ref = true, p.User, p.Memo, p.Ref
		x.from, x.to = append(append(x.from[:0], command.NamespaceAccount), p.From.Name...), append(append(x.to[:0], command.NamespaceAccount), p.To.Name...)
		d.From, d.To = x.from, x.to
		if x.form == IDPaidHold {
			d.CountsPaid, d.UpTo, d.CountedOn = true, x.items.Bool(), p.From.Limits.Day
		}
	default:
		x.items.Fail()
	}
}

func (x *expansion) endCommand() {
	switch x.form {
	case IDNone:
	case IDWhole:
		if schema.Sound(x.key, x.whole) {
			x.visit(x.key, x.whole, schema.DueOf(x.key, x.whole), 0)
		} else {
			x.items.Fail()
		}
	default:
		x.scratch, _ = x.decision.Append(x.scratch[:0])
		x.visit(x.key, x.scratch, x.decision.Due(), 0)
	}
	x.form = IDNone
}
