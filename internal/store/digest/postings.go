package digest

import (
	"maps"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/posting/stored"
	"holdout/internal/store/db"
	"holdout/internal/wire"
)

// A digest saves the sums of a partition's postings and of its index of statements, by the hour in which they lapse.
// The next one reads only what has been written since, and the postings of the hour that is lapsing now.
// The files are not the unit, because merges replace them, and because each holds records of many hours.

// saveEveryRecords bounds the work that is lost when a digest is given up.
const saveEveryRecords = 16 << 10

// postingSums cover the records of the postings up to a number, except those that have lapsed by a horizon.
type postingSums struct {
	number  uint64
	horizon engine.Uptime
	begun   engine.Uptime // when the first of them was read
	groups  map[group]*groupSum

	// While target is above number, they also cover the postings up to target in the datasets and blocks before these.
	target  uint64
	dataset int
	block   uint64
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
	first, end uint64        // the archive's blocks that have them
}

// expiryOf says when a block of postings or an entry of the index lapses, and which posting it begins with.
func expiryOf(key, value []byte) (lapses engine.Uptime, posting uint64) {
	if e, ok := stored.ParseEntry(key, value); ok {
		return engine.Uptime(e.Lapses()), e.Number
	}
	b, _ := stored.ParseBlock(key, value)
	return engine.Uptime(b.Lapses), b.First
}

// addSavedPostings brings the saved sums up to date, and adds them. It returns the number of the last posting that they cover.
func (s *Summer) addSavedPostings(scan *db.ThrottledScan, p cluster.Partition) (covered uint64, err error) {
	v, horizon := scan.View(), s.at.PostingHorizon()
	encoded, err := v.PostingSums(p)
	if err != nil {
		return 0, err
	}
	saved, ok := decodePostingSums(encoded)
	if !ok || saved.target > v.At.Postings || saved.horizon > horizon || isDueAgain(p, saved.begun, v.At.Uptime, engine.Uptime(v.DB.Tuning.RereadEvery)) {
		saved = &postingSums{begun: v.At.Uptime, groups: map[group]*groupSum{}}
	}
	saved.horizon = horizon
	maps.DeleteFunc(saved.groups, func(g group, _ *groupSum) bool { return g.hour.end() <= horizon })
	for archived := lastArchivedPosting(v, p); saved.number < max(archived, saved.target); {
		if saved.target == saved.number {
			saved.target, saved.dataset, saved.block = archived, db.PostingBlocks, 0
		}
		if err := s.advance(saved, scan, p); err != nil {
			return 0, err
		}
	}
	total := &s.sums[wire.OtherRecords]
	for g, sum := range saved.groups {
		if sum.earliest > horizon {
			total.Count, total.Hash = total.Count+sum.Count, total.Hash+sum.Hash
			continue
		}
		err := scan.Blocks(g.dataset, p, engine.Times{}, sum.first, sum.end, func(_ uint64, key, value []byte) error {
			if lapses, posting := expiryOf(key, value); hourOf(lapses) != g.hour || posting > saved.number {
				return nil
			}
			return s.Add(key, value, 0)
		})
		if err != nil {
			return 0, err
		}
	}
	return saved.number, nil
}

// isDueAgain gives each partition its own moment in the rotation, so that every pass of the scrub has its share.
func isDueAgain(p cluster.Partition, begun, now, period engine.Uptime) bool {
	phase := period / cluster.Partitions * engine.Uptime(p)
	return (begun+phase)/period != (now+phase)/period
}

// lastArchivedPosting is a number up to which the view has no record of a partition's postings in its buffer.
func lastArchivedPosting(v *db.View, p cluster.Partition) uint64 {
	last := v.At.Postings
	for _, r := range slices.Concat(v.Buffered(db.PostingBlocks, p), v.Buffered(db.StatementIndex, p)) {
		_, posting := expiryOf(r.Key, r.Value)
		last = min(last, max(posting, 1)-1)
	}
	return last
}

// advance reads the records up to the target, and saves its progress on the way.
func (s *Summer) advance(saved *postingSums, scan *db.ThrottledScan, p cluster.Partition) error {
	v, horizon, unsaved := scan.View(), s.at.PostingHorizon(), 0
	for ; saved.dataset < db.DatasetCount; saved.dataset, saved.block = saved.dataset+1, 0 {
		var latest *groupSum // saves most looks into the groups
		var latestHour hour
		after, end := engine.Times{Postings: saved.number}, v.Archive(saved.dataset).End()
		err := scan.Blocks(saved.dataset, p, after, saved.block, end, func(block uint64, key, value []byte) error {
			if unsaved++; unsaved >= saveEveryRecords && block != saved.block {
				saved.block, unsaved = block, 0
				v.SavePostingSums(p, saved.encode())
			}
			saved.block = block
			lapses, posting := expiryOf(key, value)
			if lapses <= horizon || posting <= saved.number || posting > saved.target {
				return nil
			}
			if g := (group{saved.dataset, hourOf(lapses)}); latest == nil || g.hour != latestHour {
				if saved.groups[g] == nil {
					saved.groups[g] = &groupSum{earliest: lapses, first: block}
				}
				latest, latestHour = saved.groups[g], g.hour
			}
			latest.earliest, latest.first, latest.end = min(latest.earliest, lapses), min(latest.first, block), max(latest.end, block+1)
			latest.Add(s.hasher.Hash(key, value, 0))
			return nil
		})
		if err != nil {
			return err
		}
	}
	saved.number = saved.target
	v.SavePostingSums(p, saved.encode())
	return nil
}

func (s *postingSums) encode() []byte {
	b := codec.AppendInt(codec.AppendInt(codec.AppendUint(nil, s.number), s.horizon), s.begun)
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, s.target), s.dataset), s.block)
	for g, sum := range s.groups {
		b = codec.AppendUint(codec.AppendUint(append(codec.AppendUint(b, int(g.hour)), byte(g.dataset)), sum.Count), sum.Hash)
		b = codec.AppendUint(codec.AppendUint(codec.AppendInt(b, g.hour.end()-sum.earliest), sum.first), sum.end)
	}
	return b
}

func decodePostingSums(encoded []byte) (s *postingSums, ok bool) {
	r := codec.NewReader(encoded)
	s = &postingSums{number: r.Uint(), horizon: engine.Uptime(r.Int()), begun: engine.Uptime(r.Int()), groups: map[group]*groupSum{}}
	s.target, s.dataset, s.block = r.Uint(), int(r.Uint()), r.Uint()
	ok = s.target >= s.number && s.dataset > db.SettledIDs
	for r.Len() > 0 && r.Err() == nil {
		g := group{hour: hour(r.Uint()), dataset: int(r.Byte())}
		sum := wire.Sum{Count: r.Uint(), Hash: r.Uint()}
		s.groups[g] = &groupSum{Sum: sum, earliest: g.hour.end() - engine.Uptime(r.Int()), first: r.Uint(), end: r.Uint()}
		ok = ok && g.dataset < db.DatasetCount
	}
	return s, ok && r.Finish() == nil
}
