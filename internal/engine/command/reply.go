package command

import (
	"slices"
	"strings"

	"holdout/internal/codec"
)

// Kind tells which fields of a Reply matter.
type Kind uint8

// The kinds of reply. RESP2 has two nils, and shows a map as an array.
const (
	KindNil      Kind = iota // no such value
	KindNilArray             // EXEC after a watched key changed
	KindInteger              // Int
	KindStatus               // Text, one line
	KindError                // Text, one line that starts with a code such as ERR
	KindBulk                 // Text, any bytes
	KindArray                // Items
	KindMap                  // Items: field, value, field, value
	KindDeferred             // never for a client: the command did not run. See Need.
	KindParked               // never for a client: the command has not run yet. See RunPart.
)

// KindReceipt is a packed receipt, in Text. Only the leader has such replies: decoding one gives a KindMap.
const KindReceipt Kind = 16

// Reply is the answer to a command, in no particular protocol.
// Replies share their Text with records and with each other: do not change it.
type Reply struct {
	Kind  Kind
	Int   int64
	Text  []byte
	Items []Reply
}

// OK is the usual answer to a command that has nothing to tell.
var OK = Status("OK")

// Nil is the reply for a value that does not exist.
func Nil() Reply { return Reply{} }

// Integer makes a reply of a number.
func Integer(n int64) Reply { return Reply{Kind: KindInteger, Int: n} }

// Status makes a reply of one line.
func Status(text string) Reply { return Reply{Kind: KindStatus, Text: []byte(text)} }

// Error makes an error reply. The text may quote a client, so line breaks become spaces.
func Error(text string) Reply {
	return Reply{Kind: KindError, Text: []byte(lineBreaks.Replace(text))}
}

var lineBreaks = strings.NewReplacer("\r", " ", "\n", " ")

// Bulk makes a reply of any bytes.
func Bulk(value []byte) Reply { return Reply{Kind: KindBulk, Text: value} }

// Array makes a reply of a list.
func Array(items ...Reply) Reply { return Reply{Kind: KindArray, Items: items} }

// Map makes a reply of fields, each followed by its value.
func Map(pairs ...Reply) Reply { return Reply{Kind: KindMap, Items: pairs} }

// Boolean is 1 or 0.
func Boolean(yes bool) Reply {
	if yes {
		return Integer(1)
	}
	return Integer(0)
}

// replyOverhead bounds the encoding of a reply without its text and items.
const replyOverhead = 11

// Size bounds the length of the reply's encoding.
func (r Reply) Size() int { return r.EncodedSize() }

func (r *Reply) EncodedSize() int {
	size := replyOverhead + len(r.Text)
	for i := range r.Items {
		size += r.Items[i].EncodedSize()
	}
	return size
}

// Clone gives a reply that shares no memory with r.
func (r Reply) Clone() Reply {
	r.Text, r.Items = slices.Clone(r.Text), slices.Clone(r.Items)
	for i := range r.Items {
		r.Items[i] = r.Items[i].Clone()
	}
	return r
}

// Longest is the length of the longest text in the reply.
func (r Reply) Longest() int {
	longest := len(r.Text)
	for i := range r.Items {
		longest = max(longest, r.Items[i].Longest())
	}
	return longest
}

// itemBytes is the size of a Reply in memory.
const itemBytes = 64

// Memory is what the reply keeps until it is rendered. For one of many short items that is several times its Size.
func (r Reply) Memory() int { return r.memory() }

func (r *Reply) memory() int {
	bytes := replyOverhead + len(r.Text)
	for i := range r.Items {
		bytes += itemBytes - replyOverhead + r.Items[i].memory()
	}
	return bytes
}

// AppendReplies appends the encoding of a list of replies.
func AppendReplies(b []byte, replies []Reply) []byte {
	b = codec.AppendUint(b, len(replies))
	for i := range replies {
		b = AppendReply(b, &replies[i])
	}
	return b
}

func AppendReply(b []byte, r *Reply) []byte {
	b = append(b, byte(r.Kind))
	switch r.Kind {
	case KindInteger, KindDeferred:
		return codec.AppendInt(b, r.Int)
	case KindStatus, KindError, KindBulk:
		return codec.AppendBytes(b, r.Text)
	case KindArray, KindMap:
		return AppendReplies(b, r.Items)
	case KindReceipt:
		return append(b, r.Text...)
	}
	return b
}

// MaxReplyDepth bounds nesting, so that garbage cannot exhaust the stack.
const MaxReplyDepth = 8

// ReadReplies decodes what AppendReplies wrote. The result aliases the input.
func ReadReplies(r *codec.Reader) []Reply {
	budget := r.Len()
	return readReplies(r, MaxReplyDepth, &budget)
}

// readReplies takes its count out of a budget of one reply for each byte of
// input. Otherwise each nested list could claim all the remaining bytes again.
func readReplies(r *codec.Reader, depth int, budget *int) []Reply {
	n := r.Count()
	if *budget -= n; *budget < 0 || depth == 0 {
		r.Fail()
		return nil
	}
	if n == 0 {
		return nil
	}
	replies := make([]Reply, n)
	for i := range replies {
		replies[i] = ReadReply(r, depth, budget)
	}
	return replies
}

func ReadReply(r *codec.Reader, depth int, budget *int) Reply {
	reply := Reply{Kind: Kind(r.Byte())}
	switch reply.Kind {
	case KindNil, KindNilArray:
	case KindInteger:
		reply.Int = r.Int()
	case KindReceipt:
		if reply = readReceipt(r).pairs(); depth == 1 { // its pairs are a level of their own
			r.Fail()
		}
	case KindDeferred:
		if reply.Int = r.Int(); depth < MaxReplyDepth { // only a whole command is deferred
			r.Fail()
		}
	case KindParked:
		if depth < MaxReplyDepth { // or parked
			r.Fail()
		}
	case KindStatus, KindError, KindBulk:
		reply.Text = r.Bytes()
	case KindArray, KindMap:
		reply.Items = readReplies(r, depth-1, budget)
		if reply.Kind == KindMap && len(reply.Items)%2 != 0 {
			r.Fail()
		}
	default:
		r.Fail()
	}
	return reply
}
