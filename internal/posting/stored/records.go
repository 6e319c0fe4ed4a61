package stored

import (
	"encoding/binary"
	"time"

	"holdout/internal/posting"
)

// outlastsIDs is added to an entry's uptime to give the horizon at which its postings lapse.
// An id lapses at the next whole second, and LOOKUP must find the postings of any id that it finds.
const outlastsIDs = 2 * time.Second

func lapsesAt(uptime time.Duration) time.Duration {
	return (uptime + outlastsIDs).Truncate(time.Second)
}

// EntryAt is an Entry for a posting in a log entry of this uptime, without its account and its number.
func EntryAt(uptime time.Duration) Entry { return Entry{Hours: uint32(lapsesAt(uptime)/time.Hour + 1)} }

// BlockRecords is Records without the entries. It reads only the block's header, which it returns.
func BlockRecords(block []byte, uptime time.Duration, visit func(key, value []byte)) (posting.Header, error) {
	h, err := posting.ReadHeader(block)
	if err != nil {
		return h, err
	}
	value := Block{Lapses: lapsesAt(uptime), Data: block}.AppendValue(make([]byte, 0, binary.MaxVarintLen64+len(block)))
	for first := h.First; h.Has(first); first = StripeEnd(first) {
		visit(AppendBlockKey(make([]byte, 0, blockKeyBytes), first), value)
	}
	return h, nil
}

// Records visits the records that stand for a block, in a log entry of this uptime. hashAccount gives
// the hash of the key of the account with a name. What visit gets is never changed afterwards.
func Records(block []byte, uptime time.Duration, hashAccount func(name []byte) uint64, visit func(key, value []byte)) error {
	h, err := BlockRecords(block, uptime, visit)
	if err != nil {
		return err
	}
	var d posting.Decoder
	d.Reset(block)
	entry := EntryAt(uptime)
	value := entry.AppendValue(nil)
	keys := make([]byte, 0, 2*h.Count*EntryKeyBytes)
	for d.Next() {
		entry.Number = d.Posting.Cursor.Number
		previous := len(keys)
		for name := range d.Posting.Accounts {
			account, start := hashAccount(name), len(keys)
			if start > previous && account == entry.Account {
				continue // both sides have one hash, and one key must not be written twice
			}
			entry.Account = account
			keys = entry.AppendKey(keys)
			visit(keys[start:len(keys):len(keys)], value)
		}
	}
	return d.Err()
}
