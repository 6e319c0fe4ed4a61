// Package scribe encodes the postings of the leader's unfinished entry, and the items that stand beside them. It does no I/O.
//
// For a command that has a plan.Step, the executor leaves only a Draft. Under load, other goroutines encode the drafts of the blocks that have ended.
//
// Invariant: a block's bytes depend only on its postings, and not on whether they were drafts, or on who encoded them.
package scribe

import (
	"slices"
	"sync"

	"holdout/internal/engine/logclock"
	"holdout/internal/engine/logentry"
	"holdout/internal/engine/overlay"
	"holdout/internal/engine/plan"
	"holdout/internal/engine/schema"
	"holdout/internal/posting"
)

// Draft is a posting of a step. What it points at must not change until its entry is finished.
type Draft struct {
	Plans    *plan.Set
	From, To *overlay.Account // as the posting has left them, or nil if it does not change that one
	id       *overlay.Version // in the last draft of a command

	Amount        int64
	Time, Origin  uint64
	Step          uint16
	Parts         uint8
	Kind          posting.Kind
	StartsCommand bool
}

// Block is some postings that are encoded, followed by some that are drafts.
type Block struct {
	previousTime uint64           // of the posting before it
	encoder      *posting.Encoder // nil until it is needed
	items        []byte
	drafts       []Draft
	limits       []*posting.Limits // of the accounts in the drafts that have any, in their order

	task // begins when the block has ended
	data []byte
}

var encoders = sync.Pool{New: func() any { return new(posting.Encoder) }}

func (b *Block) encodeDrafts() {
	if b.encoder == nil {
		b.encoder = encoders.Get().(*posting.Encoder)
	}
	b.encoder.Follow(b.previousTime)
	var p posting.Posting
	limits := b.limits
	side := func(s *posting.Side, a *overlay.Account) {
		s.Balances = a.Balances
		s.Terms = a.Terms
		if s.Limits = (posting.Limits{}); a.HasLimits {
			s.Limits = *limits[0]
			limits = limits[1:]
		}
	}
	for i := range b.drafts {
		d := &b.drafts[i]
		step := &d.Plans.Steps[d.Step]
		d.Plans.Describe(step, &p)
		p.Cursor, p.Kind, p.Amount = posting.Cursor{Time: d.Time, Number: d.From.Posting}, d.Kind, d.Amount
		p.StartsCommand, p.Parts, p.Origin = d.StartsCommand, uint32(d.Parts), d.Origin
		if side(&p.From, d.From); d.To != nil {
			side(&p.To, d.To)
		}
		if b.encoder.Add(&p); d.id != nil {
			b.items = appendItem(b.items, d.Plans, step, d.id)
		}
	}
	b.drafts, b.limits = b.drafts[:0], b.limits[:0]
}

func appendItem(items []byte, plans *plan.Set, step *plan.Step, id *overlay.Version) []byte {
	switch step.Kind {
	case plan.Transfer, plan.Post:
		p := id.Payment()
		return logentry.AppendPaymentItem(items, schema.Verb(p.Verb), p.Arguments, p.ForgetAt)
	case plan.Hold:
		return logentry.AppendHoldItem(items, logentry.IDPaidHold, plans.Form(step).Arguments(), logclock.Deadline(id.Hold().Deadline), false)
	}
	var space [256]byte
	return logentry.AppendWholeItem(items, schema.AppendHold(space[:0], plans.Form(step).Record, id.Hold()))
}

func (b *Block) finish() {
	b.encodeDrafts()
	b.data = b.encoder.Finish()
	encoders.Put(b.encoder)
	b.encoder = nil
}

// Data is the encoding of a block that has ended. It is valid to ask until its entry's Data has been.
func (b *Block) Data() []byte {
	b.complete()
	return b.data
}

// Scribe belongs to the executor's goroutine. The zero value is ready.
type Scribe struct {
	open *Block // nil until it is needed
	size
	draftedItems int       // bounds the items of the open block's drafts
	caughtUp     Savepoint // just after the open block's drafts were last encoded

	ended, spare []*Block
	endedItems   int // bounds the items of the ended blocks

	drafted int // of those blocks, how many had drafts

	helpers helpers
}

