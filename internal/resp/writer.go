package resp

import (
	"bufio"
	"fmt"
	"strconv"

	"holdout/internal/engine"
)

// Version is the protocol that a connection has chosen with HELLO.
type Version uint8

// Every connection starts with Version2.
const (
	Version2 Version = 2
	Version3 Version = 3
)

// AppendReply appends a reply as this version spells it.
func (v Version) AppendReply(b []byte, r engine.Reply) []byte {
	switch r.Kind {
	case engine.KindNil:
		return v.appendNil(b, '$')
	case engine.KindNilArray:
		return v.appendNil(b, '*')
	case engine.KindInteger:
		return appendNumber(b, ':', r.Int)
	case engine.KindStatus:
		return appendLine(b, '+', r.Text)
	case engine.KindError:
		return appendLine(b, '-', r.Text)
	case engine.KindBulk:
		return AppendBulk(b, r.Text)
	case engine.KindArray, engine.KindMap:
		return v.AppendItems(v.appendCount(b, r), r.Items)
	}
	panic(fmt.Sprintf("resp: a reply of unknown kind %d", r.Kind))
}

// AppendPush appends a message of Pub/Sub, which RESP2 shows as an array.
func (v Version) AppendPush(b []byte, items ...engine.Reply) []byte {
	start := len(b)
	if b = v.AppendReply(b, engine.Array(items...)); v == Version3 {
		b[start] = '>'
	}
	return b
}

// WriteReply writes a reply that may be large, without making a copy of it. Errors stay with w.
func (v Version) WriteReply(w *bufio.Writer, r engine.Reply) {
	switch r.Kind {
	case engine.KindBulk:
		w.Write(appendNumber(w.AvailableBuffer(), '$', int64(len(r.Text))))
		w.Write(r.Text)
		w.WriteString("\r\n")
	case engine.KindArray, engine.KindMap:
		w.Write(v.appendCount(w.AvailableBuffer(), r))
		for _, item := range r.Items {
			v.WriteReply(w, item)
		}
	default:
		w.Write(v.AppendReply(w.AvailableBuffer(), r))
	}
}

// AppendError appends an error, whose text starts with its code. Both versions spell it alike.
func AppendError(b []byte, text string) []byte { return appendLine(b, '-', []byte(text)) }

func (v Version) appendCount(b []byte, r engine.Reply) []byte {
	if r.Kind == engine.KindMap {
		return v.AppendMap(b, len(r.Items)/2)
	}
	return AppendArray(b, len(r.Items))
}

// AppendItems appends replies one after another. It spells the usual kinds itself, so as not to copy each item for a call.
func (v Version) AppendItems(b []byte, items []engine.Reply) []byte {
	for i := range items {
		switch item := &items[i]; item.Kind {
		case engine.KindInteger:
			b = appendNumber(b, ':', item.Int)
		case engine.KindBulk:
			b = AppendBulk(b, item.Text)
		case engine.KindArray:
			b = v.AppendItems(AppendArray(b, len(item.Items)), item.Items)
		default:
			b = v.AppendReply(b, *item)
		}
	}
	return b
}

func (v Version) appendNil(b []byte, kind byte) []byte {
	if v == Version3 {
		return append(b, "_\r\n"...)
	}
	return appendNumber(b, kind, -1)
}

func appendNumber(b []byte, kind byte, n int64) []byte {
	switch { // A posting has thirty short lengths, and a reply has up to ten thousand postings.
	case uint64(n) < 10:
		return append(b, kind, '0'+byte(n), '\r', '\n')
	case uint64(n) < 100:
		return append(b, kind, '0'+byte(n/10), '0'+byte(n%10), '\r', '\n')
	}
	return append(strconv.AppendInt(append(b, kind), n, 10), '\r', '\n')
}

// appendLine blanks out line breaks: an error may quote a client's bytes, which
// must not be able to pass for a further reply.
func appendLine(b []byte, kind byte, text []byte) []byte {
	b = append(b, kind)
	for _, c := range text {
		if c == '\r' || c == '\n' {
			c = ' '
		}
		b = append(b, c)
	}
	return append(b, '\r', '\n')
}

// AppendBulk appends a string, for a reply that is rendered without an engine.Reply. Both versions spell it alike.
func AppendBulk[T string | []byte](b []byte, text T) []byte {
	return append(append(appendNumber(b, '$', int64(len(text))), text...), '\r', '\n')
}

// AppendInteger appends a number, likewise.
func AppendInteger(b []byte, n int64) []byte { return appendNumber(b, ':', n) }

// AppendArray begins an array of so many items.
func AppendArray(b []byte, items int) []byte { return appendNumber(b, '*', int64(items)) }

// AppendMap begins a map of so many pairs.
func (v Version) AppendMap(b []byte, pairs int) []byte {
	if v == Version3 {
		return appendNumber(b, '%', int64(pairs))
	}
	return AppendArray(b, 2*pairs)
}
