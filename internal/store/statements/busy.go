package statements

import (
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/store/pagefile"
)

// BusyEntries estimates, for each partition, the entries after a position that belong to accounts which fill whole pages.
// Those are what makes one partition larger than another. It reads only the fences, and passes over any that it cannot read.
func (s Snapshot) BusyEntries(after engine.Times) (entries [cluster.Partitions]uint64) {
	for _, r := range s.version.State {
		if r.top.Number <= after.Postings {
			continue
		}
		fences, _ := r.fences()
		for i := 1; i < len(fences); i++ {
			first, next := fences[i-1], fences[i]
			if p := cluster.PartitionOfHash(first.account); first.account == next.account && first.number > after.Postings && !r.void.Has(p) {
				entries[p] += r.entriesInPage(first.number - next.number)
			}
		}
	}
	return entries
}

// entriesInPage is for a full page of one account that spans so many numbers.
func (r *run) entriesInPage(span uint64) uint64 {
	if r.varints { // an entry takes a byte for its hours, and a varint for the step from the last number
		for stepBytes := uint64(1); ; stepBytes++ {
			if entries := pagefile.PageRoom / (1 + stepBytes); span/entries>>(7*stepBytes) == 0 {
				return entries
			}
		}
	}
	const longestStepBits = 3 // the longest of some thousand random steps is about eight times their mean
	for stepBits := uint64(longestStepBits); ; stepBits++ {
		if entries := min(pageBits/(1+stepBits), maxPageEntries); span/entries>>(stepBits-longestStepBits) == 0 {
			return entries
		}
	}
}
