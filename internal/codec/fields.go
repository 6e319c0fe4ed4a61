package codec

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// A block of tagged fields is the one way to add to an encoding that a release has written:
//
//	block = fieldsFollow, (tag, length, value)..., 0
//
// Tags rise, and a field that is zero is left out. A block without fields takes no bytes,
// so an older release reads the encoding for as long as every new field is zero.
//
// A block may stand in front of any varint or at the end of an encoding, but not right behind
// the place of another block. No varint begins with fieldsFollow, which would be 127 in two bytes.
const fieldsFollow = "\xff\x00"

// Fields encodes or decodes a block. One function lists a type's fields for both directions,
// in the order of their tags:
//
//	func (m *Report) fields(f *codec.Fields) {
//		codec.UintField(f, 1, &m.Holds)
//		codec.BoolField(f, 2, &m.Paused)
//	}
//
// A tag that a release has used is never given another meaning. An unknown tag is malformed
// and is not skipped, because no field is written before every process can read it.
type Fields struct {
	out  []byte
	in   *Reader // nil while encoding
	last byte    // the tag of the field that was listed last
}

// AppendFields appends the block of the fields that list names.
func AppendFields(b []byte, list func(*Fields)) []byte {
	f := Fields{out: append(b, fieldsFollow...)}
	list(&f)
	if len(f.out) == len(b)+len(fieldsFollow) {
		return b
	}
	return append(f.out, 0)
}

// Fields reads a block, if one comes next, into the fields that list names. Absent fields are left as they are.
func (r *Reader) Fields(list func(*Fields)) {
	if block := r.FieldBlock(); len(block) > 0 && DecodeFields(block, list) != nil {
		r.Fail()
	}
}

// FieldBlock reads a block, if one comes next, for a caller that learns only later whose fields it holds.
func (r *Reader) FieldBlock() []byte {
	if !r.Skip(fieldsFollow) {
		return nil
	}
	block := r.b[r.at:]
	for r.Byte() != 0 {
		r.Bytes()
	}
	length := len(block) - r.Len() - 1
	if r.failed || length == 0 {
		r.Fail()
		return nil
	}
	return block[:length]
}

// DecodeFields decodes what FieldBlock returned.
func DecodeFields(block []byte, list func(*Fields)) error {
	f := Fields{in: NewReader(block)}
	list(&f)
	return f.in.Finish()
}

// Field lists a field of any type. While encoding it calls write, if the field is present.
// While decoding it calls read, if the block has the tag; read must take all of the value.
func Field(f *Fields, tag byte, present bool, write func(b []byte) []byte, read func(r *Reader)) {
	if tag <= f.last {
		panic(fmt.Sprintf("codec: field %d is listed after field %d", tag, f.last))
	}
	f.last = tag
	switch {
	case f.in == nil && present:
		f.out = AppendBytes(append(f.out, tag), write(nil))
	case f.in != nil && f.in.Skip(string([]byte{tag})):
		value := NewReader(f.in.Bytes())
		if read(value); value.Finish() != nil {
			f.in.Fail()
		}
	}
}

// ValueField lists a field that is left out when it is zero. A zero that was
// written is malformed, so that every value has one encoding.
func ValueField[T comparable](f *Fields, tag byte, v *T, write func([]byte, T) []byte, read func(*Reader) T) {
	var zero T
	Field(f, tag, *v != zero, func(b []byte) []byte { return write(b, *v) }, func(r *Reader) {
		if *v = read(r); *v == zero {
			r.Fail()
		}
	})
}

// UintField lists an unsigned field.
func UintField[T ~uint8 | ~uint16 | ~uint32 | ~uint64](f *Fields, tag byte, v *T) {
	ValueField(f, tag, v, AppendUint[T], func(r *Reader) T {
		n := r.Uint()
		if uint64(T(n)) != n {
			r.Fail()
		}
		return T(n)
	})
}

// IntField lists a signed field.
func IntField[T ~int64](f *Fields, tag byte, v *T) {
	ValueField(f, tag, v, AppendInt[T], func(r *Reader) T { return T(r.Int()) })
}

// BoolField lists a flag.
func BoolField(f *Fields, tag byte, v *bool) { ValueField(f, tag, v, AppendBool, (*Reader).Bool) }

// TextField lists a string.
func TextField[T ~string](f *Fields, tag byte, v *T) {
	ValueField(f, tag, v, func(b []byte, text T) []byte { return append(b, text...) }, func(r *Reader) T { return T(r.Rest()) })
}

// AppendSoleField appends what AppendFields would for a list of one field that has these bytes, or nothing if
// there are none. It allocates nothing, and is for what every payment writes.
func AppendSoleField(b []byte, tag byte, value []byte) []byte {
	if len(value) == 0 {
		return b
	}
	return append(AppendBytes(append(append(b, fieldsFollow...), tag), value), 0)
}

// BeginSoleField starts what AppendSoleField appends, for a caller that then appends the value, which must not be empty.
func BeginSoleField(b []byte, tag byte) []byte {
	return append(b, fieldsFollow[0], fieldsFollow[1], tag, 0)
}

// EndSoleField ends the field that was begun when b had a length.
func EndSoleField(b []byte, begunAt int) []byte {
	value := begunAt + len(fieldsFollow) + 2
	if length := len(b) - value; length < 0x80 {
		b[value-1] = byte(length)
	} else {
		var space [binary.MaxVarintLen64]byte
		b = slices.Replace(b, value-1, value, AppendUint(space[:0], length)...)
	}
	return append(b, 0)
}

// SoleField reads what AppendSoleField wrote, without copying it.
func (r *Reader) SoleField(tag byte) []byte {
	if !r.Skip(fieldsFollow) {
		return nil
	}
	found, value := r.Byte(), r.Bytes()
	if found != tag || len(value) == 0 || r.Byte() != 0 {
		r.Fail()
		return nil
	}
	return value
}

// FinalShortField is Reader.SoleField for a field of under 128 bytes that is all of b. It gives nil if b is anything else.
func FinalShortField(b []byte, tag byte) []byte {
	const value = len(fieldsFollow) + 2
	end := len(b) - 1
	if end <= value || string(b[:len(fieldsFollow)]) != fieldsFollow || b[value-2] != tag || int(int8(b[value-1])) != end-value || b[end] != 0 {
		return nil
	}
	return b[value:end]
}

// AppendSoleUintField is AppendSoleField for a UintField.
func AppendSoleUintField(b []byte, tag byte, v uint64) []byte {
	if v == 0 {
		return b
	}
	var space [binary.MaxVarintLen64]byte
	return AppendSoleField(b, tag, AppendUint(space[:0], v))
}

// SoleUintField reads what AppendSoleUintField wrote.
func (r *Reader) SoleUintField(tag byte) uint64 {
	value := r.SoleField(tag)
	v, n := binary.Uvarint(value)
	if value != nil && (v == 0 || n != len(value)) {
		r.Fail()
	}
	return v
}
