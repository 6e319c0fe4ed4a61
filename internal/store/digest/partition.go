package digest

import (
	"math"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/store/db"
	"holdout/internal/wire"
)

// FromSavedSums gives the digest of a partition of a scan's view. Of the ids and postings, which are nearly all
// of a large partition, it reads only the newest. Damage to the other files is left to the store's checksum scan.
func FromSavedSums(scan *db.ThrottledScan, p cluster.Partition) (wire.Sums, error) {
	s := summerOf(scan)
	defer s.Close()
	ids, err := savedIDSum(scan, p) // first, while the archive still has all files of the view
	if err != nil {
		return wire.Sums{}, err
	}
	s.sums[wire.SettledIDs] = ids.Sum
	postings, err := s.addSavedPostings(scan, p)
	if err == nil {
		err = scan.PartitionFrom(p, engine.Times{Uptime: ids.Through, Postings: postings}, ids.FirstBlock, s.addRecord)
	}
	if err != nil {
		return wire.Sums{}, err
	}
	return s.Sum()
}

// FromAllRecords gives the same digest by reading everything. It is asked for when copies seem to differ,
// so it also checks the saved sums, and discards them if they are wrong.
func FromAllRecords(scan *db.ThrottledScan, p cluster.Partition) (wire.Sums, error) {
	ids, err := savedIDSum(scan, p)
	if err != nil {
		return wire.Sums{}, err
	}
	s := summerOf(scan)
	defer s.Close()
	if err := scan.Partition(p, s.addRecord); err != nil {
		return wire.Sums{}, err
	}
	sums, covered, err := s.sumWithIDsThrough(ids.Through)
	if err != nil {
		return wire.Sums{}, err
	}
	v := scan.View()
	if v.SavePostingSums(p, nil); covered != ids.Sum {
		v.DB.Log.Error("the ids are not what they were when they were summed: suspect this machine, or a bug", "partition", p)
		err = v.DiscardIDSums(scan.Err)
	}
	return sums, err
}

func summerOf(scan *db.ThrottledScan) *Summer {
	v := scan.View()
	return New(v.DB.Secret, v.At.Times, ScratchOf(v.DB), scan.Step)
}

func savedIDSum(scan *db.ThrottledScan, p cluster.Partition) (db.IDAnswer, error) {
	v := scan.View()
	return v.SavedIDSum(db.IDQuestion{Partition: p, After: v.At.Horizon(), Through: math.MaxInt64, RestPerWork: scan.RestPerWork(), StillWaiting: scan.Err})
}

func (s *Summer) addRecord(key []byte, r db.Record) error { return s.Add(key, r.Value, r.Due) }
