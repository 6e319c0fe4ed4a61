package backuprepo

import (
	"errors"
	"slices"
	"time"

	"holdout/internal/format"
	"holdout/internal/posting"
	"holdout/internal/storage/backupfile"
)

// A backup command passes the stores' answers through its own structs, and so drops the fields that it does not know. A store therefore
// pins no position of a later format than the command speaks: see adminrpc.RequireFormat. But it cannot tell release 1.3.0 from 1.4.0 then.
// So a command of 1.3.0 that ran across `holdout finish-upgrade` could write a snapshot of format 9 without that format's fields.
//
// Such a snapshot is stripped. It has every record, but neither the times by which refunds are found, nor the runs of its postings.
//
// Invariant: no snapshot builds on a stripped one, it replaces no other, and a prune keeps all its layers that may have postings.

// ErrOldCommand refuses an order that only a command of release 1.3.0 gives, once the cluster has left its format.
var ErrOldCommand = errors.New("the cluster was upgraded during this backup, and this holdout cannot write the new format. Run the backup again with the cluster's release")

const strippedAdvice = "A backup command of release 1.3.0 that ran across `holdout finish-upgrade` leaves out how refunds are counted. " +
	"A cluster that starts from exactly such a snapshot can refund a payment twice. Restore another snapshot, or any later moment of the archived log. " +
	"If there is none, give --unproven, and check each refund of a payment that was made between the upgrade and the snapshot"

// lacksFifth reports whether a moment has the name of format.Fifth or a later one, and not its times.
// A store can also give such a moment, if it has heard of the format before any entry of it.
func lacksFifth(at backupfile.Moment) bool {
	return at.Format >= format.Fifth && at.FirstInFifth == 0 && at.Postings > 0
}

// beforeRuns is the last posting before those that the manifest has runs of.
func (m *Manifest) beforeRuns() posting.Cursor {
	cursors := []posting.Cursor{m.At.LastPosting()}
	for _, part := range m.Parts {
		for _, l := range part.History {
			if !hasNoRun(l) {
				cursors = append(cursors, l.Postings.Previous)
			}
		}
	}
	return slices.MinFunc(cursors, posting.Cursor.Compare)
}

func (m *Manifest) isStripped() bool {
	return m.Terms == nil && lacksFifth(m.At) && m.beforeRuns() == m.At.LastPosting()
}

// mayHidePostings reports whether a layer without a run may have postings. Release 1.4.0 built on stripped snapshots, and
// so passed their layers on. That shows in a posting before the runs that is too young to have lapsed, since uptime is never more than
// the time that has passed. A wrong clock can make a sound snapshot look so, which costs room, and one whole snapshot.
func (m *Manifest) mayHidePostings() bool {
	if m.At.Format < format.Fifth || m.isStripped() {
		return m.At.Postings > 0
	}
	before := m.beforeRuns()
	if _, givenUp := m.At.Gaps.Find(before.Number); m.Terms != nil || before.Time == 0 || givenUp {
		return false
	}
	age := m.Time().Sub(time.UnixMilli(int64(before.Time)))
	return m.At.PostingHorizon() == 0 || age < time.Duration(m.At.Uptime-m.At.PostingHorizon())
}
