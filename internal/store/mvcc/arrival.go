package mvcc

import (
	"holdout/internal/engine"
	"holdout/internal/expanded"
	"holdout/internal/store/keyspace"
	"holdout/internal/wire"
)

// arrival is what a segment needs to give an entry back in the form in which the log sent it, which the redo log keeps.
// That is its first versions and listings, and the folded postings from which the others follow.
type arrival struct {
	versions, listings extent  // that came as effects
	folded             version // without a path
}

type extent struct{ first, count int32 }

func (seg *Segment) noteArrival(versions, listings extent, folded []byte) {
	seg.arrivals = append(seg.arrivals, arrival{versions, listings, version{offset: len(seg.data), valueBytes: int32(len(folded))}})
	seg.appendValue(folded)
}

// Entries yields each entry as it arrived, but with the times of the state after it. One is valid only until the next.
func (seg *Segment) Entries(yield func(AppliedState, *wire.Applied) bool) {
	var e wire.Applied
	var space []byte
	for i, state := range seg.states {
		arrived := &seg.arrivals[i]
		e = wire.Applied{Position: state.Position, Times: state.Times, Writes: state.Writes, Effects: e.Effects[:0], Folded: seg.record(&arrived.folded).Value}
		for n := range arrived.versions.count {
			v := &seg.versions[arrived.versions.first+n]
			r := seg.record(v)
			e.Effects = append(e.Effects, engine.Effect{Key: keyspace.KeyOfPath(seg.path(v)), Value: r.Value, Due: r.Due})
		}
		e.Effects, space = expanded.AppendListings(e.Effects, space[:0], seg.listings.entries[arrived.listings.first:][:arrived.listings.count])
		if !yield(state, &e) {
			return
		}
	}
}
