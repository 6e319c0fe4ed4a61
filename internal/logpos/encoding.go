package logpos

import (
	"encoding/binary"

	"holdout/internal/codec"
)

// AppendPosition is the one encoding of a position, in messages and on disk.
func AppendPosition(b []byte, p Position) []byte {
	return codec.AppendUint(codec.AppendUint(AppendMark(b, p.Mark), p.Term), p.Index)
}

// markFollows is a zero in two bytes, with which no number is ever written.
const markFollows = "\x80\x00"

// AppendMark goes right before a number, usually the term that has the mark. Zero adds no byte, as in format.First.
func AppendMark(b []byte, m Mark) []byte {
	if m == 0 {
		return b
	}
	return binary.LittleEndian.AppendUint64(append(b, markFollows...), uint64(m))
}

// ReadMark reads what AppendMark wrote.
func ReadMark(r *codec.Reader) (m Mark) {
	if r.Skip(markFollows) {
		if m = Mark(r.Uint64()); m == 0 {
			r.Fail()
		}
	}
	return m
}

// ReadPosition reads what AppendPosition wrote.
func ReadPosition(r *codec.Reader) Position {
	return Position{Mark: ReadMark(r), Term: Term(r.Uint()), Index: Index(r.Uint())}
}

// AppendLastPosition ends an encoding with a position that format.First lacks. Zero adds no byte.
func AppendLastPosition(b []byte, p Position) []byte {
	if p == (Position{}) {
		return b
	}
	return AppendPosition(b, p)
}

// ReadLastPosition reads what AppendLastPosition wrote.
func ReadLastPosition(r *codec.Reader) Position {
	if r.Len() == 0 {
		return Position{}
	}
	return ReadPosition(r)
}
