// Package holdsums finds, in bounded memory, the accounts whose held money differs from their open holds.
//
// An account's held money is one positive term, and each of its open holds is a negative one. They lie on
// any stores, and should add up to zero. Each store hashes its terms by account into a table of fixed size,
// and multiplies each amount by another hash of the account, so that two accounts cannot cancel each other.
// In the sum of all stores' tables, a bucket is zero if all of its accounts agree. Otherwise it is zero only
// with a probability of about 2⁻⁶⁴. So only the terms of the buckets that are not zero need to be listed.
package holdsums

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math/bits"

	"holdout/internal/codec"
)

const (
	// buckets makes a table 16 MiB. With 20 million holds, one account that disagrees has about 40 terms listed.
	buckets = 1 << 20
	// prime is the modulus of the sums. It is above every amount, so no amount counts as zero.
	prime = 1<<64 - 59
	// termOverhead is roughly the memory that a listed term takes, besides its account's key.
	termOverhead = 32
)

// A Salt selects the hash. It should be random, and must be the same for tables that are merged.
type Salt uint64

func (s Salt) hash(account []byte) (bucket, factor uint64) {
	sum := sha256.Sum256(append(binary.LittleEndian.AppendUint64(make([]byte, 0, 128), uint64(s)), account...))
	return binary.LittleEndian.Uint64(sum[:]) % buckets, binary.LittleEndian.Uint64(sum[8:])
}

// A Table sums up any number of terms.
type Table struct {
	salt    Salt
	buckets []bucket
}

type bucket struct {
	sum   uint64 // modulo prime
	bytes uint64 // of memory, to list its terms
}

func (b *bucket) add(sum, bytes uint64) {
	low, carry := bits.Add64(b.sum, sum, 0)
	b.sum, b.bytes = bits.Rem64(carry, low, prime), b.bytes+bytes
}

// NewTable returns a table without terms.
func NewTable(salt Salt) *Table { return &Table{salt, make([]bucket, buckets)} }

// Add adds one term.
func (t *Table) Add(account []byte, amount int64) {
	residue := uint64(amount)
	if amount < 0 {
		residue += prime // which wraps around to prime + amount
	}
	i, factor := t.salt.hash(account)
	high, low := bits.Mul64(residue, factor)
	t.buckets[i].add(bits.Rem64(high, low, prime), uint64(len(account))+termOverhead)
}

// Encode lists the buckets that have terms, each with its distance from the one before.
func (t *Table) Encode() (encoded []byte) {
	previous := 0
	for i, b := range t.buckets {
		if b.bytes > 0 {
			encoded = codec.AppendUint(binary.LittleEndian.AppendUint64(codec.AppendUint(encoded, i-previous), b.sum), b.bytes)
			previous = i
		}
	}
	return encoded
}

// Merge adds the terms of an encoded table.
func (t *Table) Merge(encoded []byte) error {
	in := codec.NewReader(encoded)
	for i := uint64(0); in.Len() > 0; {
		if i += in.Uint(); i >= buckets {
			return codec.ErrMalformed
		}
		t.buckets[i].add(in.Uint64(), in.Uint())
	}
	return in.Finish()
}

// Unbalanced divides the buckets that are not zero into sets, each of which can be listed
// in maxBytes of memory. A bucket that needs more is a set by itself.
func (t *Table) Unbalanced(maxBytes uint64) iter.Seq[BucketSet] {
	return func(yield func(BucketSet) bool) {
		set, bytes := make(BucketSet, buckets/8), uint64(0)
		for i, b := range t.buckets {
			if b.sum == 0 {
				continue
			}
			if bytes > 0 && bytes+b.bytes > maxBytes {
				if !yield(set) {
					return
				}
				set, bytes = make(BucketSet, buckets/8), 0
			}
			set[i/8] |= 1 << (i % 8)
			bytes += b.bytes
		}
		if bytes > 0 {
			yield(set)
		}
	}
}

// A BucketSet has one bit for each bucket.
type BucketSet []byte

// Has reports whether the account's bucket is in the set.
func (s BucketSet) Has(salt Salt, account []byte) bool {
	i, _ := salt.hash(account)
	return i/8 < uint64(len(s)) && s[i/8]&(1<<(i%8)) != 0
}

// Totals are exact sums of terms, by the key of their account. None is zero.
type Totals map[string]int64

// Add adds one term.
func (t Totals) Add(account []byte, amount int64) {
	if t[string(account)] += amount; t[string(account)] == 0 {
		delete(t, string(account))
	}
}

// Encode lists the totals in no particular order.
func (t Totals) Encode() (encoded []byte) {
	for account, amount := range t {
		encoded = codec.AppendInt(codec.AppendBytes(encoded, account), amount)
	}
	return encoded
}

// Merge adds encoded totals.
func (t Totals) Merge(encoded []byte) error {
	in := codec.NewReader(encoded)
	for in.Len() > 0 {
		t.Add(in.Bytes(), in.Int())
	}
	return in.Finish()
}
