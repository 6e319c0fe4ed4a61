package cluster

import "holdout/internal/codec"

// Append encodes the set.
func (s PartitionSet) Append(b []byte) []byte {
	for _, word := range s {
		b = codec.AppendUint(b, word)
	}
	return b
}

// ReadPartitionSet decodes what Append wrote.
func ReadPartitionSet(r *codec.Reader) (s PartitionSet) {
	for i := range s {
		s[i] = r.Uint()
	}
	return s
}
