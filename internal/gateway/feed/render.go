package feed

import (
	"strconv"

	"holdout/internal/engine/rights"
	"holdout/internal/posting"
	"holdout/internal/resp"
)

// appendPosting spells a posting as Redis does an entry of a stream, which is the same in both versions of the protocol.
//
// This is most of what a reader of the feed costs. So the names are constants in their final spelling, and numbers
// are formatted where they stay. posting.Fields is the plain definition of the pairs, and a test compares the two.
// It leaves out the balances of an account that the reader may not read.
func appendPosting(b []byte, p *posting.Posting, reader rights.Scope) []byte {
	from, to, terms := p.Kind.ChangesFrom(), p.Kind.ChangesTo(), p.Kind == posting.Open || p.Kind == posting.Alter
	var cursor [41]byte
	b = append(resp.AppendBulk(append(b, "*2\r\n"...), p.Cursor.Append(cursor[:0])), "*00\r\n"...)
	count, pairs := len(b)-len("00\r\n"), 6 // every posting has from 7 to 19 pairs, so the count of their words has two digits
	b = resp.AppendBulk(append(b, "$4\r\nkind\r\n"...), p.Kind.String())
	b = resp.AppendBulk(append(b, "$2\r\nid\r\n"...), p.ID)
	b = resp.AppendBulk(append(b, "$4\r\nuser\r\n"...), p.User)
	b = resp.AppendBulk(append(b, "$4\r\nmemo\r\n"...), p.Memo)
	b = resp.AppendBulk(append(b, "$5\r\nasset\r\n"...), p.Asset().Bytes())
	switch p.Link {
	case posting.LinkHold:
		b, pairs = resp.AppendBulk(append(b, "$4\r\nhold\r\n"...), p.Other), pairs+1
	case posting.LinkRefund:
		b, pairs = resp.AppendBulk(append(b, "$6\r\nrefund\r\n"...), p.Other), pairs+1
	}
	if from {
		b, pairs = resp.AppendBulk(append(b, "$4\r\nfrom\r\n"...), p.From.Name), pairs+1
	}
	b = resp.AppendBulk(append(b, "$2\r\nto\r\n"...), p.To.Name)
	if p.Kind != posting.Alter {
		b, pairs = appendDecimal(append(b, "$6\r\namount\r\n"...), p.Amount), pairs+1
	}
	if terms {
		b = resp.AppendBulk(append(b, "$5\r\nfloor\r\n"...), p.To.Terms.AppendFloor(cursor[:0]))
		b, pairs = resp.AppendBulk(append(b, "$5\r\nstate\r\n"...), p.To.Terms.State.String()), pairs+2
	}
	if from && (reader == "" || reader.MayRead(p.From.Name)) {
		b = appendDecimal(append(b, "$14\r\nfrom_available\r\n"...), p.From.Available)
		b, pairs = appendDecimal(append(b, "$9\r\nfrom_held\r\n"...), p.From.Held), pairs+2
	}
	if to && (reader == "" || reader.MayRead(p.To.Name)) {
		b = appendDecimal(append(b, "$12\r\nto_available\r\n"...), p.To.Available)
		b, pairs = appendDecimal(append(b, "$7\r\nto_held\r\n"...), p.To.Held), pairs+2
	}
	if terms {
		for i, name := range posting.SettingNames {
			if value := p.To.Limits.AppendSetting(cursor[:0], i); len(value) > 0 {
				b, pairs = resp.AppendBulk(resp.AppendBulk(b, name), value), pairs+1
			}
		}
	}
	if len(p.Ref) > 0 {
		b, pairs = resp.AppendBulk(append(b, "$3\r\nref\r\n"...), p.Ref), pairs+1
	}
	if p.Parts != 0 {
		b = appendDecimal(append(b, "$4\r\npart\r\n"...), int64(p.Part))
		b, pairs = appendDecimal(append(b, "$5\r\nparts\r\n"...), int64(p.Parts)), pairs+2
	}
	if p.Link == posting.LinkRefund && p.Origin != 0 {
		b, pairs = appendDecimal(append(b, "$8\r\noriginal\r\n"...), int64(p.Origin)), pairs+1
	}
	b[count], b[count+1] = '0'+byte(2*pairs/10), '0'+byte(2*pairs%10)
	return b
}

// appendDecimal appends a number as a string.
func appendDecimal(b []byte, n int64) []byte {
	switch {
	case 0 <= n && n <= 9:
		return append(b, '$', '1', '\r', '\n', '0'+byte(n), '\r', '\n')
	case -1e8 < n && n < 1e9: // its length has one digit
		b = append(b, "$0\r\n"...)
		start := len(b)
		b = strconv.AppendInt(b, n, 10)
		b[start-len("0\r\n")] += byte(len(b) - start)
		return append(b, '\r', '\n')
	}
	var digits [20]byte
	return resp.AppendBulk(b, strconv.AppendInt(digits[:0], n, 10))
}
