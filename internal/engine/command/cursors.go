package command

import (
	"bytes"
	"slices"

	"holdout/internal/codec"
	"holdout/internal/posting"
)

// All that a command reads is fetched before it runs, and that includes a posting which a refund cites with AT.
// A script declares only names. So its cursors are those that are spelled out in its source or its arguments.

// packCursor is nil unless the text is TIME-NUMBER.
func packCursor(text []byte) []byte {
	if bytes.IndexByte(text, '-') < 0 {
		return nil
	}
	c, ok := posting.ParseCursor(text, 0)
	if !ok {
		return nil
	}
	return codec.AppendUint(codec.AppendUint(nil, c.Time), c.Number)
}

// At is the cursor of a refund that has FlagAt.
func (o *Operation) At() (c posting.Cursor, ok bool) {
	var last []byte
	for values := o.Values; values.Left > 0; {
		last = values.Bytes()
	}
	r := codec.NewReader(last)
	return posting.Cursor{Time: r.Uint(), Number: r.Uint()}, r.Finish() == nil
}

// Cited yields the numbers of the postings that a refund or a script may cite.
// Each refund has an id of its own, so a script has no more of them than it has names.
func (o *Operation) Cited(yield func(number uint64) bool) {
	switch {
	case !o.Flags.Has(FlagAt):
	case o.Code == OpPostRefund:
		c, _ := o.At()
		yield(c.Number)
	case o.Code == OpEval:
		left := o.Keys.Left / len(ScriptNamespaces)
		for values := o.Values; values.Left > 0 && left > 0; {
			for c, rest := nextCursor(values.Bytes()); c.Time != 0 && left > 0; c, rest = nextCursor(rest) {
				if left--; !yield(c.Number) {
					return
				}
			}
		}
	}
}

// MayCite reports whether the source and the arguments of a script have a cursor and the word REFUND.
// The word spares a fetch to scripts whose ids only look like cursors.
func MayCite(values [][]byte) bool {
	return slices.ContainsFunc(values, func(text []byte) bool { c, _ := nextCursor(text); return c.Time != 0 }) &&
		slices.ContainsFunc(values, func(text []byte) bool { return bytes.Contains(bytes.ToLower(text), []byte("refund")) })
}

// leastTimeDigits are those of the Unix milliseconds of the year 2000. Fewer are rather a date, or a subtraction.
const leastTimeDigits = 12

// nextCursor finds the first cursor within a text. It is zero if there is none.
func nextCursor(text []byte) (c posting.Cursor, rest []byte) {
	const digits = "0123456789"
	for {
		before, after, found := bytes.Cut(text, []byte("-"))
		if !found {
			return posting.Cursor{}, nil
		}
		start, end := len(bytes.TrimRight(before, digits)), len(text)-len(bytes.TrimLeft(after, digits))
		if len(before)-start >= leastTimeDigits {
			if c, ok := posting.ParseCursor(text[start:end], 0); ok && c.Time != 0 {
				return c, text[end:]
			}
		}
		text = after
	}
}
