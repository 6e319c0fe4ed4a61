package engine

import (
	"time"

	"holdout/internal/engine/logentry"
	"holdout/internal/engine/money"
	"holdout/internal/engine/overlay"
	"holdout/internal/engine/schema"
	"holdout/internal/engine/scribe"
	"holdout/internal/engine/writeset"
	"holdout/internal/format"
	"holdout/internal/posting"
)

// Every change of an account goes through post, which writes the account's record and a posting.
// The executor and its overlay work on the records. The log carries the postings instead: see package logentry.

// ledger is the executor's state for making postings.
type ledger struct {
	posting    posting.Posting // the next one; its sides are the accounts that the running command has loaded
	from, to   overlay.Key     // the keys of those accounts
	scribe     scribe.Scribe   // has the open block. Those that have ended are among the changes, like any record
	step       uint16          // 1 + the place of the running command's step in the table's plans, or 0 if that is not being followed
	entryStart posting.Cursor  // of the last posting before the unfinished entry

	// largeCommand tells that the running command has a block to itself, which may be huge. Its ids are then
	// described in place, so that a LOOKUP, which is cheap for a client, never fetches more than LargeBlockBytes.
	largeCommand bool

	replyIsBrief bool      // the running command is a LOOKUP whose reply is encoded before the next one runs
	lookedUp     fieldList // the memory of such replies

	report  func(fault any) // see Executor.Contain
	proof   timeProof
	watches recentWatches
}

// keepsLedger reports whether the position is of format.Third or later, as all that an executor makes are. A read may not know the format, but every such entry has a retention.
func (m *machine) keepsLedger() bool { return m.retention != 0 }

// maxForkStepMillis trades the chance that two forks take the same step against how much further ahead a step puts the postings' time.
const maxForkStepMillis = 10_000

// nextCursor is that of the next posting. Its time is the time of day, unless that has been set back.
func (m *machine) nextCursor() posting.Cursor {
	today := uint64(max(m.now.OfDay(m.skew).Millis(), 1))
	least := max(m.lastPosting.Time, m.postingFloor)
	next := posting.Cursor{Time: max(least, today), Number: m.lastPosting.Number + 1}
	if next.Number == m.lastFork && today <= least {
		// The postings' time stands still, so only a step can tell the new ones from lost ones with their numbers.
		// Its size depends on the time of day, since an earlier fork from the same position has taken a step too.
		next.Time += 1 + today%maxForkStepMillis
	}
	return next
}

// begin announces a command that may make postings under an id, and gives the number of its first. If it makes any, it must be concluded.
func (m *machine) begin(id, memo, ref []byte) uint64 {
	p := &m.ledger.posting
	p.ID, p.User, p.Memo, p.Ref = id, m.login.User(), memo, ref
	return m.beginWithoutTexts()
}

func (m *machine) beginWithoutTexts() uint64 {
	p := &m.ledger.posting
	p.Link, p.Parts, p.Origin, p.StartsCommand, p.Cursor = posting.NoLink, 0, 0, true, m.nextCursor()
	return p.Cursor.Number
}

// announceParts tells how many postings the command that has begun will make, unless it is refused. The first one says so, and is never rewritten.
func (m *machine) announceParts(parts int) {
	if parts > 1 && m.format >= format.Fifth {
		m.ledger.posting.Parts = uint32(parts)
	}
}

// link lets the postings of the command that has begun name another id.
func (m *machine) link(link posting.Link, other []byte) {
	m.ledger.posting.Link, m.ledger.posting.Other = link, other[1:]
}

// loadFrom reads the payer of the next posting, and reports whether it exists.
func (m *machine) loadFrom(key []byte) bool {
	return m.load(key, &m.ledger.from, &m.ledger.posting.From)
}

// loadTo does the same for its payee, or the account that it opens or alters.
func (m *machine) loadTo(key []byte) bool {
	return m.load(key, &m.ledger.to, &m.ledger.posting.To)
}

// post moves an amount between the accounts that are loaded into the next posting. On an overflow it reports false and writes nothing.
func (m *machine) post(kind posting.Kind, amount int64) bool {
	l := m.ledger
	p := &l.posting
	if p.Kind, p.Amount = kind, amount; !money.Apply(p) {
		return false
	}
	var from, to *overlay.Account
	if kind.ChangesFrom() {
		from = m.putAccount(&l.from, &p.From, p.Cursor.Number)
	}
	if kind.ChangesTo() {
		to = m.putAccount(&l.to, &p.To, p.Cursor.Number)
	}
	if l.step != 0 {
		l.scribe.AddDraft(p, m.lastPosting.Time, m.table.plans, l.step-1, &m.changes.Overlay, from, to)
	} else {
		l.scribe.Add(p, m.lastPosting.Time)
	}
	m.lastPosting = p.Cursor
	p.StartsCommand, p.Cursor.Number = false, p.Cursor.Number+1
	return true
}

