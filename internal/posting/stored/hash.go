package stored

import (
	"encoding/binary"

	"holdout/internal/posting"
)

// The hash of one of this package's keys has three parts. The top 8 bits are its partition, as in any
// key's hash. The top 40 bits name a group of records: a stripe, or a 4,096th of a partition's accounts.
// A damaged copy lists the groups that it cannot read, so that another copy can supply them.
// The low 24 bits tell keys apart in a hash table. Clients choose none of these keys, so no secret is needed.
const (
	spreadBits = 24
	// GroupAccounts is how many consecutive hashes of accounts share a group.
	GroupAccounts = 1 << 44
)

// Hash is the hash of the key of a Block, an Entry or a Citation, or of the key by which the log names a block. It reports false for any other key.
func Hash(key []byte) (hash uint64, ok bool) {
	switch {
	case len(key) == blockKeyBytes && (key[0] == BlockNamespace || key[0] == posting.Namespace), len(key) == citationKeyBytes && key[0] == CitationNamespace:
		number := binary.BigEndian.Uint64(key[1:])
		return StripeGroup(number) | spread(number), true
	case len(key) == EntryKeyBytes && key[0] == EntryNamespace:
		return Entry{Account: binary.BigEndian.Uint64(key[1:]), Number: binary.BigEndian.Uint64(key[9:])}.Hash(), true
	}
	return 0, false
}

// Hash is that of the entry's key.
func (e Entry) Hash() uint64 { return AccountGroup(e.Account) | spread(e.Account^e.Number) }

// StripeGroup is what the hashes of all Blocks in a posting's stripe have in common.
func StripeGroup(number uint64) uint64 {
	return uint64(Partition(number))<<56 | uint64(uint32(number/StripePostings))<<spreadBits
}

// AccountGroup is what the hashes of all Entries of an account have in common.
func AccountGroup(account uint64) uint64 { return account &^ (GroupAccounts - 1) }

func spread(n uint64) uint64 { return n * 0x9e3779b97f4a7c15 >> (64 - spreadBits) }
