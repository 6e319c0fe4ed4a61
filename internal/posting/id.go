package posting

import "encoding/hex"

// Most ids are 128 random bits, written as hexadecimal digits or as a UUID. A block keeps only the bits.
const (
	packedIDBytes = 16
	hexIDBytes    = 32
	uuidBytes     = 36
)

// uuidGroups are the bounds, in packed bytes, of the groups of digits in a UUID.
var uuidGroups = [...]int{0, 4, 6, 8, 10, 16}

// digitValues is above 15 for all bytes but the hexadecimal digits in lower case. Package hex accepts upper case too, which would not come back.
var digitValues = func() (values [256]byte) {
	for i := range values {
		values[i] = 0xff
	}
	for value, digit := range "0123456789abcdef" {
		values[digit] = byte(value)
	}
	return values
}()

// packID gives the flags of the form that an id has, or zero if it cannot be packed.
func packID(packed *[packedIDBytes]byte, id []byte) (flags byte) {
	switch len(id) {
	case hexIDBytes:
		if packDigits(packed[:], id) {
			return commandHex
		}
	case uuidBytes:
		for i := range len(uuidGroups) - 1 {
			from, to := uuidGroups[i], uuidGroups[i+1]
			if i > 0 && id[2*from+i-1] != '-' || !packDigits(packed[from:to], id[2*from+i:]) {
				return 0
			}
		}
		return commandHex | commandUUID
	}
	return 0
}

func packDigits(packed, digits []byte) (ok bool) {
	var all byte
	for i := range packed {
		high, low := digitValues[digits[2*i]], digitValues[digits[2*i+1]]
		packed[i], all = high<<4|low, all|high|low
	}
	return all <= 15
}

// appendUnpackedID reverses packID.
func appendUnpackedID(b, packed []byte, flags byte) []byte {
	if flags&commandUUID == 0 {
		return hex.AppendEncode(b, packed)
	}
	for i := range len(uuidGroups) - 1 {
		if i > 0 {
			b = append(b, '-')
		}
		b = hex.AppendEncode(b, packed[uuidGroups[i]:uuidGroups[i+1]])
	}
	return b
}
