package posting

import (
	"encoding/binary"
	"math"
	"slices"
)

// Most ids are 128 random bits, written as hexadecimal digits or as a UUID. A block keeps only the bits.
const (
	packedIDBytes = 16
	hexIDBytes    = 32
	uuidBytes     = 36
)

// uuidGroups are the bounds, in digits, of the groups in a UUID.
var uuidGroups = [...]int{0, 8, 12, 16, 20, 32}

// packID gives the flags of the form that an id has, or zero if it cannot be packed.
func packID(packed *[packedIDBytes]byte, id []byte) (flags byte) {
	switch len(id) {
	case hexIDBytes:
		if packDigits(packed, (*[hexIDBytes]byte)(id)) {
			return commandHex
		}
	case uuidBytes:
		var digits [hexIDBytes]byte
		for i := range len(uuidGroups) - 1 {
			from, to := uuidGroups[i], uuidGroups[i+1]
			if copy(digits[from:to], id[from+i:]); i > 0 && id[from+i-1] != '-' {
				return 0
			}
		}
		if packDigits(packed, &digits) {
			return commandHex | commandUUID
		}
	}
	return 0
}

// Every payment's id is packed by the one executing goroutine, and unpacked at every site. So the two
// functions below work on eight digits at a time, as the bytes of one number. eachByte has a 1 in each of those.
const eachByte = 0x0101010101010101

// packDigits reports whether all the digits are hexadecimal and in lower case. Upper case would not come back.
func packDigits(packed *[packedIDBytes]byte, digits *[hexIDBytes]byte) (ok bool) {
	var wrong uint64
	for i := 0; i < packedIDBytes; i += 4 {
		eight := binary.BigEndian.Uint64(digits[2*i:])
		values := (eight + eight>>6&eachByte*9) & (15 * eachByte) // a letter has bit 6 set, and its low bits count from 1
		wrong |= eight ^ digitsOf(values)
		values = (values | values>>4) & 0x00ff00ff00ff00ff
		values = (values | values>>8) & 0x0000ffff0000ffff
		binary.BigEndian.PutUint32(packed[i:], uint32(values|values>>16))
	}
	return wrong == 0
}

// digitsOf turns eight values from 0 to 15 into their digits.
func digitsOf(values uint64) uint64 {
	letters := (values + 6*eachByte) >> 4 & eachByte
	return values + '0'*eachByte + letters*('a'-'0'-10)
}

// appendUnpackedID reverses packID.
func appendUnpackedID(b, packed []byte, flags byte) []byte {
	if flags&commandUUID == 0 {
		return appendDigits(b, packed)
	}
	digits := appendDigits(make([]byte, 0, hexIDBytes), packed)
	for i := range len(uuidGroups) - 1 {
		if i > 0 {
			b = append(b, '-')
		}
		b = append(b, digits[uuidGroups[i]:uuidGroups[i+1]]...)
	}
	return b
}

func appendDigits(b, packed []byte) []byte {
	b = slices.Grow(b, hexIDBytes)
	digits, bits := (*[hexIDBytes]byte)(b[len(b):len(b)+hexIDBytes]), (*[packedIDBytes]byte)(packed)
	first, second := binary.BigEndian.Uint64(bits[:]), binary.BigEndian.Uint64(bits[8:])
	binary.BigEndian.PutUint64(digits[:], digitsOf(spread(first>>32)))
	binary.BigEndian.PutUint64(digits[8:], digitsOf(spread(first&math.MaxUint32)))
	binary.BigEndian.PutUint64(digits[16:], digitsOf(spread(second>>32)))
	binary.BigEndian.PutUint64(digits[24:], digitsOf(spread(second&math.MaxUint32)))
	return b[:len(b)+hexIDBytes]
}

// spread gives each four bits of 32 a byte of their own.
func spread(values uint64) uint64 {
	values = (values | values<<16) & 0x0000ffff0000ffff
	values = (values | values<<8) & 0x00ff00ff00ff00ff
	return (values | values<<4) & (15 * eachByte)
}

// PackedID is an id as a block keeps it, for others that pass many ids on.
type PackedID struct {
	Bits   [packedIDBytes]byte
	IsUUID bool
}

// Pack reports whether an id can be packed.
func (p *PackedID) Pack(id []byte) bool {
	flags := packID(&p.Bits, id)
	p.IsUUID = flags&commandUUID != 0
	return flags != 0
}

// Append appends the id that was packed.
func (p *PackedID) Append(b []byte) []byte {
	if p.IsUUID {
		return appendUnpackedID(b, p.Bits[:], commandUUID)
	}
	return appendDigits(b, p.Bits[:])
}
