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
