package transfer

import (
	"sync"

	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/keyhash"
	"holdout/internal/store/db"
	"holdout/internal/store/keyspace"
)

// smallRecordBytes is enough for an account or a hold with ordinary names.
const smallRecordBytes = 128

// A listing has the hashes of the records in a range, in path order. It keeps each small record as a chunk has it, and only the
// key of a large one. A search for a record costs as much as listing twenty, and in a busy cluster more than one in twenty soon differs.
type listing struct {
	salt     keyhash.Secret
	entries  []listed
	kept     []byte
	keyBytes int
	bytes    int // that the records would take in chunks
	digest   rangeDigest
}

type listed struct {
	recordHash
	start, end uint32 // in kept
}

// listings keeps their memory, since to grow a listing costs as much as to hash its records.
var listings = sync.Pool{New: func() any { return new(listing) }}

// newListing returns an empty listing, which should be put back into listings.
func newListing(salt keyhash.Secret) *listing {
	l := listings.Get().(*listing)
	*l = listing{salt: salt, entries: l.entries[:0], kept: l.kept[:0]}
	return l
}

// A recordHash has two independent halves: one for sketches, and one for digests.
type recordHash struct{ sketched, summed uint64 }

type rangeDigest struct{ records, sum uint64 }

func (d *rangeDigest) add(h recordHash)    { d.records, d.sum = d.records+1, d.sum+h.summed }
func (d *rangeDigest) remove(h recordHash) { d.records, d.sum = d.records-1, d.sum-h.summed }

// hashOf is for a record that is not to be listed.
func (l *listing) hashOf(key []byte, r db.Record) (h recordHash) {
	both := appendRecord(l.kept, key, r)
	h.sketched, h.summed = l.salt.WideWords(both[len(l.kept):])
	l.kept = both[:len(l.kept)]
	return h
}

func (l *listing) add(key []byte, r db.Record) {
	start := len(l.kept)
	l.kept = appendRecord(l.kept, key, r)
	var h recordHash
	h.sketched, h.summed = l.salt.WideWords(l.kept[start:])
	l.keyBytes, l.bytes = l.keyBytes+len(key), l.bytes+len(l.kept)-start
	if len(l.kept)-start > smallRecordBytes {
		l.kept = codec.AppendBytes(l.kept[:start], key)
	}
	l.entries = append(l.entries, listed{h, uint32(start), uint32(len(l.kept))})
	l.digest.add(h)
}

// exceeds reports whether the listing has reached so many times the size of a range.
func (l *listing) exceeds(times, records int) bool {
	return len(l.entries) >= times*records || l.keyBytes >= times*rangeKeyBytes
}

// record gives a listed record by its number. That has only its key unless it was kept.
func (l *listing) record(i int) (key []byte, r db.Record, kept bool) {
	in := codec.NewReader(l.kept[l.entries[i].start:l.entries[i].end])
	if key = in.Bytes(); in.Len() == 0 {
		return key, r, false
	}
	return key, db.Record{Due: engine.Time(in.Int()), Value: in.Bytes()}, true
}

func (l *listing) toggleInto(s sketch) sketch {
	for i := range l.entries {
		s.toggle(l.entries[i].sketched)
	}
	return s
}

// find returns the numbers of the records that have some of the hashes, in order, and the hashes that none has.
func (l *listing) find(hashes []uint64) (numbers []int, unknown []uint64) {
	wanted := make(map[uint64]struct{}, len(hashes))
	var filter [1 << 12]uint64 // spares most records the search in the map
	for _, h := range hashes {
		wanted[h] = struct{}{}
		filter[h>>52] |= 1 << (h % 64)
	}
	for i := 0; i < len(l.entries) && len(wanted) > 0; i++ {
		h := l.entries[i].sketched
		if filter[h>>52]&(1<<(h%64)) == 0 {
			continue
		}
		if _, ok := wanted[h]; ok {
			numbers = append(numbers, i)
			delete(wanted, h)
		}
	}
	for h := range wanted {
		unknown = append(unknown, h)
	}
	return numbers, unknown
}

// addAccounts adds the listing's accounts, but for those with some numbers, which are in order. It reports whether it had kept them all.
func (l *listing) addAccounts(to *db.ComparedAccounts, except []int) bool {
	for i := range l.entries {
		if len(except) > 0 && except[0] == i {
			except = except[1:]
		} else if key, r, kept := l.record(i); kept {
			to.Add(key, r)
		} else if keyspace.IsAccount(key) {
			return false
		}
	}
	return true
}
