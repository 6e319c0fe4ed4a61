package digest

import (
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/logpos"
	"holdout/internal/posting/stored"
	"holdout/internal/store/db"
	"holdout/internal/store/keyspace"
	"holdout/internal/wire"
)

// Nearly all of a large partition is ids and postings in sealed files, which never change. So a digest remembers
// their sums, by the hour in which they lapse. The next one reads only what has been written since, and the one hour
// that is lapsing now. The result is the same as that of a whole reading. The files are not the unit, because each
// site cuts them elsewhere. Damage to them is left to the store's checksum scan.

// Sealed is what one digest of a partition leaves for the next. It is never changed.
type Sealed struct {
	at     logpos.Index
	hour   hour   // it covers the records that lapse up to this hour
	number uint64 // and so all those of the postings up to this number
	groups map[group]*groupSum
}

// An hour is the times after one full hour of the uptime, up to and with the next.
type hour int32

func hourOf(lapses engine.Uptime) hour { return hour((time.Duration(lapses)-1)/time.Hour + 1) }

func (h hour) end() engine.Uptime { return engine.Uptime(time.Duration(h) * time.Hour) }

// A group is the records of one dataset that lapse in one hour.
type group struct {
	dataset int
	hour    hour
}

type groupSum struct {
	wire.Sum
	earliest   engine.Uptime // at which one of the records lapses
	posting    uint64        // the lowest that they concern, or zero for ids
	first, end uint64        // the archive's blocks that have them
}

// A stamp says when the record of a dataset lapses, and which posting it begins with, if any. Other records lapse at zero.
type stamp struct {
	group
	lapses  engine.Uptime
	posting uint64
}

func stampOf(key, value []byte) (s stamp) {
	if keyspace.IsID(key) {
		s.dataset, s.lapses = db.SettledIDs, engine.ForgetAt(value)
	} else if e, ok := stored.ParseEntry(key, value); ok {
		s.dataset, s.lapses, s.posting = db.StatementIndex, engine.Uptime(e.Lapses()), e.Number
	} else if b, ok := stored.ParseBlock(key, value); ok {
		s.dataset, s.lapses, s.posting = db.PostingBlocks, engine.Uptime(b.Lapses), b.First
	}
	s.hour = hourOf(s.lapses)
	return s
}

// Partition sums up a partition of a scan's view. It also returns what the next digest need not read again.
// The earlier digest may be nil. Otherwise it must be of the same partition, and of the same db.Edition.
func (s *Summer) Partition(scan *db.ThrottledScan, at db.AppliedState, p cluster.Partition, earlier *Sealed) (wire.Sums, *Sealed, error) {
	if earlier == nil || earlier.at > at.Index {
		earlier = &Sealed{}
	}
	// Whatever is written from now on lapses after the present uptime.
	next := &Sealed{at: at.Index, hour: hourOf(at.Uptime+1) - 1, number: at.Postings, groups: map[group]*groupSum{}}
	err := scan.Locate(p, engine.Times{Uptime: earlier.hour.end(), Postings: earlier.number}, func(block uint64, key []byte, r db.Record) error {
		stamp := stampOf(key, r.Value)
		if stamp.lapses > 0 && stamp.hour <= earlier.hour {
			return nil
		} else if stamp.lapses > 0 && block == db.NoBlock { // the next digest would not know where to find it
			next.hour = min(next.hour, stamp.hour-1)
		}
		return s.add(stamp, block, key, r)
	})
	for g, sum := range earlier.groups {
		switch {
		case err != nil || g.hour.end() <= s.horizon:
		case sum.earliest > s.horizon:
			s.groups[g] = sum
		default:
			err = scan.Blocks(g.dataset, p, sum.first, sum.end, func(block uint64, key []byte, r db.Record) error {
				if stamp := stampOf(key, r.Value); stamp.group == g {
					return s.add(stamp, block, key, r)
				}
				return nil
			})
		}
	}
	if err != nil {
		return wire.Sums{}, nil, err
	}
	sums, err := s.Sum()
	for g, sum := range s.groups {
		if g.hour <= next.hour {
			next.groups[g] = sum
		} else if sum.posting != 0 {
			next.number = min(next.number, sum.posting-1)
		}
	}
	return sums, next, err
}
