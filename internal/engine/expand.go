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
	items    *codec.Reader
	block    posting.Decoder
	from, to []byte // the keys of the accounts of the posting that has been read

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
		x.from, x.to = append(append(x.from[:0], NamespaceAccount), p.From.Name...), append(append(x.to[:0], NamespaceAccount), p.To.Name...)
		if p.StartsCommand {
			x.endCommand()
			x.startCommand(p, header.First)
		}
		x.putAccounts(p, x.from, x.to, p.Cursor.Number)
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
	x.form, x.key, x.firstPayer = idForm(x.items.Byte()), append(append(x.key[:0], NamespaceID), p.ID...), p.From.Name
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
		d.from, d.to = x.arena.join(x.from, nil), x.arena.join(x.to, nil)
	default:
		x.items.Fail()
	}
}

func (x *expansion) endCommand() {
	switch x.form {
	case idNone:
	case idWhole:
		if Sound(x.key, x.whole) {
			x.store(x.key, x.whole, nil, DueOf(x.key, x.whole), note{implied: true})
		} else {
			x.items.Fail()
		}
	default:
		x.scratch, _ = x.decision.append(x.scratch[:0])
		x.store(x.key, x.scratch, nil, x.decision.due(), note{implied: true})
	}
	x.form = idNone
}
