package schema

import (
	"holdout/internal/engine/command"
	"holdout/internal/posting"
	"holdout/internal/posting/stored"
	"holdout/internal/trail"
)

// While the copies of a partition disagree, each may be the right one, and must be able to stay a party through any outage.
//
// Invariant: no entry changes a frozen record of a disputed partition. The leader refuses whatever might, and a store
// that was away keeps those records and fetches the others. Both go by this table, and by nothing else.

// A Kind is the records whose keys begin with one byte.
type Kind struct {
	Namespace byte
	Name      string
	InDispute Treatment
}

// A Treatment is what a dispute does to a kind of record.
type Treatment uint8

const (
	// Frozen records are neither read nor written in a disputed partition.
	Frozen Treatment = iota + 1
	// Flowing records are written whichever partitions are refused. None of them depends on a frozen record of its own partition.
	Flowing
)

// Kinds has every namespace. TestEveryNamespaceIsAKind keeps it so.
var Kinds = []Kind{
	{command.NamespaceKey, "client keys", Frozen},
	{command.NamespaceAccount, "accounts", Frozen},
	{command.NamespaceID, "ids and holds", Frozen},
	{command.NamespaceOpening, "opening balances", Frozen},
	{command.NamespaceRefunds, "refunds by id", Frozen},
	{command.NamespaceRepaid, "refunds by number", Frozen},
	{command.NamespaceEnded, "what ended holds have paid", Frozen},
	{trail.Namespace, "the trail", Frozen},

	// These keys are only asked for. No record is stored under them.
	{posting.Namespace, "blocks by a posting's number", Frozen},
	{stored.CitationNamespace, "cited commands", Frozen},
	{posting.RefNamespace, "references", Frozen},

	// A gateway needs its stream for every write, and each batch overwrites these in all copies.
	{command.NamespaceStream, "streams", Flowing},
	{command.NamespaceReplies, "replies", Flowing},
	{command.NamespaceLayout, "the layout", Flowing},
	{command.NamespaceWaiting, "the waitlist of release 1.3.0", Flowing},

	// These follow from the postings, and are written once. A posting's number and its reference may lie in any partition.
	{stored.BlockNamespace, "blocks of postings", Flowing},
	{stored.EntryNamespace, "listings of postings", Flowing},
}

var treatments = func() (of [256]Treatment) {
	for _, kind := range Kinds {
		of[kind.Namespace] = kind.InDispute
	}
	return of
}()

// IsFrozenByDispute reports whether a dispute over a key's partition stops all use of its record.
func IsFrozenByDispute(key []byte) bool { return len(key) == 0 || treatments[key[0]] != Flowing }
