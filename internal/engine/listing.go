package engine

import (
	"cmp"
	"math"
	"slices"

	"holdout/internal/engine/command"
	"holdout/internal/keyhash"
)

// Listing says what must not happen for some pages of a scan to stay true.
// With it a gateway can read a scan before its turn, and have the leader confirm the reply then. The zero value has no page.
type Listing struct {
	since       Time    // of the oldest page's position
	until       Time    // when the first of their keys expires
	first, last uint64  // the hashes between which they have every key or account
	alive       []int64 // the hashes of some of their keys, which may be written as long as they live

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
	At            Time
}

// With adds the next page.
func (l Listing) With(p Page, secret keyhash.Secret) Listing {
	if l.until == 0 {
		l = Listing{since: p.At, until: math.MaxInt64, first: p.First}
	}
	l.since, l.last, l.alive = min(l.since, p.At), p.Last, slices.Clip(l.alive)
	for i, key := range p.Keys {
		if _, live := liveKey(key, p.Records[i], p.At); live {
			l.until = min(l.until, cmp.Or(decodeItem(key, p.Records[i]).deadline.due(), math.MaxInt64))
			if len(l.alive) < mostListedHashes {
				l.alive = append(l.alive, int64(secret.Hash(key)))
			}
		}
	}
	return l
}

// Confirmation makes a command that succeeds only if the pages, of keys or of accounts, are still true when it runs.
// Otherwise it is deferred, so that nothing behind it runs.
func (l Listing) Confirmation(ofAccounts bool) Command {
	if l.payer != nil {
		return command.Draft{Code: command.OpSameAccount, Names: [][]byte{l.payer[1:]}, Numbers: []int64{l.digest}}.Pack()
	}
	d := command.Draft{Code: command.OpUnchanged, Numbers: append([]int64{int64(l.since), int64(l.until), int64(l.first), int64(l.last)}, l.alive...)}
	if ofAccounts {
		d.Flags = command.FlagAccounts
	}
	return d.Pack()
}

func (m *machine) confirmListing(o command.Operation) Reply {
	l := Listing{since: Time(o.Numbers.Number()), until: Time(o.Numbers.Number()), first: uint64(o.Numbers.Number()), last: uint64(o.Numbers.Number())}
	for o.Numbers.Left > 0 && len(l.alive) < mostListedHashes {
		l.alive = append(l.alive, o.Numbers.Number())
	}
	slices.Sort(l.alive)
	recent := &m.writtenKeys
	if o.Flags.Has(command.FlagAccounts) {
		recent = &m.openedAccounts
	}
	m.meter.short = m.meter.short || m.now >= l.until || !recent.leaveTrue(l, m.now)
	return OK
}

func (m *machine) confirmAccount(key []byte, digest int64) Reply {
	m.meter.short = m.meter.short || AccountDigest(m.read(key)) != digest
	return OK
}

// recentWrites is a ring of the latest writes of keys, or openings of accounts. It includes those that were undone.
type recentWrites struct {
	ring  []recentWrite
	count int  // ever added
	after Time // it has every write with a later stamp
}

type recentWrite struct {
	hash       uint64
	at, endsAt Time // from the second on, the key is not alive
}

// recentWritesKept covers half a second at 16,000 a second.
const recentWritesKept = 8 << 10

func (r *recentWrites) add(w recentWrite) {
	if len(r.ring) < recentWritesKept {
		r.ring = append(r.ring, w)
	} else {
		oldest := &r.ring[r.count%recentWritesKept]
		r.after, *oldest = oldest.at, w
	}
	r.count++
}

func (r *recentWrites) leaveTrue(l Listing, now Time) bool {
	if l.since < r.after {
		return false
	}
	for n := r.count - 1; n >= r.count-len(r.ring) && r.ring[n%recentWritesKept].at > l.since; n-- {
		if w := r.ring[n%recentWritesKept]; l.first <= w.hash && w.hash <= l.last {
			if _, listed := slices.BinarySearch(l.alive, int64(w.hash)); !listed || w.endsAt <= now {
				return false
			}
		}
	}
	return true
}

// noteKeyWrite is for every record of a key that is written.
func (m *machine) noteKeyWrite(key []byte, it item) {
	w := recentWrite{hash: m.hashesOf(key).Keyed, at: m.now}
	if it.live {
		w.endsAt = cmp.Or(it.deadline.due(), math.MaxInt64)
	}
	m.writtenKeys.add(w)
}
