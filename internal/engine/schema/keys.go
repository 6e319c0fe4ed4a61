package schema

import (
	"holdout/internal/engine/command"
	"holdout/internal/posting"
)

// SiblingKey is the key that has the same name in another namespace.
func SiblingKey(namespace byte, key []byte) []byte { return append([]byte{namespace}, key[1:]...) }

func BlockKey(first uint64) []byte {
	return posting.AppendKey(make([]byte, 0, posting.KeyBytes), first)
}

// LargeBlockBytes is the most that a block of postings may have, unless one command has it to itself.
const LargeBlockBytes = 4 * posting.BlockBytes

// LayoutKey is the key of the one record that holds the cluster's layout. As a
// record it survives trimming, and travels with every copy. No command can name it.
func LayoutKey() []byte { return []byte{command.NamespaceLayout} }

const LayoutVersionBytes = 8
