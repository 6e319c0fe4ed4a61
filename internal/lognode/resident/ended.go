package resident

import (
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
)

// A hold that has ended may have a second record, of what it has paid or been refunded since. Few holds have one, but LOOKUP
// and a late POST must know that, and only the first record names it. So they would wait for two stores in turn.

// endedBuckets takes 512 KiB. If one hold in a second gets such a record, 95% of the others are proved to have none for an hour.
const endedBuckets = 64 << 10

// endedHolds proves that a hold has no second record. That record's key is made of the number of the hold's
// first posting, and is written only after that posting. So the log has seen all such writes for the later holds.
//
// Invariant: no record has been written for a number from `from` on that is above the highest of its bucket.
type endedHolds struct {
	from    uint64 // zero until an entry has told how many postings there are
	highest *[endedBuckets]uint64
}

// note is for each key that an entry writes.
func (e *endedHolds) note(key []byte, hash uint64) {
	if number, ok := schema.EndedHoldOf(key); ok {
		if e.highest == nil {
			e.highest = new([endedBuckets]uint64)
		}
		e.highest[hash%endedBuckets] = max(e.highest[hash%endedBuckets], number)
	}
}

// follow is for the end of each entry. The voting core's have no times.
func (e *endedHolds) follow(times *engine.Times) {
	if e.from == 0 && times.Time != 0 {
		e.from = times.Postings + 1
	}
}

func (e *endedHolds) provesAbsent(key []byte, hash uint64) bool {
	number, ok := schema.EndedHoldOf(key)
	return ok && e.from != 0 && number >= e.from && (e.highest == nil || number > e.highest[hash%endedBuckets])
}
