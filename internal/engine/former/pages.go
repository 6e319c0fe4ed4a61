package former

import (
	"cmp"
	"math"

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
	m.meter.short = m.meter.short || !recent.LeaveTrue(paging.ListingOf(o), m.now)
	return OK
}

func (m *machine) confirmAccount(key []byte, digest int64) Reply {
	m.meter.short = m.meter.short || schema.AccountDigest(m.read(key)) != digest
	return OK
}

// noteKeyWrite is for every record of a key that is written.
func (m *machine) noteKeyWrite(key []byte, it schema.Item) {
	w := paging.RecentWrite{Hash: m.hashesOf(key).Keyed, At: m.now}
	if it.Live {
		w.EndsAt = cmp.Or(it.Deadline.Due(), math.MaxInt64)
	}
	m.writtenKeys.Add(w)
}

func (m *machine) bookmark(account command.List) Reply {
	last, absent := m.lastPosting, account.Left > 0 && m.read(account.Bytes()) == nil
	return Array(Integer(int64(last.Time)), Integer(int64(last.Number)), Integer(int64(max(last.Time, m.postingFloor))), Boolean(absent))
}
