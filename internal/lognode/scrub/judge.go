package scrub

import (
	"fmt"
	"holdout/internal/logpos"
	"maps"
	"slices"
	"strings"

	"holdout/internal/cluster"
	"holdout/internal/wire"
)

// camp is the copies of a partition that agree with each other.
type camp struct {
	sums   wire.Sums
	stores []cluster.Process
}

func (c camp) spansSites() bool {
	return slices.ContainsFunc(c.stores, func(s cluster.Process) bool { return s.Place() != c.stores[0].Place() })
}

// camps come largest first.
func (c *comparison) camps(p cluster.Partition) (camps []camp) {
	for _, store := range slices.Sorted(maps.Keys(c.sums[p])) {
		sums := c.sums[p][store]
		if i := slices.IndexFunc(camps, func(c camp) bool { return c.sums == sums }); i >= 0 {
			camps[i].stores = append(camps[i].stores, store)
		} else {
			camps = append(camps, camp{sums, []cluster.Process{store}})
		}
	}
	slices.SortStableFunc(camps, func(a, b camp) int { return len(b.stores) - len(a.stores) })
	return camps
}

// verdict is what a comparison shows of one partition.
type verdict struct {
	at       logpos.Index
	camps    []camp
	outvoted []cluster.Process // empty unless the first camp is a majority, or trusted
	majority bool              // the first camp is one
	trusted  bool              // the first camp has a copy that a ruling trusts, and no other camp has
	echoes   []cluster.Process // those of the first camp that may be mere copies of the rest of it
	unheard  []cluster.Process // they should have a copy or are suspected of one, and gave no digest
	unplaced []cluster.Process // the other stores that gave no digest, and have not said that they keep no copy
}

func (c *comparison) judge(p cluster.Partition, l lineage, ruling cluster.Ruling) verdict {
	v, asked := verdict{at: c.at, camps: c.camps(p)}, 0
	for store, has := range c.copies {
		if has.Serves.Has(p) {
			asked++
		}
		if _, heard := c.sums[p][store]; heard {
			continue
		}
		// The layout may have taken the partition from a store that is down, and may give it back.
		mayKeep := slices.Contains(ruling.Suspects, store) && !has.Lacks.Has(p)
		if has.Placed.Has(p) || has.Serves.Has(p) || mayKeep {
			v.unheard = append(v.unheard, store)
		} else if !has.Lacks.Has(p) {
			v.unplaced = append(v.unplaced, store)
		}
	}
	if len(v.camps) == 0 || v.hearsOnlyLosers(ruling) {
		return v
	}
	isTrusted := func(c camp) bool {
		return slices.ContainsFunc(c.stores, func(s cluster.Process) bool { return slices.Contains(ruling.Trusted, s) })
	}
	if i := slices.IndexFunc(v.camps, isTrusted); i >= 0 && !slices.ContainsFunc(v.camps[i+1:], isTrusted) {
		v.camps[0], v.camps[i] = v.camps[i], v.camps[0]
		v.trusted, v.outvoted = true, storesOf(v.camps[1:])
		return v
	}
	// A party to a dispute keeps its vote while it is out of service, or stopping it would decide the dispute.
	absent := slices.DeleteFunc(v.unheardOf(ruling.Suspects), func(s cluster.Process) bool { return c.copies[s].Serves.Has(p) })
	var opinions camp
	accused := storesOf(v.camps[1:])
	for _, store := range v.camps[0].stores {
		if l.independent(c, replica{p, store}, slices.Concat(accused, absent)) {
			opinions.stores = append(opinions.stores, store)
		} else {
			v.echoes = append(v.echoes, store)
		}
	}
	if v.majority = 2*len(opinions.stores) > asked+len(absent)-len(v.echoes) && opinions.spansSites(); v.majority {
		v.outvoted = accused
	}
	return v
}

// confirming spares a copy that was not outvoted the first time too. If the second
// look missed a copy that the first had heard, their difference still stands.
func (v verdict) confirming(first verdict) verdict {
	v.outvoted = slices.DeleteFunc(v.outvoted, func(s cluster.Process) bool { return !slices.Contains(first.outvoted, s) })
	if len(v.camps) <= 1 && v.missesAny(storesOf(first.camps)) {
		first.outvoted = nil
		return first
	}
	return v
}

func (v verdict) missesAny(stores []cluster.Process) bool {
	return slices.ContainsFunc(stores, func(s cluster.Process) bool { return slices.Contains(v.unheard, s) })
}

func storesOf(camps []camp) (stores []cluster.Process) {
	for _, c := range camps {
		stores = append(stores, c.stores...)
	}
	return stores
}

// difference words how each camp departs from the largest.
func (v verdict) difference() string {
	var clauses []string
	for _, c := range v.camps[1:] {
		for kind, ours := range c.sums {
			theirs := v.camps[0].sums[kind]
			if ours.Count != theirs.Count {
				clauses = append(clauses, fmt.Sprintf("%d %v on %s against %d", ours.Count, wire.RecordKind(kind), list(c.stores), theirs.Count))
			} else if ours != theirs {
				clauses = append(clauses, fmt.Sprintf("other %v on %s than", wire.RecordKind(kind), list(c.stores)))
			}
		}
	}
	text := strings.Join(clauses, ", and ") + " on " + list(v.camps[0].stores)
	if len(v.outvoted) == 0 && len(v.echoes) > 0 {
		text += fmt.Sprintf(" (%s may have been copied after they came to differ, and is no second opinion)", list(v.echoes))
	}
	return text
}

func list(stores []cluster.Process) string { return strings.Trim(fmt.Sprint(stores), "[]") }
