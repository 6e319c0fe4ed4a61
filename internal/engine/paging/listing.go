package paging

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"unsafe"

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
	holds  HoldsPage

	// The rest is only for a listing that can be revised: see changes.go.
	revisable bool
	scan      *Scan // nil if it only counts
	secret    keyhash.Secret
	rows      []row           // the living keys that it wants, by hash
	expiries  []logclock.Time // the first few times at which one of those ends, in order
	bytes     int             // of Keys

	Keys              [][]byte // of the rows, or the accounts that it wants; none if it only counts
	FirstKey, LastKey []byte   // of its last page, whether it wants them or not
	Next              uint64   // where the page after that begins
}

type row struct {
	hash   uint64
	endsAt logclock.Time
}

// HoldsPage is which of its payer's open holds a page has.
type HoldsPage struct {
	At          logclock.Time
	After, Last []byte // the keys between which it has all; without the second, it has all after the first
	Spare       int    // how many more it has than its reply needs
	Bytes       int    // its memory
}

// Revisable is a listing with no page, which will keep what a revision needs. The scan is nil if only a count is wanted.
func Revisable(scan *Scan) Listing { return Listing{revisable: true, scan: scan} }

// WithHolds makes a ListingOfHolds revisable.
func (l Listing) WithHolds(p HoldsPage) Listing {
	l.revisable, l.holds, l.since, l.until, l.bytes = true, p, p.At, math.MaxInt64, p.Bytes
	return l
}

func (l *Listing) IsRevisable() bool { return l.revisable }

// Wants reports whether a key or an account belongs in the reply, if it exists.
func (l *Listing) Wants(key []byte) bool { return l.scan == nil || l.scan.wants(key[1:]) }

// IsTrueAfter reports that there is nothing to revise.
func (l *Listing) IsTrueAfter(c Changes) bool { return len(c.List) == 0 && c.At < l.until }

// Memory is what a revisable listing keeps.
func (l *Listing) Memory() int {
	return l.bytes + cap(l.rows)*int(unsafe.Sizeof(row{})) + cap(l.Keys)*int(unsafe.Sizeof(l.Keys))
}

// MostChangeBytes bounds the changes by the time that its pattern could take to match them.
func (l *Listing) MostChangeBytes() int {
	const mostSteps = 1 << 20
	if l.scan == nil || l.scan.pattern == nil {
		return command.MostChangeBytes
	}
	return min(command.MostChangeBytes, mostSteps/(1+l.scan.pattern.Backtrack()))
}

// ListingOfHolds is for a page that was read together with its payer's record, which had an AccountDigest.
func ListingOfHolds(payer []byte, digest int64) Listing { return Listing{payer: payer, digest: digest} }

// These keep a confirmation an ordinary command.
const mostListedHashes, mostNamedExpiries = 128, 128

// Page is all the keys or accounts between two hashes, as of a position with some time.
type Page struct {
	Keys, Records [][]byte
	First, Last   uint64
	Next          uint64 // where the next page begins
	At            logclock.Time
}

// With adds the next page.
func (l Listing) With(p Page, secret keyhash.Secret) Listing {
	if l.until == 0 {
		l.since, l.until, l.first = p.At, math.MaxInt64, p.First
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
	if l.revisable {
		l.keep(p, secret)
	}
	return l
}

// keep changes nothing that an earlier copy of the listing has, since the page may be fetched again.
func (l *Listing) keep(p Page, secret keyhash.Secret) {
	l.secret, l.Next, l.FirstKey, l.LastKey = secret, p.Next, nil, nil
	if len(p.Keys) > 0 {
		l.FirstKey, l.LastKey = bytes.Clone(p.Keys[0]), bytes.Clone(p.Keys[len(p.Keys)-1])
	}
	l.rows, l.Keys, l.expiries = slices.Clip(l.rows), slices.Clip(l.Keys), slices.Clone(l.expiries)
	for i, key := range p.Keys {
		_, live := schema.LiveKey(key, p.Records[i], p.At)
		if isAccount := len(key) > 0 && key[0] == command.NamespaceAccount; !live && !isAccount || !l.Wants(key) {
			continue
		}
		if live {
			due := schema.DecodeItem(key, p.Records[i]).Deadline.Due()
			if l.rows = append(l.rows, row{secret.Hash(key), cmp.Or(due, math.MaxInt64)}); due != 0 {
				l.expiries = append(l.expiries, due)
			}
		}
		if l.scan != nil {
			l.Keys, l.bytes = append(l.Keys, bytes.Clone(key)), l.bytes+len(key)
		}
	}
	slices.Sort(l.expiries)
	l.expiries = slices.Compact(l.expiries)
	l.expiries = slices.Clone(l.expiries[:min(len(l.expiries), mostNamedExpiries)])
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

// LeaveTrue reports whether the pages of a listing are still true.
func (r *RecentWrites) LeaveTrue(l Listing, now logclock.Time) bool {
	if l.since < r.After || now >= l.until {
		return false
	}
	for w := range r.since(l.since, l.first, l.last) {
		if _, listed := slices.BinarySearch(l.alive, int64(w.Hash)); !listed || w.EndsAt <= now {
			return false
		}
	}
	return true
}
