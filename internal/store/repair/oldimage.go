package repair

import (
	"holdout/internal/logpos"
	"holdout/internal/store/db"
)

// A database that has neither reached its store's last repair nor begun after it comes from an old image of the disk,
// and may have the copy that the repair replaced. See cluster.Store.Repaired.
//
// Invariant: nothing of such an image gets into service. The log does not feed it, no store copies from it, and its own
// rebuild inherits only partitions in which the store is suspect anyway. A catch-up by difference would keep a wrong id or posting.

// HearOfRepair takes the log's word on the store's last repair. The image has an old layout too, and a newer one may come later than that word.
func (s *Databases) HearOfRepair(at logpos.Index) { s.repairedByLog.Store(uint64(at)) }

// LastRepair is the index of the store's last repair, or zero.
func (s *Databases) LastRepair() logpos.Index {
	return max(logpos.Index(s.repairedByLog.Load()), s.layout.Current().LastRepair(s.self).Index)
}

// IsOldImage reports whether one of the store's databases is from before its last repair.
func (s *Databases) IsOldImage(d *db.DB) bool {
	applied, repaired := d.Applied().Index, s.LastRepair()
	return db.Genesis < applied && applied < repaired && d.Partitions().BegunAfter != repaired
}

// HearTrueBase notes the index after which the log has every entry, while it refuses them to an image. It is zero otherwise.
func (a *Repairer) HearTrueBase(base logpos.Index) { a.trueBase = base }

// mustReplayOverImage reports whether only the log can replace an image, and has all that was ever written. That log has
// released the repair, so it goes further than the image. A party to an undecided dispute keeps its copy, and waits.
func (a *Repairer) mustReplayOverImage(d *db.DB) bool {
	if a.trueBase != db.Genesis || a.failedSurveys < MaxFailedSurveys || a.databases.StrandedDB() == nil || !a.databases.IsOldImage(d) {
		return false
	}
	return a.layout.Current().Disputed.Intersect(d.Partitions().Held).Len() == 0
}
