package statements

import (
	"encoding/binary"
	"math/bits"
)

// An entry is decoded and encoded again by each merge, and its varints are long and of uneven length. The loops in
// package binary mispredict a branch for nearly each. These functions give the same bytes, and handle eight at once.

const continuationBits = 0x8080808080808080

// uvarint is binary.Uvarint.
func uvarint(b []byte) (uint64, int) {
	if len(b) < 8 {
		return binary.Uvarint(b)
	}
	x := binary.LittleEndian.Uint64(b)
	ends := ^x & continuationBits
	if ends == 0 {
		return binary.Uvarint(b)
	}
	x &= (ends ^ (ends - 1)) &^ continuationBits
	x = x&0x007f007f007f007f | x&0x7f007f007f007f00>>1
	x = x&0x00003fff00003fff | x&0x3fff00003fff0000>>2
	return x&0x0fffffff | x>>32<<28, bits.TrailingZeros64(ends)/8 + 1
}

// appendUvarint is binary.AppendUvarint, but may overwrite up to seven bytes of the spare capacity.
func appendUvarint(b []byte, v uint64) []byte {
	if v >= 1<<56 {
		return binary.AppendUvarint(b, v)
	}
	length := (bits.Len64(v|1) + 6) / 7
	x := v&0x0fffffff | v>>28<<32
	x = x&0x00003fff00003fff | x&0x0fffc0000fffc000<<2
	x = x&0x007f007f007f007f | x&0x3f803f803f803f80<<1
	return binary.LittleEndian.AppendUint64(b, x|continuationBits&(1<<(8*(length-1))-1))[:len(b)+length]
}
