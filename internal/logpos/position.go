// Package logpos names places in the replicated log, and compares them.
//
// Raft takes a term and an index to name an entry and all before it, because a term has one leader. Several old disks
// can elect a second leader in one term. So each leader draws a random Mark, which is part of every Position of its
// term, and a log keeps its Lineage: the list of its terms, with their marks.
//
// Invariant: two logs, or a log and a store, that share a marked position share all before it. And a log
// takes a marked position for its own only if its lineage has it, however long ago that entry was trimmed.
//
// History.Compare is the one function that decides whether a position belongs to a log.
package logpos

import (
	"fmt"
	"strconv"
)

// Term counts elections, as in Raft.
type Term uint64

// Index counts log entries, as in Raft.
type Index uint64

// A Mark tells apart the leaders of one term. It is zero for a term that began before format.Second.
type Mark uint64

// MarshalText gives hexadecimal, since neither JSON nor TOML has numbers of 64 bits.
func (m Mark) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%016x", uint64(m)), nil }

// UnmarshalText reads what MarshalText wrote.
func (m *Mark) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 16, 64)
	*m = Mark(n)
	return err
}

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

// Limit is beyond every real term and index, and far from where they would wrap.
const Limit = 1 << 63

// Within reports whether a log that has reached the given term could have this position.
func (p Position) Within(term Term) bool { return p.Term <= term && p.Index < Limit }
