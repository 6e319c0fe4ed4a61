package quorum

import (
	"iter"
	"math/bits"
)

// Host numbers a site or an entry point, from 1 to MaxHost. Among sites, the
// lower number is the higher rank.
type Host uint8

// MaxHost is the highest host number.
const MaxHost = 63

// HostSet is a set of hosts.
type HostSet uint64

// Hosts makes a set.
func Hosts(hosts ...Host) HostSet {
	var s HostSet
	for _, h := range hosts {
		s |= 1 << h
	}
	return s
}

// Has reports whether h is in the set.
func (s HostSet) Has(h Host) bool { return s>>h&1 == 1 }

// Len is the size of the set.
func (s HostSet) Len() int { return bits.OnesCount64(uint64(s)) }

// All visits the hosts in rank order.
func (s HostSet) All() iter.Seq[Host] {
	return func(yield func(Host) bool) {
		for rest := s; rest != 0 && yield(rest.First()); rest &= rest - 1 {
		}
	}
}

// First is the top-ranked host of a set that is not empty.
func (s HostSet) First() Host { return Host(bits.TrailingZeros64(uint64(s))) }

// With is the set with h added.
func (s HostSet) With(h Host) HostSet { return s | 1<<h }

// Without is the set with h taken out.
func (s HostSet) Without(h Host) HostSet { return s &^ (1 << h) }

// Where is the subset for which keep holds.
func (s HostSet) Where(keep func(Host) bool) HostSet {
	var kept HostSet
	for h := range s.All() {
		if keep(h) {
			kept = kept.With(h)
		}
	}
	return kept
}
