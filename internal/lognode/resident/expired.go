package resident

import (
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
)

// No client is told when its hold expires, so it soon asks, with LOOKUP or a late CAPTURE. Every later
// command of its connection would wait for the store that has the record.

const (
	// expiredSlots keep a hold for 26 s on average at the peak, and take 18 MiB at the most.
	expiredSlots       = 64 << 10
	largestExpiredHold = 256
)

// expiredHolds has the latest hold to expire for each slot.
//
// Invariant: each record is the last that the log has written for its id.
type expiredHolds struct {
	ids     *[expiredSlots]fingerprint // apart from the records, since every write of an id reads one
	records *[expiredSlots][]byte      // empty in a slot that has none
}

// note is for each write of an id. It drops the former record, and keeps the new one if it may.
func (e *expiredHolds) note(id fingerprint, record []byte, mayKeep bool) {
	slot := id.hash % expiredSlots
	if mayKeep && len(record) > 0 && len(record) <= largestExpiredHold && schema.State(record[0]) == schema.StateExpired {
		if e.ids == nil {
			e.ids, e.records = new([expiredSlots]fingerprint), new([expiredSlots][]byte)
		}
		e.ids[slot], e.records[slot] = id, append(e.records[slot][:0], record...)
	} else if e.ids != nil && e.ids[slot] == id {
		e.records[slot] = e.records[slot][:0]
	}
}

// find leaves a forgotten id to the stores, which may have dropped it.
func (e *expiredHolds) find(id fingerprint, horizon engine.Uptime) (record []byte, found bool) {
	if e.ids == nil || e.ids[id.hash%expiredSlots] != id {
		return nil, false
	}
	if record = e.records[id.hash%expiredSlots]; len(record) == 0 || schema.IsForgotten(record, horizon) {
		return nil, false
	}
	return record, true
}
