package codec

import (
	"bytes"
	"encoding/binary"
	"testing"
)

// FuzzAReaderAgreesWithTheStandardLibrary reads a number, and then bytes behind their length.
func FuzzAReaderAgreesWithTheStandardLibrary(f *testing.F) {
	for shift := range 64 {
		whole := AppendBytes(AppendUint(nil, uint64(1)<<shift), make([]byte, 3*shift))
		f.Add(whole)
		f.Add(whole[:len(whole)-1])
	}
	for _, last := range []byte{0, 1, 2, 0x80} {
		f.Add(append(bytes.Repeat([]byte{0xff}, binary.MaxVarintLen64-1), last, 0))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		r := NewReader(b)
		number, text := r.Uint(), r.Bytes()
		want, n := binary.Uvarint(b)
		length, m := binary.Uvarint(b[max(n, 0):])
		if n <= 0 || m <= 0 || length > uint64(len(b)-n-m) {
			if r.Err() == nil || text != nil || r.Len() != 0 || r.Byte() != 0 {
				t.Fatalf("%x is read as %d and %x, with the error %v", b, number, text, r.Err())
			}
		} else if rest := b[n+m:]; r.Err() != nil || number != want || !bytes.Equal(text, rest[:length]) || cap(text) != len(text) || !bytes.Equal(r.Rest(), rest[length:]) {
			t.Fatalf("%x is read as %d and %x, with the error %v", b, number, text, r.Err())
		}
	})
}
