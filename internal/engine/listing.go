package engine

import (
	"cmp"
	"math"

	"holdout/internal/engine/command"
)

// Listing says for how long some pages of a scan stay true, unless a key is written or an account is opened.
// With it a gateway can read a scan before its turn, and have the leader confirm the reply then. The zero value has no page.
type Listing struct {
	since Time // of the oldest page's position
	until Time // when the first of their keys expires
}

// With adds a page that was read at a position with the given time.
func (l Listing) With(keys, records [][]byte, at Time) Listing {
	l = cmp.Or(l, Listing{at, math.MaxInt64})
	l.since = min(l.since, at)
	for i, key := range keys {
		if _, live := liveKey(key, records[i], at); live {
			l.until = min(l.until, cmp.Or(decodeItem(key, records[i]).deadline.due(), math.MaxInt64))
		}
	}
	return l
}

// Confirmation makes a command that succeeds only if the pages, of keys or of accounts, are still true when it runs.
// Otherwise it is deferred, so that nothing behind it runs. It needs format.Fourth.
func (l Listing) Confirmation(ofAccounts bool) Command {
	d := command.Draft{Code: command.OpUnchanged, Numbers: []int64{int64(l.since), int64(l.until)}}
	if ofAccounts {
		d.Flags = command.FlagAccounts
	}
	return d.Pack()
}

func (m *machine) confirmListing(o command.Operation) Reply {
	since, until, changed := Time(o.Numbers.Number()), Time(o.Numbers.Number()), m.keyWrittenAt
	if o.Flags.Has(command.FlagAccounts) {
		changed = m.accountOpenedAt
	}
	m.meter.short = m.meter.short || changed > since || m.now >= until
	return OK
}