// size is that of the open block, including its drafts.
type size struct {
	first  uint64 // the number of its first posting, or zero
	weight int    // see posting.Posting.Weight
}

// First is the number of the open block's first posting, or zero if it is empty.
func (s *Scribe) First() uint64 { return s.first }

// Weight is the sum of the weights in the open block.
func (s *Scribe) Weight() int { return s.weight }

// EncodedSize is the length of the open block, without its header and its drafts.
func (s *Scribe) EncodedSize() int {
	if s.open == nil || s.open.encoder == nil {
		return 0
	}
	return s.open.encoder.Size()
}

// MostSize bounds the length of the open block without its header. It is exact if that has no drafts.
func (s *Scribe) MostSize() int {
	if s.hasDrafts() {
		return posting.MostBytesPerWeight * s.weight
	}
	return s.EncodedSize()
}

// ItemBytes bounds the items of the entry.
func (s *Scribe) ItemBytes() int {
	if s.open == nil {
		return s.endedItems
	}
	return s.endedItems + len(s.open.items) + s.draftedItems
}

// admit counts a posting that follows one of some time.
func (s *Scribe) admit(p *posting.Posting, weight int, previousTime uint64) *Block {
	if s.first == 0 {
		if n := len(s.spare) - 1; s.open == nil && n >= 0 {
			s.open, s.spare = s.spare[n], s.spare[:n]
			clear(s.open.drafts[:cap(s.open.drafts)]) // another core has these lines, and this takes them without reading them
			clear(s.open.limits[:cap(s.open.limits)])
		} else if s.open == nil {
			s.open = new(Block)
		}
		s.first, s.open.previousTime = p.Cursor.Number, previousTime
	}
	s.weight += weight
	return s.open
}

// Add encodes a posting at once.
func (s *Scribe) Add(p *posting.Posting, previousTime uint64) {
	weight := p.Weight()
	if p.StartsCommand {
		weight += p.Command.Weight()
	}
	s.catchUp()
	b := s.admit(p, weight, previousTime)
	if b.encoder == nil {
		b.encoder = encoders.Get().(*posting.Encoder)
	}
	b.encoder.Follow(b.previousTime)
	b.encoder.Add(p)
}

// Items is where the item of a command is appended, once Add has had its postings.
func (s *Scribe) Items() *[]byte { return &s.open.items }

// AddDraft is Add for a posting of a step, of which it reads no text. No savepoint may be in use.
// It comes right after the posting has written its accounts to an overlay.
func (s *Scribe) AddDraft(p *posting.Posting, previousTime uint64, plans *plan.Set, step uint16, o *overlay.Overlay, from, to *overlay.Account) {
	weight := p.Weight()
	if p.StartsCommand {
		weight += int(plans.Steps[step].Weight)
	}
	b := s.admit(p, weight, previousTime)
	b.drafts = append(b.drafts, Draft{})
	d := &b.drafts[len(b.drafts)-1]
	d.Plans, d.Step, d.From, d.To, d.Amount, d.Time, d.Origin = plans, step, from, to, p.Amount, p.Cursor.Time, p.Origin
	d.Parts, d.Kind, d.StartsCommand = uint8(p.Parts), p.Kind, p.StartsCommand
	if from.HasLimits && to != nil {
		b.limits = append(b.limits, o.LimitsAt(o.Last()-1))
	} else if from.HasLimits {
		b.limits = append(b.limits, o.LimitsAt(o.Last()))
	}
	if to != nil && to.HasLimits {
		b.limits = append(b.limits, o.LimitsAt(o.Last()))
	}
}

// ConcludeDrafts ends a step with the version of its id, from which its item follows. That takes at most so many bytes.
func (s *Scribe) ConcludeDrafts(id *overlay.Version, itemBytes int) {
	s.open.drafts[len(s.open.drafts)-1].id = id
	s.draftedItems += itemBytes
}

func (s *Scribe) hasDrafts() bool { return s.open != nil && len(s.open.drafts) > 0 }

