package scrubapi

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"holdout/internal/cluster"
)

// String is the status for a terminal.
func (s Status) String() string {
	var b strings.Builder
	if pass := s.Last; pass.Number == 0 {
		b.WriteString("This leader has not finished a scrub yet.\n")
	} else {
		fmt.Fprintf(&b, "Compared %d copies of %d partitions, with %d records, in %.1f s until %s: %s.\n", pass.Copies, pass.Partitions,
			pass.Records, pass.Ended.Sub(pass.Began).Seconds(), pass.Ended.UTC().Format(time.RFC3339), pass.outcome())
		if pass.Alone > 0 {
			fmt.Fprintf(&b, "  %d partitions had no second copy to compare with\n", pass.Alone)
		}
		for _, store := range slices.Sorted(maps.Keys(pass.Skipped)) {
			fmt.Fprintf(&b, "  left out %s: %s\n", store, pass.Skipped[store])
		}
	}
	if s.Current.Number != 0 {
		fmt.Fprintf(&b, "A scrub is under way: %d of %d partitions.\n", s.Current.Partitions, cluster.Partitions)
	}
	for _, f := range s.Findings {
		fmt.Fprintf(&b, "  %v\n", f)
	}
	return b.String()
}

func (p Pass) outcome() string {
	if p.Differing == 0 {
		return "no copies differed"
	}
	return fmt.Sprintf("THE COPIES OF %d DIFFERED", p.Differing)
}
