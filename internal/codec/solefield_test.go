package codec

import (
	"bytes"
	"math"
	"testing"
)

func TestASoleFieldIsAnOrdinaryBlock(t *testing.T) {
	for _, v := range []uint64{0, 1, 127, 128, math.MaxUint64} {
		block := AppendFields(nil, func(f *Fields) { UintField(f, 3, &v) })
		if got := AppendSoleUintField(nil, 3, v); !bytes.Equal(got, block) {
			t.Errorf("%d is %x, and not %x", v, got, block)
		}
		if r := NewReader(block); r.SoleUintField(3) != v || r.Finish() != nil {
			t.Errorf("%x is not read as %d", block, v)
		}
	}
	for _, malformed := range []string{"\xff\x00", "\xff\x00\x04\x01\x01\x00", "\xff\x00\x03\x02\x01\x00", "\xff\x00\x03\x01\x00\x00", "\xff\x00\x03\x01\x01"} {
		r := NewReader([]byte(malformed))
		if r.SoleUintField(3); r.Finish() == nil {
			t.Errorf("%x is accepted", malformed)
		}
	}
}

func TestASoleFieldOfAnyLengthIsAnOrdinaryBlock(t *testing.T) {
	for _, length := range []int{1, 127, 128, 20_000} {
		v := string(bytes.Repeat([]byte("v"), length))
		block := AppendFields([]byte{1}, func(f *Fields) { TextField(f, 3, &v) })
		inPlace := EndSoleField(append(BeginSoleField([]byte{1}, 3), v...), 1)
		if !bytes.Equal(AppendSoleField([]byte{1}, 3, []byte(v)), block) || !bytes.Equal(inPlace, block) || string(NewReader(block[1:]).SoleField(3)) != v {
			t.Errorf("a field of %d bytes differs", length)
		}
	}
}
