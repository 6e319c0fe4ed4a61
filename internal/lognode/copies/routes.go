package copies

import (
	"cmp"
	"math"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/keyhash"
	"holdout/internal/voting"
)

// switchMargin is how far a copy must be ahead, in log time, to take a
// partition from one that is nearer or has it already. It is well above the
// interval of reports, whose timing would otherwise decide.
const switchMargin = engine.Time(250 * time.Millisecond)

// Routes says which store answers for each partition. It never changes, so it
// can be shared.
type Routes struct {
	// Stores lists the stores that answer for some partition.
	Stores []cluster.Process
	// Applied is the position that all of them have reached.
	Applied voting.Index
	// Uncovered holds the partitions with no serving copy in touch. They are
	// routed to the own site, in hope.
	Uncovered cluster.PartitionSet

	secret keyhash.Secret
	number [cluster.Partitions]uint8 // into Stores
	spill  spill
}

// Routes picks for each partition a store of the own site, unless those are dead
// or well behind another copy. previous may be nil.
func (t *Table) Routes(now voting.Time, previous *Routes) *Routes {
	r := &Routes{Applied: math.MaxUint64, secret: t.secret}
	chooser := newChooser(now, t)
	for p := range cluster.AllPartitions().All() {
		var incumbent cluster.Process
		if previous != nil {
			incumbent = previous.StoreOf(p)
		}
		chosen := chooser.choose(p, t.byName[incumbent])
		if chosen == nil {
			r.Uncovered.Add(p)
			chosen = t.owner(p)
		}
		number := slices.Index(r.Stores, chosen.name)
		if number < 0 {
			number = len(r.Stores)
			r.Stores = append(r.Stores, chosen.name)
		}
		r.number[p] = uint8(number)
		r.Applied = min(r.Applied, chosen.report.Applied.Index)
	}
	if previous != nil {
		r.spill = t.spillFrom(r, previous.spill, now)
	}
	return r
}

// chooser picks a store for one partition after another.
type chooser struct {
	now     voting.Time
	serving []*store // the furthest first
	own     []candidate
}

// candidate is a serving store of the own site.
type candidate struct {
	*store
	stays cluster.PartitionSet
	// load counts twice the partitions that it was chosen for, and once those
	// that it may yet be chosen for. Two copies thus share the reads evenly.
	load int
}

func newChooser(now voting.Time, t *Table) *chooser {
	c := &chooser{now: now, serving: serving(now, t.all)}
	slices.SortStableFunc(c.serving, func(a, b *store) int { return cmp.Compare(b.report.Time, a.report.Time) })
	for _, s := range serving(now, t.own()) {
		stays := s.report.Serves.Intersect(s.layout.Goal())
		c.own = append(c.own, candidate{s, stays, stays.Len()})
	}
	return c
}

// choose compares copies by the log time that they have reached. That finds the
// slow as well as the dead, and favours near sites, whose reports are fresher.
// Reads leave a store as soon as its successor serves, well before it drops anything.
func (c *chooser) choose(p cluster.Partition, incumbent *store) *store {
	furthest := slices.IndexFunc(c.serving, func(s *store) bool { return s.report.Serves.Has(p) })
	if furthest < 0 {
		return nil
	}
	best := c.serving[furthest]
	current := func(s *store) bool {
		return s.report.Serves.Has(p) && s.report.Time+switchMargin >= best.report.Time && !s.quiet(c.now)
	}
	if s := c.leastLoaded(p, current); s != nil {
		return s
	}
	for _, s := range c.own {
		if current(s.store) {
			return s.store
		}
	}
	if slices.Contains(c.serving, incumbent) && current(incumbent) {
		return incumbent
	}
	if heard := slices.IndexFunc(c.serving, current); heard >= 0 {
		return c.serving[heard]
	}
	return best
}

// leastLoaded chooses among the own stores that are to keep p.
func (c *chooser) leastLoaded(p cluster.Partition, current func(*store) bool) *store {
	var chosen *candidate
	for i := range c.own {
		if s := &c.own[i]; s.stays.Has(p) {
			s.load--
			if current(s.store) && (chosen == nil || s.load < chosen.load) {
				chosen = s
			}
		}
	}
	if chosen == nil {
		return nil
	}
	chosen.load += 2
	return chosen.store
}

// StoreOf is the store that answers for p.
func (r *Routes) StoreOf(p cluster.Partition) cluster.Process { return r.Stores[r.number[p]] }

// StoreOfKey is the store that answers for a key.
func (r *Routes) StoreOfKey(key []byte) cluster.Process {
	return r.StoreOf(cluster.PartitionOf(r.secret, key))
}

// PartitionsOf is the set that one of Stores answers for.
func (r *Routes) PartitionsOf(name cluster.Process) cluster.PartitionSet {
	var set cluster.PartitionSet
	for p := range cluster.AllPartitions().All() {
		if r.StoreOf(p) == name {
			set.Add(p)
		}
	}
	return set
}

// Share is the part of a list of keys that one store answers for.
type Share struct {
	Store cluster.Process
	Keys  [][]byte
	Slots []uint32 // each key's place in the list
}

// Split divides keys among their stores.
func (r *Routes) Split(keys [][]byte) []Share {
	shares := make([]Share, len(r.Stores))
	for slot, key := range keys {
		number := r.number[cluster.PartitionOf(r.secret, key)]
		share := &shares[number]
		if share.Keys == nil {
			likely := len(keys)/len(shares) + 8
			*share = Share{r.Stores[number], make([][]byte, 0, likely), make([]uint32, 0, likely)}
		}
		share.Keys = append(share.Keys, key)
		share.Slots = append(share.Slots, uint32(slot))
	}
	return slices.DeleteFunc(shares, func(s Share) bool { return s.Keys == nil })
}
