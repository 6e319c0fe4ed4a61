package transfer

import (
	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/posting/stored"
	"holdout/internal/store/db"
)

// skew is how many more bytes some partitions take on the wire than a usual one. Records are spread by their hash,
// except that the index of an account's statement lies in one partition. A busy account's can be half of a copy.
type skew map[cluster.Partition]uint64

// skewOf is for the records that follow a position. It is empty if the database cannot be read.
func skewOf(d *db.DB, after engine.Times) skew {
	v, err := d.View(db.Latest)
	if err != nil {
		return nil
	}
	defer v.Close()
	var entry stored.Entry
	s, entryBytes := skew{}, len(appendRecord(nil, entry.AppendKey(nil), db.Record{Value: entry.AppendValue(nil)}))
	for p, entries := range v.BusyStatementEntries(after) {
		if entries > 0 {
			s[cluster.Partition(p)] = entries * uint64(entryBytes)
		}
	}
	return s
}

func (s skew) append(b []byte) []byte {
	for p := range cluster.AllPartitions().All() {
		if bytes, ok := s[p]; ok {
			b = codec.AppendUint(append(b, byte(p)), bytes)
		}
	}
	return b
}

func readSkew(r *codec.Reader) skew {
	s := skew{}
	for r.Len() > 0 && r.Err() == nil {
		p := cluster.Partition(r.Byte())
		s[p] = r.Uint()
	}
	return s
}

// noteSkew keeps the latest that any source has told of each partition.
func (m *scheduler) noteSkew(told skew) {
	for p, bytes := range told {
		m.skew[p] = bytes
	}
}
