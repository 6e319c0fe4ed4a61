package former

import (
	"bytes"
	"fmt"
	"time"

	"holdout/internal/codec"
	"holdout/internal/engine/command"
	"holdout/internal/engine/ledgerrow"
	"holdout/internal/engine/logclock"
	"holdout/internal/engine/logentry"
	"holdout/internal/engine/money"
	"holdout/internal/engine/schema"
	"holdout/internal/posting"
)

// A cluster that is importing takes another ledger's history by RESEND AT, and its accounts and open holds by IMPORT.
// A posting's time never goes back, so one payment in the present would shut out all history that is still to come.
//
// Invariant: while the cluster is importing, expiry is paused, the floor of the postings' time stands still, and nothing else
// changes an account or a hold. Only a log's first entry can begin that state. journal/moving.md has the reasons.
//
// Invariant: no posting is dated after a restore or a forced recovery. Only its time tells a new cursor from one that was given up,
// and a date could repeat that. The cluster may also have gone live after the position that was kept, so RESEND then works as usual.

const (
	textImporting    = "UNAVAILABLE the cluster is importing, and takes no other write of accounts or holds until an operator runs `holdout resume-expiry`"
	textNotImporting = "ERR the cluster is not importing; only one that was made with --import is, and only until `holdout resume-expiry`"
	textForked       = "ERR nothing took effect, because no posting can be dated after a restore or a forced recovery; go on without dates, or import into a new cluster"
)

// BeginImporting makes the cluster an importing one, unless the executor continues an entry.
func (x *Executor) BeginImporting() {
	if x.now == 0 {
		x.importing, x.expiryPaused = true, true
	}
}

// Importing reports whether a new hold may be overdue from its beginning.
func (x *Executor) Importing() bool { return x.importing }

// endImporting does nothing in the middle of an entry, so that every entry with an imported hold says that the cluster is importing.
// It closes the time since the last imported posting at once. At floorSpeed that could take years.
func (x *Executor) endImporting() {
	if x.importing && x.Size() == 0 {
		x.importing, x.postingFloor = false, uint64(max(x.millisOfDay()-floorMargin.Milliseconds(), 0))
	}
}

// barredByImport is for a money command while the cluster is importing. If it may not run, the whole MULTI or script is undone.
func (m *machine) barredByImport(o *command.Operation) *Reply {
	if m.resending.dated || m.resending.declared && m.firstFork != 0 || o.Code.IsImport() || o.Code == command.OpResend || o.Code.ReadOnly() {
		return nil
	}
	m.resending.undo(textImporting)
	return new(Error(textImporting))
}

// runAt runs a money command as if the time of day were at, in Unix milliseconds. It sets back the clock that dates postings and
// chooses the day, and the clock of the holds, so that no other command has to ask whether it is dated.
func (m *machine) runAt(at int64, run func()) {
	defer func(skew Skew, lag time.Duration, dated bool) {
		m.skew, m.holdLag, m.resending.dated = skew, lag, dated
	}(m.skew, m.holdLag, m.resending.dated)
	present, newest := m.millisOfDay(), m.lastPosting
	back := time.Duration(max(present-at, 0)) * time.Millisecond
	m.skew, m.holdLag, m.resending.dated = m.skew-Skew(back), m.holdLag+back, true
	switch run(); {
	case m.lastPosting == newest: // a repeat succeeds, whatever its time
	case m.firstFork != 0:
		m.resending.undo(textForked)
	case at > present:
		m.resending.undo(fmt.Sprintf("ERR nothing took effect, because the time %d is in the future; the cluster's is %d", at, present))
	case uint64(at) < newest.Time:
		m.resending.undo(fmt.Sprintf("ERR nothing took effect, because the time %d is before that of the newest posting, %v", at, newest))
	}
}

// importRow runs an IMPORT. It answers 1, or 0 if the cluster has the row already.
func (m *machine) importRow(o *command.Operation) (reply Reply) {
	if !m.importing {
		return Error(textNotImporting)
	}
	run := func() {
		var space [len(ledgerrow.AccountColumns)][]byte
		if cells := o.ImportedCells(space[:0]); o.Code == command.OpImportAccount {
			row, _ := ledgerrow.ParseAccount(cells) // the command is valid
			reply = m.importAccount(o.Keys.Bytes(), &row)
		} else {
			row, _ := ledgerrow.ParseHold(cells)
			reply = m.importHold(o.Keys, &row, o.Numbers.Number())
		}
	}
	if at := o.Numbers.Number(); at != 0 {
		m.runAt(at, run)
	} else {
		run()
	}
	return reply
}

// importAccount opens an account with all its money available. The postings of its holds then set their part aside, as an audit expects.
func (m *machine) importAccount(key []byte, row *ledgerrow.Account) Reply {
	a := &m.ledger.posting.To
	if m.loadTo(key) {
		if !m.hasValuesOf(key, a, *row) {
			return Error(fmt.Sprintf("EXISTS account %q exists with other values", shownName(key)))
		}
		return Integer(0)
	}
	*a = money.Account{Name: key[1:], Terms: row.Terms, Limits: row.Limits}
	money.StartOrDropSums(&a.Limits, m.millisOfDay())
	m.postOpening(key, command.Opening{Balance: row.Available + row.Held, Floor: row.Terms.Floor}, row.Held)
	return Integer(1)
}

