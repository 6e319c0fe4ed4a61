package paging

import (
	"iter"

	"holdout/internal/engine/logclock"
)

// RecentWrites is a ring of the latest writes of keys, openings of accounts, or changes of holds.
type RecentWrites struct {
	ring          []RecentWrite
	oldest, count int           // the numbers of the first write that it has, and of the next
	bytes         int           // of their keys and records
	After         logclock.Time // it has every write with a later stamp
}

type RecentWrite struct {
	Hash       uint64        // of the key, or of a hold's payer
	At, EndsAt logclock.Time // from the second on, the key is not alive, or the hold not open

	data      []byte // the key, and the record of an open hold
	keyLength int
	space     [48]byte // for the usual data, which thus costs no allocation and no further cache miss
}

const (
	// RecentWritesKept covers half a second at 16,000 a second.
	RecentWritesKept = 8 << 10
	recentBytesKept  = 2 << 20
)

func (w *RecentWrite) key() []byte    { return w.data[:w.keyLength] }
func (w *RecentWrite) record() []byte { return w.data[w.keyLength:] }

// Add copies the key and the record.
func (r *RecentWrites) Add(w RecentWrite, key, record []byte) {
	r.bytes += len(key) + len(record)
	for r.oldest < r.count && (r.count-r.oldest == RecentWritesKept || r.bytes > recentBytesKept) {
		r.After = max(r.After, r.remove(r.oldest))
		r.oldest++
	}
	if r.count == len(r.ring) && r.count < RecentWritesKept {
		r.ring = append(r.ring, RecentWrite{})
	}
	slot := &r.ring[r.count%RecentWritesKept]
	*slot = w
	slot.data, slot.keyLength = append(append(slot.space[:0], key...), record...), len(key)
	r.count++
}

// remove returns the stamp of the write.
func (r *RecentWrites) remove(number int) logclock.Time {
	w := &r.ring[number%RecentWritesKept]
	r.bytes, w.data = r.bytes-len(w.data), nil
	return w.At
}

// Mark is for RollBack.
func (r *RecentWrites) Mark() int { return r.count }

// RollBack forgets the writes since a mark, which have been undone.
func (r *RecentWrites) RollBack(mark int) {
	for r.count > max(mark, r.oldest) {
		r.count--
		r.remove(r.count)
	}
}

// since yields the writes after a stamp whose hashes are in a range, the latest first. It must not be before r.After.
func (r *RecentWrites) since(stamp logclock.Time, first, last uint64) iter.Seq[*RecentWrite] {
	return func(yield func(*RecentWrite) bool) {
		for n := r.count - 1; n >= r.oldest && r.ring[n%RecentWritesKept].At > stamp; n-- {
			if w := &r.ring[n%RecentWritesKept]; first <= w.Hash && w.Hash <= last && !yield(w) {
				return
			}
		}
	}
}
