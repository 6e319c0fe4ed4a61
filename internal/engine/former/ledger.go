package former

import (
	"time"

	"holdout/internal/codec"
	"holdout/internal/engine/former/writeset"
	"holdout/internal/engine/logentry"
	"holdout/internal/engine/money"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
	"holdout/internal/posting"
)

// Every change of an account goes through post, which writes the account's record and a posting.
// The executor and its overlay work on the records. The log carries the postings instead: see package logentry.

// ledger is the executor's state for making postings.
type ledger struct {
	posting    posting.Posting // the next one; its sides are the accounts that the running command has loaded
	from, to   hashedKey       // the keys of those accounts
	block      posting.Encoder // finished blocks are among the changes, like any record
	ids        []byte          // an item for each command in the entry's blocks: see IDForm
	weight     int             // the only change from the former engine: it too ends a block by its weight
	entryStart posting.Cursor  // of the last posting before the unfinished entry

	// largeCommand tells that the running command has a block to itself, which may be huge. Its ids are then
	// described in place, so that a LOOKUP, which is cheap for a client, never fetches more than LargeBlockBytes.
	largeCommand bool

	report func(fault any) // see Executor.Contain
	proof  timeProof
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

// begin announces a command that may make postings under the key of an id, and gives the number of its first. If it makes any, it must be concluded.
func (m *machine) begin(id, memo, ref []byte) uint64 {
	p := &m.ledger.posting
	p.ID, p.User, p.Memo, p.Link = id[min(1, len(id)):], m.login.User(), memo, posting.NoLink
	p.Ref, p.Parts, p.Origin = ref, 0, 0
	p.StartsCommand, p.Cursor = true, m.nextCursor()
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
	m.ledger.from.key = key
	return m.load(&m.ledger.from, &m.ledger.posting.From)
}

// loadTo does the same for its payee, or the account that it opens or alters.
func (m *machine) loadTo(key []byte) bool {
	m.ledger.to.key = key
	return m.load(&m.ledger.to, &m.ledger.posting.To)
}

// post moves an amount between the accounts that are loaded into the next posting. On an overflow it reports false and writes nothing.
func (m *machine) post(kind posting.Kind, amount int64) bool {
	l := m.ledger
	p := &l.posting
	if p.Kind, p.Amount = kind, amount; !money.Apply(p) {
		return false
	}
	l.block.Follow(m.lastPosting.Time)
	l.block.Add(p)
	if l.weight += p.Weight(); p.StartsCommand {
		l.weight += p.Command.Weight()
	}
	version := p.Cursor.Number
	m.lastPosting = p.Cursor
	p.StartsCommand, p.Cursor.Number = false, version+1
	if kind.ChangesFrom() {
		m.putAccount(&l.from, &p.From, version)
	}
	if kind.ChangesTo() {
		m.putAccount(&l.to, &p.To, version)
	}
	return true
}

// conclude ends a command that has made postings, and records the id that they name.
func (m *machine) conclude(id []byte, d *schema.Decision, form logentry.IDForm) {
	l := m.ledger
	if l.largeCommand && form == logentry.IDWhole {
		form = logentry.IDNone // an ordinary effect repeats the id, but spares a copy of a record that may be long
	}
	switch l.ids = append(l.ids, byte(form)); form {
	case logentry.IDNone:
		m.decide(id, d)
	case logentry.IDWhole:
		l.ids = codec.AppendBytes(l.ids, m.putDecision(id, d, true))
	case logentry.IDHold, logentry.IDPaidHold:
		m.putDecision(id, d, true)
		l.ids = codec.AppendInt(append(l.ids, d.Arguments[:]...), d.Deadline)
		if form == logentry.IDPaidHold {
			l.ids = codec.AppendBool(l.ids, d.UpTo)
		}
	default:
		m.putPayment(id, d)
		l.ids = codec.AppendInt(append(l.ids, d.Arguments[:]...), d.ForgetAt)
	}
}

// concludeWithoutID ends an OPEN.
func (m *machine) concludeWithoutID() {
	m.ledger.ids = append(m.ledger.ids, byte(logentry.IDNone))
}

// endBlock finishes the block if it has at least so many bytes. No savepoint may be in use.
func (m *machine) endBlock(atLeast int) {
	if b := &m.ledger.block; m.ledger.weight >= max(atLeast, 1) {
		m.ledger.weight = 0
		key := schema.BlockKey(b.Header().First)
		m.changes.Put(key, m.hashesOf(key), b.Finish(), 0, logentry.Note{Lasting: true})
	}
}

// mustStop reports whether a MULTI or a script will be undone anyway. It is asked between their commands.
func (m *machine) mustStop() bool { return m.meter.runaway() || m.ledger != nil && m.ledger.outgrown() }

// outgrown reports whether the running command must be run again, as a large one.
func (l *ledger) outgrown() bool { return !l.largeCommand && l.block.Size() > schema.LargeBlockBytes }

// savepoint is a state of the machine that RollBack can return to, until the client's command ends.
type savepoint struct {
	changes     writeset.Mark
	block       posting.Savepoint
	ids, weight int
	lastPosting posting.Cursor
}

func (m *machine) save(s *savepoint) {
	m.changes.Save(&s.changes)
	m.ledger.block.Save(&s.block)
	s.weight = m.ledger.weight
	s.ids, s.lastPosting = len(m.ledger.ids), m.lastPosting
}

func (m *machine) rollBack(to *savepoint) {
	m.changes.RollBack(to.changes)
	if l := m.ledger; l != nil {
		l.block.RollBack(to.block)
		l.weight = to.weight
		l.ids, m.lastPosting = l.ids[:to.ids], to.lastPosting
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
	if x.importing || x.lastPosting.Number == 0 || x.postingFloor == x.lastPosting.Time {
		x.postingFloor = 0
	}
}
