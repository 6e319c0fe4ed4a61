package ids

import (
	"encoding/binary"
	"sync"

	"holdout/internal/codec"
	"holdout/internal/store/pagefile"
)

// A block is records, zeros, and a checksum. No key is empty, so a zero ends the records.
//
//	record = form * blockBytes + the length of the key's start, the length of the value, the key's start, [digits], the value
//
// Most ids end in a UUID or in 32 hexadecimal digits. That end takes 16 bytes, and the form says how it was written.
// Releases up to 1.3.0 wrote only plain keys.
const (
	blockBytes = 4096
	blockRoom  = blockBytes - pagefile.ChecksumBytes
	// maxRecordBytes bounds a key and its value together.
	maxRecordBytes = blockRoom - maxLengthsBytes

	maxLengthsBytes = 4
)

// A form is what a key ends in.
type form uint64

const (
	plain form = iota
	lowerDigits
	lowerUUID
	upperUUID
)

const digitCount, uuidBytes, packedBytes = 32, 36, 16

func appendRecord(b, key, value []byte) []byte {
	f, start, low, high := packEnd(key)
	b = append(codec.AppendUint(codec.AppendUint(b, uint64(f)*blockBytes+uint64(len(start))), len(value)), start...)
	if f != plain {
		b = le.AppendUint64(le.AppendUint64(b, low), high)
	}
	return append(b, value...)
}

var le = binary.LittleEndian

// packEnd returns a key's form, what comes before its end, and that end in two words.
func packEnd(key []byte) (f form, start []byte, low, high uint64) {
	var a, b, c, d uint64 // eight digits each
	if u := key[max(len(key)-uuidBytes, 0):]; len(u) == uuidBytes && u[8] == '-' && u[13] == '-' && u[18] == '-' && u[23] == '-' {
		f, start = lowerUUID, key[:len(key)-uuidBytes]
		a, b, c, d = le.Uint64(u), join(u[9:], u[14:]), join(u[19:], u[24:]), le.Uint64(u[28:])
	} else if u := key[max(len(key)-digitCount, 0):]; len(u) == digitCount {
		f, start = lowerDigits, key[:len(key)-digitCount]
		a, b, c, d = le.Uint64(u), le.Uint64(u[8:]), le.Uint64(u[16:]), le.Uint64(u[24:])
	} else {
		return plain, key, 0, 0
	}
	va, vb, vc, vd := valuesOf(a), valuesOf(b), valuesOf(c), valuesOf(d)
	spelt := func(ten uint64) bool {
		return (spell(va, ten)^a)|(spell(vb, ten)^b)|(spell(vc, ten)^c)|(spell(vd, ten)^d) == 0
	}
	switch {
	case spelt('a'):
	case f == lowerUUID && spelt('A'):
		f = upperUUID
	default:
		return plain, key, 0, 0
	}
	return f, start, va | vb<<4, vc | vd<<4
}

func join(first, second []byte) uint64 {
	return uint64(le.Uint32(first)) | uint64(le.Uint32(second))<<32
}

// unpackEnd is the reverse of packEnd. It returns the length of the end, for which to must have room.
func unpackEnd(to []byte, f form, packed []byte) int {
	low, high, ten, u := le.Uint64(packed), le.Uint64(packed[8:]), uint64('a'), (*[uuidBytes]byte)(to)
	if f == upperUUID {
		ten = 'A'
	}
	a, b, c, d := spell(low&lowNibbles, ten), spell(low>>4&lowNibbles, ten), spell(high&lowNibbles, ten), spell(high>>4&lowNibbles, ten)
	if f == lowerDigits {
		return len(le.AppendUint64(le.AppendUint64(le.AppendUint64(le.AppendUint64(u[:0], a), b), c), d))
	}
	le.PutUint64(u[0:], a)
	le.PutUint32(u[9:], uint32(b))
	le.PutUint32(u[14:], uint32(b>>32))
	le.PutUint32(u[19:], uint32(c))
	le.PutUint32(u[24:], uint32(c>>32))
	le.PutUint64(u[28:], d)
	u[8], u[13], u[18], u[23] = '-', '-', '-', '-'
	return uuidBytes
}

// Digits are converted eight at a time, one in each byte of a word, since that is done for every id that is written or read.
const lowBits, lowNibbles = 0x0101010101010101, 0x0f0f0f0f0f0f0f0f

// valuesOf gives nonsense for a byte that is no digit, and spell then gives another byte back.
func valuesOf(digits uint64) uint64 { return (digits&lowNibbles + digits>>6&lowBits*9) & lowNibbles }

// spell turns values below 16 into digits, of which ten is a given letter.
func spell(values, ten uint64) uint64 {
	return values + '0'*lowBits + (values+6*lowBits)>>4&lowBits*(ten-'0'-10)
}

var keyBuffers = sync.Pool{New: func() any { return new([blockBytes + uuidBytes]byte) }}

// visitRecords reports whether the block is well formed as far as visit went. A key is valid only during its call.
func visitRecords(block []byte, visit func(key, value []byte) bool) bool {
	buffer := keyBuffers.Get().(*[blockBytes + uuidBytes]byte)
	defer keyBuffers.Put(buffer)
	for rest := block[:blockRoom]; len(rest) > 0 && rest[0] != 0; {
		head, n := binary.Uvarint(rest)
		if n <= 0 {
			return false
		}
		valueBytes, m := binary.Uvarint(rest[n:])
		if m <= 0 {
			return false
		}
		rest = rest[n+m:]
		f, startBytes := form(head/blockBytes), head%blockBytes
		keyBytes := startBytes + min(uint64(f), 1)*packedBytes
		if f > upperUUID || keyBytes > uint64(len(rest)) || valueBytes > uint64(len(rest))-keyBytes {
			return false
		}
		key := rest[:startBytes]
		if f != plain {
			key = buffer[:copy(buffer[:], key)+unpackEnd(buffer[startBytes:], f, rest[startBytes:])]
		}
		if !visit(key, rest[keyBytes:][:valueBytes]) {
			break
		}
		rest = rest[keyBytes+valueBytes:]
	}
	return true
}
