package statements

import (
	"math/bits"
	"slices"
	"time"
)

// sizes are counts of entries. Tests use smaller ones.
type sizes struct {
	// busy is the size from which the runs of a busy store wait to be merged in one go: see partsNeeded.
	busy uint64
	// No merge makes a run with more than largest entries, and a run of half that is merged no further.
	// That bounds the room that a merge needs, and lets the oldest runs lapse whole.
	largest uint64
}

var defaultSizes = sizes{busy: 1 << 20, largest: 1 << 28}

const (
	// A tier has the runs on disk whose sizes lie between two powers of fanIn. Each tier
	// writes every entry once more, and has up to fanIn-1 runs for a statement to look in.
	fanInBits = 4
	fanIn     = 1 << fanInBits
	tierCount = 64 / fanInBits
	// maxParts bounds the memory of a merge.
	maxParts = 128
	// youngHours is for how long a run is likely to be in the kernel's cache, where looking in it costs a few microseconds.
	youngHours = 2

	// A run is rewritten by itself once this share of it is waste.
	wasteToRewrite = 0.25
	// That is not worth while for a run that will lapse whole within this share of the retention.
	runsPerRetention = 8
)

func tierOf(r *run) int { return (bits.Len64(r.count) - 1) / fanInBits }

// tiers lists the runs that may still be merged, oldest first.
func (s sizes) tiers(all runs) (tiers [tierCount]runs) {
	for _, r := range slices.Backward(all) {
		if !r.isInMemory() && r.count < s.largest/2 {
			tiers[tierOf(r)] = append(tiers[tierOf(r)], r)
		}
	}
	return tiers
}

// partsNeeded is how many of a tier's runs make a merge due, or zero if it has too few. hours are those of the newest entry.
//
// Large runs that are still young come only from a busy store, whose disk has least to spare. They wait until they add up to
// a run that is merged no further, so that a busy store writes each entry only twice.
func (s sizes) partsNeeded(tier runs, hours uint32) int {
	if len(tier) == 0 {
		return 0
	}
	waits := tier[0].count >= s.busy && hours-tier[0].top.Hours < youngHours
	var count uint64
	for i, r := range tier {
		count += r.count
		if count >= s.largest/4*3 || i+1 >= fanIn && (!waits || count >= s.largest/2) {
			return i + 1
		}
	}
	return 0
}

// nextMerge picks the oldest runs of the lowest tier that is due, if that is below a given one. It returns them newest first.
func (s sizes) nextMerge(all runs, below int) runs {
	tiers, hours := s.tiers(all), all.top().Hours
	for _, tier := range tiers[:below] {
		if s.partsNeeded(tier, hours) == 0 {
			continue
		}
		n := 0
		for count := uint64(0); n < min(len(tier), maxParts) && count+tier[n].count <= s.largest; n++ {
			count += tier[n].count
		}
		slices.Reverse(tier[:n])
		return tier[:n]
	}
	return nil
}

// backlog is how many more merges the runs would fill, beyond the first of each tier.
func (s sizes) backlog(all runs) (merges float64) {
	hours := all.top().Hours
	for _, tier := range s.tiers(all) {
		if needed := s.partsNeeded(tier, hours); needed > 0 {
			merges += float64(len(tier)-needed) / float64(needed)
		}
	}
	return merges
}

// wasteful finds a run that is worth rewriting by itself.
func wasteful(all runs, horizon, retention time.Duration) (runs, error) {
	for _, r := range all {
		if r.isInMemory() || r.Pages == 1 {
			continue
		}
		waste, err := r.voidShare()
		if err != nil {
			return nil, err
		}
		if r.top.Lapses() > horizon+retention/runsPerRetention && waste+r.lapsedShare(horizon) >= wasteToRewrite {
			return runs{r}, nil
		}
	}
	return nil, nil
}
