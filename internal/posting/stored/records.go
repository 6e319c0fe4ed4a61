package stored

import (
	"encoding/binary"
	"slices"
	"time"

	"holdout/internal/posting"
)

// outlastsIDs is added to an entry's uptime to give the horizon at which its postings lapse.
// An id lapses at the next whole second, and LOOKUP must find the postings of any id that it finds.
const outlastsIDs = 2 * time.Second

// LapsesAt is the horizon at which the postings of a log entry with this uptime lapse.
func LapsesAt(uptime time.Duration) time.Duration {
	return (uptime + outlastsIDs).Truncate(time.Second)
}

// EntryAt is an Entry for a posting in a log entry of this uptime, without its account and its number.
func EntryAt(uptime time.Duration) Entry { return Entry{Hours: uint32(LapsesAt(uptime)/time.Hour + 1)} }

// AppendBlockRecords is Records without the entries. It reads only the block's header. What visit gets is appended to b.
func AppendBlockRecords(b, block []byte, uptime time.Duration, visit func(key, value []byte)) ([]byte, error) {
	h, err := posting.ReadHeader(block)
	if err != nil {
		return b, err
	}
	start := len(b)
	b = Block{Lapses: LapsesAt(uptime), Data: block}.AppendValue(slices.Grow(b, binary.MaxVarintLen64+len(block)+blockKeyBytes))
	value := slices.Clip(b[start:])
	for first := h.First; h.Has(first); first = StripeEnd(first) {
		start = len(b)
		b = AppendBlockKey(b, first)
		visit(slices.Clip(b[start:]), value)
	}
	return b, nil
}

// Records visits the records that stand for a block, in a log entry of this uptime. hash is given
// the key of an account or a reference, which it must not keep. What visit gets is never changed afterwards.
func Records(block []byte, uptime time.Duration, hash func(key []byte) uint64, visit func(key, value []byte)) error {
	if _, err := AppendBlockRecords(nil, block, uptime, visit); err != nil {
		return err
	}
	var d posting.Decoder
	h := d.Reset(block)
	entry := EntryAt(uptime)
	value := entry.AppendValue(nil)
	keys := make([]byte, 0, 2*h.Count*EntryKeyBytes)
	var listKey []byte
	var hashes []uint64 // of one posting. Two of its lists may have the same, and one key must not be written twice
	list := func(namespace byte, name []byte) {
		listKey = append(append(listKey[:0], namespace), name...)
		if entry.Account = hash(listKey); !slices.Contains(hashes, entry.Account) {
			start := len(keys)
			keys, hashes = entry.AppendKey(keys), append(hashes, entry.Account)
			visit(slices.Clip(keys[start:]), value)
		}
	}
	for d.Next() {
		entry.Number, hashes = d.Posting.Cursor.Number, hashes[:0]
		for name := range d.Posting.Accounts {
			list(posting.AccountNamespace, name)
		}
		if len(d.Posting.Ref) > 0 {
			list(posting.RefNamespace, d.Posting.Ref)
		}
	}
	return d.Err()
}
