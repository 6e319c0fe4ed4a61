package cache

import (
	"crypto/sha256"
	"encoding/binary"
)

const (
	// longKeyBytes leaves room in a record for the head of a large value, or an account.
	longKeyBytes = smallRecordBytes - 40
	aliasMark    = 0
)

// filedAs is the key itself or, if that is long, an alias: a mark, its hash and its SHA-256.
// A client could otherwise choose names that always have to be looked for on the disk.
func filedAs(key []byte, hash uint64) []byte {
	if len(key) <= longKeyBytes && (len(key) == 0 || key[0] != aliasMark) {
		return key
	}
	sum := sha256.Sum256(key)
	return append(binary.BigEndian.AppendUint64(append(make([]byte, 0, 1+8+len(sum)), aliasMark), hash), sum[:]...)
}

// hashOf is the hash of the key that a record is filed for.
func (c *Cache) hashOf(filed []byte) uint64 {
	if len(filed) > 0 && filed[0] == aliasMark {
		return binary.BigEndian.Uint64(filed[1:])
	}
	return c.secret.Hash(filed)
}
