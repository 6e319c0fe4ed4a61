package engine

import (
	"cmp"
	"math"
	"time"

	"holdout/internal/engine/command"
	"holdout/internal/engine/paging"
	"holdout/internal/engine/schema"
)

// These answer the commands that package paging makes.

func (m *machine) confirmListing(o command.Operation) Reply {
	recent := &m.writtenKeys
	if o.Flags.Has(command.FlagAccounts) {
		recent = &m.openedAccounts
	}
	if o.Flags.Has(command.FlagChanges) {
		return m.changesSince(recent, paging.QuestionOf(o, 0))
	}
	m.meter.short = m.meter.short || !recent.LeaveTrue(paging.ListingOf(o), m.now)
	return OK
}

func (m *machine) changesSince(recent *paging.RecentWrites, q paging.Question) Reply {
	if m.ledger == nil { // only the executor knows
		return Need{}.Deferral()
	}
	return recent.Answer(q, m.now, m.ledger.proof.meetEnd)
}

// holdsNotedFor is how long the changes of holds are noted after somebody has asked for them. Otherwise that would only slow the executor.
const holdsNotedFor = time.Minute

func (m *machine) confirmHolds(o command.Operation) Reply {
	payer := o.Keys.Bytes()
	digest := schema.AccountDigest(m.read(payer))
	if !o.Flags.Has(command.FlagChanges) {
		m.meter.short = m.meter.short || digest != o.Numbers.Number()
		return OK
	}
	m.holdsNotedUntil = m.now.Add(holdsNotedFor)
	if q := paging.QuestionOf(o, m.hashesOf(payer).Keyed); q.Digest != digest {
		return m.changesSince(&m.changedHolds, q)
	}
	return paging.NoChanges(m.now)
}

// noteKeyWrite is for every record of a key that is written.
func (m *machine) noteKeyWrite(key []byte, it schema.Item) {
	w := paging.RecentWrite{Hash: m.hashesOf(key).Keyed, At: m.now, EndsAt: it.Changed}
	if it.Live {
		w.EndsAt = cmp.Or(it.Deadline.Due(), math.MaxInt64)
	}
	m.writtenKeys.Add(w, key, nil)
}

// noteOpening is for every account that is opened.
func (m *machine) noteOpening(key []byte) {
	m.openedAccounts.Add(paging.RecentWrite{Hash: m.hashesOf(key).Keyed, At: m.now, EndsAt: math.MaxInt64}, key, nil)
}

// skipsHoldChange follows every write of a hold that has been granted. Unless it reports true, noteHoldChange must follow.
func (m *machine) skipsHoldChange() bool {
	if m.now <= m.holdsNotedUntil {
		return false
	}
	m.changedHolds.After = m.now
	return true
}

func (m *machine) noteHoldChange(id, payer []byte, open bool) {
	w, record := paging.RecentWrite{Hash: m.secret.Hash(payer), At: m.now}, []byte(nil)
	if open {
		w.EndsAt, record = math.MaxInt64, m.changes.RecordAt(m.changes.Overlay.Find(overlayKey(m.secret, id)))
	}
	m.changedHolds.Add(w, id, record)
}

func (m *machine) bookmark(account command.List) Reply {
	last, absent := m.lastPosting, account.Left > 0 && m.read(account.Bytes()) == nil
	return Array(Integer(int64(last.Time)), Integer(int64(last.Number)), Integer(int64(max(last.Time, m.postingFloor))), Boolean(absent))
}
