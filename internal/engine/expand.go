package engine

import (
	"holdout/internal/codec"
	"holdout/internal/posting"
)

// An entry leaves out the effects that follow from its postings, and whoever decodes it works them out again.
// A posting has all of the record of each account that it changes. The record of a command's id needs a little more,
// which history does not keep. That stands beside the blocks, in one item for each command.
//
// Invariant: the effects that come out are byte for byte those that the executor saw.

// idForm is the first byte of a command's item. The numbers are stored.
type idForm byte

const (
	idNone     idForm = iota // the command has no id, or its record is an ordinary effect
	idWhole                  // the record follows
	idTransfer               // a posted TRANSFER; its fingerprint and its forgetAt follow
	idPost                   // likewise, for a POST that names no other id
	idHold                   // a new hold; its fingerprint and its deadline follow
)

// expansion works out the effects of an entry's blocks.
type expansion struct {
	writer
	items *codec.Reader
	block posting.Decoder

	// The command whose postings are being read.
	form       idForm
	key        []byte // of its id
	decision   decision
	firstPayer []byte
	whole      []byte
	scratch    []byte
}

// expand adds to an entry's effects those that its blocks imply, and reports whether blocks and items fit together.
// If a key has both kinds of effect, the executor wrote the explicit one last.
func (e *Entry) expand() bool {
	x := expansion{items: codec.NewReader(e.ids)}
	x.arena.expect(8 * len(e.ids))
	x.changes.reserve(len(e.Effects) + len(e.ids)/5) // an item of 16 bytes usually stands for three effects
	for _, effect := range e.Effects {
		if _, isBlock := posting.ParseKey(effect.Key); isBlock && !x.readBlock(effect.Value) {
			return false
		}
	}
	for _, effect := range e.Effects {
		x.changes.put(effect)
	}
	e.Effects, e.notes = x.changes.effects, x.changes.notes
	return x.items.Finish() == nil
}

func (x *expansion) readBlock(block []byte) bool {
	header, p := x.block.Reset(block), &x.block.Posting
	for x.block.Next() {
		if p.StartsCommand {
			x.endCommand()
			x.startCommand(p, header.First)
		}
		x.putAccounts(p, p.Cursor.Number)
		x.changes.commit()
		if x.decision.legs++; string(p.From.Name) == string(x.firstPayer) {
			x.decision.result = p.From.Available
		} else if string(p.To.Name) == string(x.firstPayer) {
			x.decision.result = p.To.Available
		}
	}
	x.endCommand()
	return x.block.Err() == nil
}

// startCommand reads the item of a command, and takes what its record needs from its first posting.
func (x *expansion) startCommand(p *posting.Posting, block uint64) {
	x.form, x.key, x.firstPayer = idForm(x.items.Byte()), x.arena.key(NamespaceID, p.ID), p.From.Name
	switch x.form {
	case idNone:
		return
	case idWhole:
		x.whole = x.items.Bytes()
		return
	}
	d := &x.decision
	*d = decision{state: statePosted, details: details{number: p.Cursor.Number}}
	copy(d.arguments[:], x.items.Raw(uint64(len(d.arguments))))
	switch x.form {
	case idTransfer:
		d.forgetAt, d.verb, d.block = x.items.Int(), verbTransfer, block
	case idPost:
		d.forgetAt, d.verb, d.block, d.time, d.first = x.items.Int(), verbPost, block, p.Cursor.Time, p.Amount
	case idHold:
		d.state, d.deadline, d.verb, d.time, d.first, d.amount = stateHeld, deadline(x.items.Int()), verbHold, p.Cursor.Time, p.Amount, p.Amount
		d.described, d.user, d.memo = true, p.User, p.Memo
		d.from, d.to = x.arena.key(NamespaceAccount, p.From.Name), x.arena.key(NamespaceAccount, p.To.Name)
	default:
		x.items.Fail()
	}
}

func (x *expansion) endCommand() {
	e := Effect{Key: x.key}
	switch x.form {
	case idNone:
		return
	case idWhole:
		if e.Value = x.whole; !Sound(e.Key, e.Value) {
			x.items.Fail()
		} else if state(e.Value[0]) == stateHeld {
			e.Due = DueOf(e.Key, e.Value)
		}
	default:
		x.scratch, _ = x.decision.append(x.scratch[:0])
		e.Value, e.Due = x.arena.join(x.scratch, nil), x.decision.due()
	}
	x.changes.putNoted(e, note{implied: true})
	x.form = idNone
}
