package dataset

import (
	"slices"

	"holdout/internal/codec"
)

// ignoredBits are the low bits of a key's hash that its fingerprint leaves out.
const ignoredBits = 24

// Losses is what a damaged copy lacks of one partition. Every key that it lacks has its fingerprint
// here, so a key that no copy can read is in the Common losses of all. The zero value lacks nothing.
type Losses struct {
	Unknown      bool     // any key may be lost
	fingerprints []uint64 // in rising order
}

// Lost returns the losses of the keys with these hashes. Only the top 40 bits of each hash count.
func Lost(hashes []uint64) (l Losses) {
	for _, hash := range hashes {
		l.fingerprints = append(l.fingerprints, hash>>ignoredBits)
	}
	slices.Sort(l.fingerprints)
	return l
}

// Len is the number of keys that are known to be lost.
func (l Losses) Len() int { return len(l.fingerprints) }

// None reports whether nothing is lost.
func (l Losses) None() bool { return !l.Unknown && len(l.fingerprints) == 0 }

// MayHave reports whether a key with this hash may be lost.
func (l Losses) MayHave(hash uint64) bool {
	_, found := slices.BinarySearch(l.fingerprints, hash>>ignoredBits)
	return found || l.Unknown
}

// Common is what may be lost in both.
func (l Losses) Common(other Losses) Losses {
	if l.Unknown {
		return other
	}
	return Losses{fingerprints: slices.DeleteFunc(slices.Clone(l.fingerprints), func(f uint64) bool { return !other.MayHave(f << ignoredBits) })}
}

// With adds one loss for each hash.
func (l Losses) With(hashes []uint64) Losses {
	l.fingerprints = slices.Sorted(slices.Values(slices.Concat(l.fingerprints, Lost(hashes).fingerprints)))
	return l
}

// Without removes one loss for each hash. A fingerprint that was lost more often stays.
func (l Losses) Without(hashes []uint64) Losses {
	l.fingerprints = slices.Clone(l.fingerprints)
	for _, hash := range hashes {
		if i, found := slices.BinarySearch(l.fingerprints, hash>>ignoredBits); found {
			l.fingerprints = slices.Delete(l.fingerprints, i, i+1)
		}
	}
	return l
}

// Append encodes the losses, to the end of a frame.
func (l Losses) Append(b []byte) []byte {
	b = codec.AppendBool(b, l.Unknown)
	for _, f := range l.fingerprints {
		b = codec.AppendUint(b, f)
	}
	return b
}

// ReadLosses is the reverse of Append.
func ReadLosses(r *codec.Reader) (Losses, error) {
	l := Losses{Unknown: r.Bool()}
	for r.Len() > 0 && r.Err() == nil {
		l.fingerprints = append(l.fingerprints, r.Uint())
	}
	slices.Sort(l.fingerprints)
	return l, r.Finish()
}
