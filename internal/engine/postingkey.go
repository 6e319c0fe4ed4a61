package engine

import "encoding/binary"

// NamespacePosting begins the keys by which postings are fetched. No effect writes such a key.
const NamespacePosting = 'p'

const postingKeyBytes = 1 + 8

// PostingKey is the key under which a store answers with the block that holds a posting, and so with all
// the postings of its command. The value is absent if the posting does not exist yet, or is no longer kept.
func PostingKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, postingKeyBytes), NamespacePosting), number)
}

// PostingNumber reads what PostingKey wrote, and reports false for any other key.
func PostingNumber(key []byte) (number uint64, ok bool) {
	if len(key) != postingKeyBytes || key[0] != NamespacePosting {
		return 0, false
	}
	return binary.BigEndian.Uint64(key[1:]), true
}
