package transfer

import (
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/store/dataset"
	"holdout/internal/store/db"
)

// A store that catches up needs no id that it has inherited, so a source may have lost those. The source knows only the
// fingerprints of its losses, and a later id can have that of an old one. So both ends count, for each lost fingerprint:
//
//	the source     its lost records, and the old ids with that fingerprint that it can still read
//	the receiver   its old ids with that fingerprint
//
// Invariant: the source had every old id that has not lapsed. If the receiver counts as many, each lost record was one of them.

// countsOldIDs reports whether a count can rule out some losses of the request's present phase.
func (q request) countsOldIDs(lost dataset.Losses) bool {
	return q.forHeir && q.cursor.phase == phaseOfDataset(db.SettledIDs) && !lost.Unknown && lost.Len() > 0
}

// oldIDCount collects the hashes of the distinct ids that precede some times, outlast a horizon, and have a lost fingerprint.
type oldIDCount struct {
	lost    dataset.Losses
	before  engine.Times
	horizon engine.Uptime
	hashes  []uint64
}

// walk counts a partition's ids for as long as goOn allows, and returns what it could not read.
func (c *oldIDCount) walk(v *db.View, p cluster.Partition, goOn func() bool) (dataset.Losses, error) {
	seen := map[string]bool{}
	add := func(key, value []byte) bool {
		hash := cluster.KeyHash(v.DB.Secret, key)
		if c.lost.MayHave(hash) && !db.MayFollow(key, value, c.before) && schema.ForgetAt(value) > c.horizon && !seen[string(key)] {
			seen[string(key)], c.hashes = true, append(c.hashes, hash)
		}
		return goOn()
	}
	for _, r := range v.Buffered(db.SettledIDs, p) {
		add(r.Key, r.Value)
	}
	unread, err := v.Archive(db.SettledIDs).WalkPastDamage(p, add)
	return unread, v.DB.Check(err)
}

// withReadableOldIDs is the source's count.
func (s *sendJob) withReadableOldIDs(lost dataset.Losses) (dataset.Losses, error) {
	count := oldIDCount{lost: lost, before: s.after, horizon: s.view.At.Horizon()}
	unread, err := count.walk(s.view, s.partition, s.sendIfDue)
	if unread.Unknown || unread.Len() != lost.Len() { // so it may have missed one
		return dataset.Losses{Unknown: true}, err
	}
	return lost.With(count.hashes), err
}

// withoutInheritedIDs takes the receiver's count from that. The horizon is the source's.
func (w *patchJob) withoutInheritedIDs(lost dataset.Losses, horizon engine.Uptime) (dataset.Losses, error) {
	v, err := w.heir.View(db.Latest)
	if err != nil {
		return lost, err
	}
	defer v.Close()
	v.Narrow(db.Only(w.partition))
	count := oldIDCount{lost: lost, before: w.after, horizon: horizon}
	_, err = count.walk(v, w.partition, func() bool { return w.heir.Lifetime().Err() == nil })
	return lost.Without(count.hashes), err
}
