package statements

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestVarintsAreThoseOfTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 100_000 {
		v := random.Uint64() >> (i % 65)
		want := binary.AppendUvarint([]byte{7}, v)
		if got := appendUvarint([]byte{7}, v); !bytes.Equal(got, want) {
			t.Fatalf("%d is encoded as %x, want %x", v, got, want)
		}
		followed := binary.LittleEndian.AppendUint64(want[1:], random.Uint64())
		if got, n := uvarint(followed[:len(followed)-i%9]); got != v || n != len(want)-1 {
			t.Fatalf("%x is decoded as %d in %d bytes, want %d", followed, got, n, v)
		}
	}
}
