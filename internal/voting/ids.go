package voting

import (
	"fmt"
	"iter"
	"math/bits"
	"time"
)

// Term counts elections, as in Raft.
type Term uint64

// Index counts log entries, as in Raft.
type Index uint64

// Time is a reading of one host's monotonic clock. Readings of different hosts
// are never compared.
type Time = time.Duration

// Position names one log entry, and by its mark the history that leads there.
type Position struct {
	Term  Term
	Index Index
	Mark  Mark `json:",omitzero" toml:",omitempty"`
}

// Before reports whether a log that ends at p is less up to date than one that ends at q.
func (p Position) Before(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

func (p Position) String() string { return fmt.Sprintf("%d@%d", p.Index, p.Term) }

// Host numbers a site or an entry point, from 1 to MaxHost. Among sites, the
// lower number is the higher rank.
type Host uint8

// MaxHost is the highest host number.
const MaxHost = 63

// ID names one disk of one host. Votes and acknowledgements belong to the disk
// that remembers them, so a host that returns with an empty one has a new ID.
type ID uint64

const (
	hostBits = 8
	// panelBit marks the Raft voter ids that stand for a panel. No ID has it.
	panelBit = 1 << 62
)

// Host is the host that the disk is in.
func (id ID) Host() Host { return Host(id) }

// firstID is the ID of the disk that h had when the cluster was created.
func firstID(h Host) ID { return ID(h) }

// freshID makes the ID of a replacement disk from a random number.
func freshID(h Host, random uint64) ID { return ID((random|1)<<hostBits%panelBit) | ID(h) }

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
		for rest := s; rest != 0 && yield(rest.first()); rest &= rest - 1 {
		}
	}
}

func (s HostSet) first() Host { return Host(bits.TrailingZeros64(uint64(s))) }

func (s HostSet) with(h Host) HostSet { return s | 1<<h }

func (s HostSet) without(h Host) HostSet { return s &^ (1 << h) }

// where is the subset for which keep holds.
func (s HostSet) where(keep func(Host) bool) HostSet {
	var kept HostSet
	for h := range s.All() {
		if keep(h) {
			kept = kept.with(h)
		}
	}
	return kept
}
