package statements

import (
	"encoding/binary"

	"holdout/internal/posting/stored"
	"holdout/internal/store/pagefile"
)

// decodeVarintPage is pageCodec.decode for the pages that releases up to 1.3.0 wrote. Their runs stay until they are merged or lapse.
//
//	page  = count in two bytes, entry...
//	entry = 2 * hours + 1 if it begins an account, [account], number
//
// The parts of an entry are varints of differences. An account counts up from the one before. Hours
// and numbers count down from those of the account's previous entry, or else from the run's highest.
func decodeVarintPage(entries []stored.Entry, page []byte, top stored.Entry) (_ []stored.Entry, ok bool) {
	count := binary.LittleEndian.Uint16(page)
	rest, whole, all := page[2:pagefile.PageRoom], count > 0, entries
	next := func() uint64 {
		v, n := binary.Uvarint(rest)
		rest, whole = rest[max(n, 0):], whole && n > 0
		return v
	}
	var e stored.Entry
	for range count {
		head := next()
		if head&1 != 0 {
			e = stored.Entry{Account: e.Account + next(), Number: top.Number, Hours: top.Hours}
		}
		e.Hours -= uint32(head >> 1)
		e.Number -= next()
		if !whole {
			break
		}
		all = append(all, e)
	}
	if !whole {
		return entries, false
	}
	return all, true
}
