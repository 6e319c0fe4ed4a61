package table

import (
	"crypto/sha256"
	"encoding/binary"
)

const (
	longKeyBytes = 109
	aliasMark    = 0
)

// filedAs is the key itself or, if that is long, an alias: a mark, its namespace, its hash and its SHA-256.
// A client could otherwise choose names that always have to be looked for on the disk.
func filedAs(key []byte, hash uint64) []byte {
	if len(key) == 0 || len(key) <= longKeyBytes && key[0] != aliasMark {
		return key
	}
	return aliasOf(key, hash)
}

func aliasOf(key []byte, hash uint64) []byte {
	sum := sha256.Sum256(key)
	return append(binary.BigEndian.AppendUint64(append(make([]byte, 0, 2+8+len(sum)), aliasMark, key[0]), hash), sum[:]...)
}

func isAlias(filed []byte) bool { return len(filed) > 0 && filed[0] == aliasMark }

// withoutAliasMark begins with the namespace of the key that a record is filed for.
func withoutAliasMark(filed []byte) []byte {
	if isAlias(filed) {
		return filed[1:]
	}
	return filed
}

// hashOf is the hash of the key that a record is filed for.
func (t *Table) hashOf(filed []byte) uint64 {
	if isAlias(filed) {
		return binary.BigEndian.Uint64(filed[2:])
	}
	return t.secret.Hash(filed)
}
