package paging

import (
	"cmp"
	"math"
	"slices"

	"holdout/internal/engine/command"
	"holdout/internal/engine/logclock"
	"holdout/internal/engine/schema"
	"holdout/internal/keyhash"
)

// Listing says what must not happen for some pages of a scan to stay true.
// With it a gateway can read a scan before its turn, and have the leader confirm the reply then. The zero value has no page.
type Listing struct {
	since       logclock.Time // of the oldest page's position
	until       logclock.Time // when the first of their keys expires
	first, last uint64        // the hashes between which they have every key or account
	alive       []int64       // the hashes of some of their keys, which may be written as long as they live

	// A page of open holds has only these. Whatever changes a hold as HOLDS shows it makes a posting of its payer, and so changes that record.
	payer  []byte
	digest int64
}

// ListingOfHolds is for a page that was read together with its payer's record, which had an AccountDigest.
func ListingOfHolds(payer []byte, digest int64) Listing { return Listing{payer: payer, digest: digest} }

// mostListedHashes keeps a confirmation an ordinary command.
const mostListedHashes = 128

// Page is all the keys or accounts between two hashes, as of a position with some time.
type Page struct {
	Keys, Records [][]byte
	First, Last   uint64
	At            logclock.Time
}

// With adds the next page.
func (l Listing) With(p Page, secret keyhash.Secret) Listing {
	if l.until == 0 {
		l = Listing{since: p.At, until: math.MaxInt64, first: p.First}
	}
	l.since, l.last, l.alive = min(l.since, p.At), p.Last, slices.Clip(l.alive)
	for i, key := range p.Keys {
		if _, live := schema.LiveKey(key, p.Records[i], p.At); live {
			l.until = min(l.until, cmp.Or(schema.DecodeItem(key, p.Records[i]).Deadline.Due(), math.MaxInt64))
			if len(l.alive) < mostListedHashes {
				l.alive = append(l.alive, int64(secret.Hash(key)))
			}
		}
	}
	return l
}

// Confirmation makes a command that succeeds only if the pages, of keys or of accounts, are still true when it runs.
// Otherwise it is deferred, so that nothing behind it runs.
func (l Listing) Confirmation(ofAccounts bool) command.Command {
	if l.payer != nil {
		return command.Draft{Code: command.OpSameAccount, Names: [][]byte{l.payer[1:]}, Numbers: []int64{l.digest}}.Pack()
	}
	d := command.Draft{Code: command.OpUnchanged, Numbers: append([]int64{int64(l.since), int64(l.until), int64(l.first), int64(l.last)}, l.alive...)}
	if ofAccounts {
		d.Flags = command.FlagAccounts
	}
	return d.Pack()
}

// ListingOf reverses Confirmation.
func ListingOf(o command.Operation) Listing {
	l := Listing{since: logclock.Time(o.Numbers.Number()), until: logclock.Time(o.Numbers.Number()), first: uint64(o.Numbers.Number()), last: uint64(o.Numbers.Number())}
	for o.Numbers.Left > 0 && len(l.alive) < mostListedHashes {
		l.alive = append(l.alive, o.Numbers.Number())
	}
	slices.Sort(l.alive)
	return l
}

// RecentWrites is a ring of the latest writes of keys, or openings of accounts. It includes those that were undone.
type RecentWrites struct {
	ring  []RecentWrite
	count int           // ever added
	After logclock.Time // it has every write with a later stamp
}

type RecentWrite struct {
	Hash       uint64
	At, EndsAt logclock.Time // from the second on, the key is not alive
}

// RecentWritesKept covers half a second at 16,000 a second.
const RecentWritesKept = 8 << 10

func (r *RecentWrites) Add(w RecentWrite) {
	if len(r.ring) < RecentWritesKept {
		r.ring = append(r.ring, w)
	} else {
		oldest := &r.ring[r.count%RecentWritesKept]
		r.After, *oldest = oldest.At, w
	}
	r.count++
}

// LeaveTrue reports whether the pages of a listing are still true.
func (r *RecentWrites) LeaveTrue(l Listing, now logclock.Time) bool {
	if l.since < r.After || now >= l.until {
		return false
	}
	for n := r.count - 1; n >= r.count-len(r.ring) && r.ring[n%RecentWritesKept].At > l.since; n-- {
		if w := r.ring[n%RecentWritesKept]; l.first <= w.Hash && w.Hash <= l.last {
			if _, listed := slices.BinarySearch(l.alive, int64(w.Hash)); !listed || w.EndsAt <= now {
				return false
			}
		}
	}
	return true
}