// conclude ends a command that has made postings, and records the id that they name.
func (m *machine) conclude(id []byte, d *schema.Decision, form logentry.IDForm) {
	l := m.ledger
	if l.largeCommand && form == logentry.IDWhole {
		form = logentry.IDNone // an ordinary effect repeats the id, but spares a copy of a record that may be long
	}
	switch items := l.scribe.Items(); form {
	case logentry.IDNone:
		m.concludeWithoutID()
		m.decide(id, d)
	case logentry.IDWhole:
		*items = logentry.AppendWholeItem(*items, m.putDecision(id, d, true))
	default:
		m.putDecision(id, d, true)
		*items = logentry.AppendHoldItem(*items, form, d.Arguments, d.Deadline, d.UpTo)
	}
}

// putPayment writes the id of a TRANSFER or a POST whose postings tell all the rest of its record. The caller must fill in its arguments, its verb and its legs, and anything that its receipt needs.
func (m *machine) putPayment(id overlay.Link, keyBytes int, number uint64, result int64) *overlay.Version {
	forgetAt := m.forgetAt()
	size := schema.ChargedPaymentBytes(result, forgetAt)
	m.meter.copied += keyBytes + size + writeset.TypedFreeBytes
	v := m.changes.PutTyped(id, overlay.KindPayment, keyBytes, size)
	p := v.Payment()
	p.Result, p.ForgetAt, p.Number, p.PlaceInBlock, p.First, p.Time = result, forgetAt, number, uint32(number-m.ledger.scribe.First()), 0, 0
	return v
}

// concludeWithoutID ends an OPEN.
func (m *machine) concludeWithoutID() {
	items := m.ledger.scribe.Items()
	*items = append(*items, byte(logentry.IDNone))
}

// endBlock ends the open block if it has at least some weight. No savepoint may be in use.
func (m *machine) endBlock(atLeast int) {
	if m.ledger.scribe.Weight() >= max(atLeast, 1) {
		m.putBlock()
	}
}

func (m *machine) putBlock() {
	s := &m.ledger.scribe
	key, weight := schema.BlockKey(s.First()), s.Weight()
	if block, drafted := s.EndBlock(); drafted {
		m.changes.PutBlock(key, m.hashesOf(key), block, weight)
	} else {
		m.changes.Put(key, m.hashesOf(key), block.Data(), 0, logentry.Note{Lasting: true})
	}
}

// openBlockWith gives the open block for reading if that has the posting with a number, and else nil.
func (m *machine) openBlockWith(number uint64) *posting.Encoder {
	if l := m.ledger; l != nil && l.scribe.First() != 0 && l.scribe.First() <= number && number <= m.lastPosting.Number {
		return l.scribe.Open()
	}
	return nil
}

// mustStop reports whether a MULTI or a script will be undone anyway. It is asked between their commands.
func (m *machine) mustStop() bool { return m.meter.runaway() || m.ledger != nil && m.ledger.outgrown() }

// outgrown reports whether the running command must be run again, as a large one.
func (l *ledger) outgrown() bool {
	return !l.largeCommand && l.scribe.EncodedSize() > schema.LargeBlockBytes
}

// savepoint is a state of the machine that RollBack can return to, until the client's command ends.
type savepoint struct {
	changes     writeset.Mark
	block       scribe.Savepoint
	lastPosting posting.Cursor

	writtenKeys, openedAccounts, changedHolds int
}

func (m *machine) save(s *savepoint) {
	m.changes.Save(&s.changes)
	m.ledger.scribe.Save(&s.block)
	s.lastPosting = m.lastPosting
	s.writtenKeys, s.openedAccounts, s.changedHolds = m.writtenKeys.Mark(), m.openedAccounts.Mark(), m.changedHolds.Mark()
}

func (m *machine) rollBack(to *savepoint) {
	m.changes.RollBack(to.changes)
	if l := m.ledger; l != nil {
		l.scribe.RollBack(&to.block)
		m.lastPosting = to.lastPosting
		m.writtenKeys.RollBack(to.writtenKeys)
		m.openedAccounts.RollBack(to.openedAccounts)
		m.changedHolds.RollBack(to.changedHolds)
	}
}

// Invariant: no later entry has a posting whose time is before an entry's ClosedUntil. So a period that ends by then
// can be exported, however the clocks are set afterwards. See journal/bug-closed-period-gets-postings.md.

const (
	// floorMargin is how far the floor stays behind the time of day, so that an ordinary correction of the clocks does not meet it.
	floorMargin = time.Minute
	// floorSpeed limits the floor to a multiple of the pace of the log's time. It so catches up with clocks
	// that were set forward, but clocks that are a year ahead for a second raise it by only two seconds.
	floorSpeed = 2
)

// raisePostingFloor closes the time that has passed without a posting. It is called once for each entry.
func (x *Executor) raisePostingFloor() {
	passed := x.now.Millis() - x.floorRaisedAt.Millis()
	x.floorRaisedAt = x.now
	closed := int64(max(x.lastPosting.Time, x.postingFloor))
	wanted := x.now.OfDay(x.skew).Millis() - floorMargin.Milliseconds()
	x.postingFloor = uint64(max(closed, min(wanted, closed+floorSpeed*passed)))
	if x.importing || x.lastPosting.Time == 0 || x.postingFloor == x.lastPosting.Time {
		x.postingFloor = 0
	}
}
