// Package keyhash hashes what clients send, under a secret of the cluster's.
//
// Clients choose their keys and ids. If they could compute the hash, they could
// choose ids that share a partition, a filter's bits and an index entry, and make
// each lookup read all the others. So every hash of a client's bytes that is stored
// or compared between processes is SipHash-2-4, which cannot be predicted without
// the secret. A seed is not enough: xxHash and its kin have collisions for all seeds.
package keyhash

import (
	"encoding/binary"
	"encoding/hex"
	"errors"

	"github.com/dchest/siphash"
)

// Secret is chosen when a cluster is made. Data on disk depends on it, so it never
// changes, and a cluster that is restored from a backup takes over the backup's.
type Secret [2]uint64

const secretBytes = 16

func bytesOf(low, high uint64) (b [secretBytes]byte) {
	binary.LittleEndian.PutUint64(b[:], low)
	binary.LittleEndian.PutUint64(b[8:], high)
	return b
}

// Hash is the hash that places a key, and finds it again.
func (s Secret) Hash(b []byte) uint64 { return siphash.Hash(s[0], s[1], b) }

// WideHash is for a hash that stands in for the bytes themselves.
func (s Secret) WideHash(b []byte) [secretBytes]byte { return bytesOf(siphash.Hash128(s[0], s[1], b)) }

// WideWords is WideHash as two numbers.
func (s Secret) WideWords(b []byte) (low, high uint64) { return siphash.Hash128(s[0], s[1], b) }

// Fingerprint tells one secret from another, and may be shown to anyone.
func (s Secret) Fingerprint() string {
	sum := s.WideHash(nil)
	return hex.EncodeToString(sum[:4])
}

// MarshalText gives the secret itself, in hexadecimal.
func (s Secret) MarshalText() ([]byte, error) {
	b := bytesOf(s[0], s[1])
	return hex.AppendEncode(nil, b[:]), nil
}

// UnmarshalText reads what MarshalText wrote.
func (s *Secret) UnmarshalText(text []byte) error {
	b, err := hex.AppendDecode(nil, text)
	if err != nil || len(b) != secretBytes {
		return errors.New("a hash secret is 32 hexadecimal digits")
	}
	*s = Secret{binary.LittleEndian.Uint64(b), binary.LittleEndian.Uint64(b[8:])}
	return nil
}