func (s *Scribe) catchUp() {
	if s.hasDrafts() {
		s.open.encodeDrafts()
		s.draftedItems = 0
		s.Save(&s.caughtUp)
	}
}

// Open gives an encoder that has all of the open block, which must not be empty. It is only for reading.
func (s *Scribe) Open() *posting.Encoder {
	s.catchUp()
	return s.open.encoder
}

// Savepoint is a state to which RollBack can return, until a draft is added or the block ends.
type Savepoint struct {
	hadDrafts bool // and nothing else is set, since most commands never need those encoded
	size
	encoder posting.Savepoint
	items   int
}

// Save notes the present state.
func (s *Scribe) Save(to *Savepoint) {
	if *to = (Savepoint{hadDrafts: s.hasDrafts()}); s.first != 0 && !to.hadDrafts {
		s.open.encoder.Save(&to.encoder)
		to.size, to.items = s.size, len(s.open.items)
	}
}

// RollBack takes back the postings and items that were added since a Save.
func (s *Scribe) RollBack(to *Savepoint) {
	if s.first == 0 || s.hasDrafts() { // then none were
		return
	}
	if to.hadDrafts {
		to = &s.caughtUp
	}
	s.open.encoder.RollBack(to.encoder)
	s.size, s.open.items = to.size, s.open.items[:to.items]
}

// EndBlock ends the open block, which must not be empty. The result has drafts that may yet have to be encoded, unless it reports false.
func (s *Scribe) EndBlock() (b *Block, drafted bool) {
	b, drafted = s.open, s.hasDrafts()
	s.ended, s.endedItems = append(s.ended, b), s.ItemBytes()
	s.open, s.size, s.draftedItems = nil, size{}, 0
	if b.begin(b.finish); drafted {
		s.drafted++
		s.helpers.offer(&b.task)
	}
	return b, drafted
}

// Entry is one whose blocks have all ended.
type Entry struct {
	scribe *Scribe
	blocks []*Block
	task
	data []byte
}

// IsLarge reports whether the open entry is worth finishing on another goroutine.
func (s *Scribe) IsLarge() bool { return s.helpers.spawn != nil && s.drafted >= tasksPerHelper }

// EndEntry begins the next entry. The open block must be empty. The function makes the encoding of the ended one from all
// its blocks and its items, which it must not keep. With inBackground, that may happen on another goroutine, before Entry.Data is called.
func (s *Scribe) EndEntry(inBackground bool, assemble func(blocks [][]byte, items []byte) []byte) *Entry {
	e := &Entry{scribe: s, blocks: s.ended}
	s.ended, s.endedItems, s.drafted = make([]*Block, 0, min(len(s.ended), spareBlocks)), 0, 0
	e.begin(func() {
		for _, b := range slices.Backward(e.blocks) { // any helpers are at the first ones
			b.tryToComplete()
		}
		blocks, items := make([][]byte, len(e.blocks)), itemBuffers.Get().(*[]byte)
		for i, b := range e.blocks {
			blocks[i] = b.Data()
			*items = append(*items, b.items...)
		}
		if e.data, *items = assemble(blocks, *items), (*items)[:0]; cap(*items) <= spareBlocks*posting.BlockBytes {
			itemBuffers.Put(items)
		}
	})
	if inBackground {
		s.helpers.offer(&e.task)
		s.helpers.start(1)
	}
	return e
}

var itemBuffers = sync.Pool{New: func() any { return new([]byte) }}

const spareBlocks = 256

// Data is the entry's encoding. It is for the executor's goroutine, which does whatever no helper has begun.
func (e *Entry) Data() []byte {
	e.complete()
	return e.data
}

// Close lets the entry's blocks be used again. It comes after Data.
func (e *Entry) Close() {
	s := e.scribe
	for _, b := range e.blocks {
		if b.items, b.data = b.items[:0], nil; len(s.spare) < spareBlocks && cap(b.items) <= schema.LargeBlockBytes {
			s.spare = append(s.spare, b)
		}
	}
	e.blocks = nil
	s.helpers.forgetCompleted()
}
