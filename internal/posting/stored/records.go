package stored

import (
	"encoding/binary"
	"time"

	"holdout/internal/posting"
)

// outlastsIDs is added to an entry's uptime to give the horizon at which its postings lapse.
// An id lapses at the next whole second, and LOOKUP must find the postings of any id that it finds.
const outlastsIDs = 2 * time.Second

// Records visits the records that stand for a block, in a log entry of this uptime. hashAccount gives
// the hash of the key of the account with a name. What visit gets is never changed afterwards.
func Records(block []byte, uptime time.Duration, hashAccount func(name []byte) uint64, visit func(key, value []byte)) error {
	var d posting.Decoder
	h := d.Reset(block)
	if d.Err() != nil {
		return d.Err()
	}
	lapses := (uptime + outlastsIDs).Truncate(time.Second)
	value := Block{Lapses: lapses, Data: block}.AppendValue(make([]byte, 0, binary.MaxVarintLen64+len(block)))
	for first := h.First; h.Has(first); first = StripeEnd(first) {
		visit(AppendBlockKey(make([]byte, 0, blockKeyBytes), first), value)
	}

	entry := Entry{Hours: uint32(lapses/time.Hour + 1)}
	value = entry.AppendValue(nil)
	keys := make([]byte, 0, 2*h.Count*entryKeyBytes)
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