// hasValuesOf reports whether an account is as a row says, or will be once an import that was interrupted has brought the rest of its holds.
func (m *machine) hasValuesOf(key []byte, a *money.Account, row ledgerrow.Account) bool {
	if a.Held < row.Held {
		key = schema.SiblingKey(NamespaceOpening, key)
		if schema.DecodeOpening(key, m.read(key)).ToHold != row.Held {
			return false
		}
	}
	if row.Limits.Day == 0 {
		row.Limits.Day = a.Limits.Day
	}
	row.Terms.OpenedUnlimited = a.Terms.OpenedUnlimited
	return a.Held <= row.Held && a.Available+a.Held == row.Available+row.Held && a.Terms == row.Terms && m.presentLimits(a.Limits) == m.presentLimits(row.Limits)
}

// presentLimits has the sums that ACCOUNT gives, and their day.
func (m *machine) presentLimits(l posting.Limits) posting.Limits {
	if l.KeepsSums() {
		l.SpentDay, l.SpentMonth, l.Day = money.Sums(&l, m.millisOfDay())
	}
	return l
}

// importHold grants a hold whatever the terms of its accounts, and without counting it, since the payer's sums came with the payer.
// The payer's row has payerHeld, and so bounds the holds that any file can bring.
func (m *machine) importHold(keys command.List, row *ledgerrow.Hold, payerHeld int64) Reply {
	id, from, to := keys.Bytes(), keys.Bytes(), keys.Bytes()
	// The clock of the holds may drift between two runs of an import, so the record keeps the row's deadline as its fingerprint.
	// No HOLD has that fingerprint, so a retry of the original gets IDCONFLICT.
	arguments := schema.FingerprintOf(m.secret, codec.AppendInt([]byte{byte(command.OpImportHold)}, row.Deadline))
	var d schema.Decision
	if m.recall(id, &d) {
		if d.State != schema.StateHeld || !sameHold(m.rowOfHold(id, &d), *row, d.Arguments == arguments) {
			return Error(fmt.Sprintf("EXISTS id %q exists with other values", shownName(id)))
		}
		return Integer(0)
	}
	p := &m.ledger.posting
	if !m.loadFrom(from) || !m.loadTo(to) || p.From.Terms.Asset != p.To.Terms.Asset {
		return Error(fmt.Sprintf("ERR the hold %q needs two accounts of one asset", shownName(id)))
	}
	if payerHeld < row.Held || p.From.Held > payerHeld-row.Held {
		return Error(fmt.Sprintf("EXISTS account %q exists with other holds", shownName(from)))
	}
	d = schema.Decision{State: schema.StateHeld, Arguments: arguments, Amount: row.Held, From: from, To: to, Details: schema.Details{
		Verb: schema.VerbHold, Number: m.begin(id, row.Memo, row.Ref), First: row.Amount, Legs: 1, Drawn: row.Captured, Ref: row.Ref,
		CountsPaid: true, CountedOn: row.Day, WhileOpen: schema.PaidSums{Paid: row.Paid, Refunded: row.Paid}, // no posting tells how much of it is refundable
	}}
	d.Deadline = logclock.Deadline(logclock.Shifted(row.Deadline, -m.holdClockBehind()))
	if !m.post(posting.Hold, row.Held) {
		return replyMoneyOverflow
	}
	d.Result = p.From.Available
	m.describe(&d, row.Memo)
	m.conclude(id, &d, logentry.IDWhole)
	return Integer(1)
}

// holdClockBehind is by how many milliseconds the clock of the holds is behind the time of day.
func (m *machine) holdClockBehind() int64 { return (m.holdLag + time.Duration(m.skew)).Milliseconds() }

func sameHold(a, b ledgerrow.Hold, sameDeadline bool) bool {
	const deadlineSlackMillis = 1000
	return bytes.Equal(a.From, b.From) && bytes.Equal(a.To, b.To) && bytes.Equal(a.Memo, b.Memo) && bytes.Equal(a.Ref, b.Ref) &&
		a.Amount == b.Amount && a.Held == b.Held && a.Captured == b.Captured && a.Paid == b.Paid && a.Day == b.Day &&
		(sameDeadline || (a.Deadline == 0) == (b.Deadline == 0) && max(a.Deadline-b.Deadline, b.Deadline-a.Deadline) <= deadlineSlackMillis)
}

func (m *machine) rowOfHold(id []byte, d *schema.Decision) ledgerrow.Hold {
	d.UpgradeHold()
	return ledgerrow.Hold{
		ID: id[1:], From: d.From[1:], To: d.To[1:], Amount: d.First, Held: d.Amount, Captured: d.Taken(), Paid: d.WhileOpen.Paid,
		Deadline: logclock.Shifted(int64(d.Deadline), m.holdClockBehind()), Memo: d.Memo, Ref: d.Ref, Day: d.CountedOn,
	}
}

// RowReader gives the rows of the sound records at one position. A row refers to the memory of its record.
type RowReader struct{ m machine }

// NewRowReader is for the position with these times.
func NewRowReader(at Times) *RowReader {
	r := new(RowReader)
	r.m.setTimes(at)
	return r
}

// Account is for a key in NamespaceAccount.
func (r *RowReader) Account(key, record []byte) (a ledgerrow.Account) {
	schema.DecodeAccount(key, record, &a)
	a.Limits = r.m.presentLimits(a.Limits)
	return a
}

// Hold is for a record that IsOpenHold. One from before format.Fifth does not know what it has paid.
func (r *RowReader) Hold(key, record []byte) (_ ledgerrow.Hold, knowsPaid bool) {
	d := schema.DecisionOf(key, record)
	return r.m.rowOfHold(key, &d), d.CountsPaid
}
