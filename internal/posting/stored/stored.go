// Package stored defines the records in which stores and backups keep postings. It does no I/O.
//
// A log entry has each block of postings once. On its way into the stores (package expanded), the block
// becomes two kinds of record, which are then kept and copied like any other:
//
//   - a Block for each stripe that the block has postings of, in that stripe's partition;
//   - an Entry for each account of each posting, and for its reference, in the partition of that one's key. Entries are the index of statements.
//
// Both carry the time at which they lapse, so every copy agrees on which of them count at a position.
// journal/postings-archive.md gives the reasons.
package stored

import (
	"encoding/binary"
	"math"
	"math/bits"
	"time"

	"holdout/internal/codec"
	"holdout/internal/posting"
)

// The first bytes of the records' keys.
const (
	BlockNamespace = 'b'
	EntryNamespace = 'x'
)

// StripePostings is the number of consecutive postings that lie in one partition. Data on disk depends on it.
const StripePostings = 1 << 20

// StripeStart is the first number of a posting's stripe.
func StripeStart(number uint64) uint64 { return number &^ (StripePostings - 1) }

// StripeEnd is the first number after a posting's stripe.
func StripeEnd(number uint64) uint64 { return StripeStart(number) + StripePostings }

// Partition deals the stripes to the 256 partitions in turn. A new store is dealt one unbroken
// range of partitions, so the bits are reversed: consecutive stripes then go to different stores.
func Partition(number uint64) uint8 { return bits.Reverse8(uint8(number / StripePostings)) }

// Block is a block of postings as one stripe keeps it.
type Block struct {
	// First and End bound the numbers of the block's postings that lie in the stripe. End is one past the last.
	First, End uint64
	LastTime   uint64        // of the block's last posting
	Lapses     time.Duration // the horizon of the log from which the block counts as absent; whole seconds
	Data       []byte        // as package posting encodes it
}

const blockKeyBytes = 1 + 8

// AppendBlockKey appends the key of the Block with a First. Keys sort as their numbers do.
func AppendBlockKey(b []byte, first uint64) []byte {
	return binary.BigEndian.AppendUint64(append(b, BlockNamespace), first)
}

// ParseBlockKey reads what AppendBlockKey wrote, and reports false for any other key.
func ParseBlockKey(key []byte) (first uint64, ok bool) {
	if len(key) != blockKeyBytes || key[0] != BlockNamespace {
		return 0, false
	}
	return binary.BigEndian.Uint64(key[1:]), true
}

// AppendValue appends the value of the block's record.
func (b Block) AppendValue(value []byte) []byte {
	return append(codec.AppendUint(value, uint64(b.Lapses/time.Second)), b.Data...)
}

// ParseBlock decodes a record, in constant time. The result refers to the value.
func ParseBlock(key, value []byte) (b Block, ok bool) {
	first, ok := ParseBlockKey(key)
	if !ok {
		return Block{}, false
	}
	b, ok = ParseBlockValue(first, value)
	return b, ok && b.First == first
}

// ParseBlockValue is ParseBlock for a value of which only the stripe is known, by any number in it.
func ParseBlockValue(stripe uint64, value []byte) (b Block, ok bool) {
	seconds, n := binary.Uvarint(value)
	if n <= 0 || seconds > math.MaxInt64/uint64(time.Second) {
		return Block{}, false
	}
	h, err := posting.ReadHeader(value[n:])
	b = Block{
		First: max(h.First, StripeStart(stripe)), End: min(h.First+h.Count, StripeEnd(stripe)),
		LastTime: h.LastTime, Lapses: time.Duration(seconds) * time.Second, Data: value[n:],
	}
	return b, err == nil && b.First < b.End
}

// Entry says that a posting may stand in an account's statement, or among those that FIND gives for a reference. Two keys may have one hash, so only the posting can confirm it.
type Entry struct {
	Account uint64 // the hash of the key of the account or the reference
	Number  uint64
	// Hours is the horizon from which the entry counts as absent. It is coarse so that it takes
	// almost no room in an index, and is never before the horizon at which the posting's block lapses.
	Hours uint32
}

// EntryKeyBytes is the length of an entry's key.
const EntryKeyBytes = 1 + 8 + 8

// AppendKey appends the key of the entry's record. Keys sort by account, and then by number.
func (e Entry) AppendKey(b []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(b, EntryNamespace), e.Account), e.Number)
}

// AppendValue appends the value of the entry's record.
func (e Entry) AppendValue(b []byte) []byte { return codec.AppendUint(b, e.Hours) }

// Lapses is Hours as a horizon.
func (e Entry) Lapses() time.Duration { return time.Duration(e.Hours) * time.Hour }

// ParseEntry decodes a record.
func ParseEntry(key, value []byte) (e Entry, ok bool) {
	hours, n := binary.Uvarint(value)
	if e, ok = ParseEntryKey(key); !ok || n <= 0 || n != len(value) || hours > math.MaxInt64/uint64(time.Hour) {
		return Entry{}, false
	}
	e.Hours = uint32(hours)
	return e, true
}

// ParseEntryKey decodes the key of a record, which has no Hours.
func ParseEntryKey(key []byte) (e Entry, ok bool) {
	if len(key) != EntryKeyBytes || key[0] != EntryNamespace {
		return Entry{}, false
	}
	return Entry{Account: binary.BigEndian.Uint64(key[1:]), Number: binary.BigEndian.Uint64(key[9:])}, true
}

// Lapsed reports whether a record is a Block or an Entry that counts as absent at a horizon.
func Lapsed(key, value []byte, horizon time.Duration) bool {
	if e, ok := ParseEntry(key, value); ok {
		return e.Lapses() <= horizon
	}
	b, ok := ParseBlock(key, value)
	return ok && b.Lapses <= horizon
}
