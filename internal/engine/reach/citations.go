package reach

import (
	"math"
	"slices"

	"holdout/internal/engine/command"
	"holdout/internal/engine/schema"
	"holdout/internal/posting"
	"holdout/internal/posting/stored"
)

// A script or a MULTI may cite thousands of postings of one command, whose postings may take megabytes. So only its lowest cursor
// asks for a whole command at once. Each other asks for a short one, and else learns the length. A long one is then fetched once.

const (
	// shortCitationBytes hold a payment of a few legs.
	shortCitationBytes = 512
	// leastPostingBytes tells how many postings a command of some length may have. A wrong guess costs a round of fetches, or a few copies.
	leastPostingBytes = 4
)

// Source is where a command finds the postings of one that it cites.
type Source struct {
	Key []byte
	// TooMuch reports that they are not there, because those of lower cursors come to command.MaxBytes.
	TooMuch bool
}

// Citations asks need for each key that the cursors of a command lead to, as far as the records that it has got tell.
// Once it lacks none, it has told found of each cited number.
func Citations(c command.Command, need func(key []byte) (record []byte, fetched bool), found func(number uint64, s Source)) {
	var numbers []uint64
	c.EachPart(func(o command.Operation) { numbers = slices.AppendSeq(numbers, o.Cited) })
	slices.Sort(numbers)
	var (
		last    Source
		lastEnd uint64 // it has the postings up to here
		// A command of this length is on its way, and probably has the postings up to awaitedEnd.
		awaitedBytes int
		awaitedEnd   uint64
		total        int
	)
	for i, number := range slices.Compact(numbers) {
		if number < lastEnd {
			found(number, last)
			continue
		}
		whole := CitationKey(number, c.ValueLimit())
		if last = (Source{Key: whole}); i > 0 {
			last.Key = stored.AppendCitationKey(nil, number, shortCitationBytes)
		}
		record, _ := need(last.Key)
		cited, _ := stored.ParseCitation(record)
		if _, most, _ := stored.ParseCitationKey(whole); cited.Bytes <= int(most) {
			isShort := len(cited.Command) == cited.Bytes
			if !isShort && cited.Bytes == awaitedBytes && number < awaitedEnd {
				continue
			}
			if cited.Bytes > schema.LargeBlockBytes {
				total += min(cited.Bytes, command.MaxValueBytes) // as the meter counts it
			}
			if last.TooMuch = !isShort && total > command.MaxBytes; !isShort && !last.TooMuch {
				var fetched bool
				last.Key = whole
				if record, fetched = need(whole); !fetched {
					awaitedBytes, awaitedEnd = cited.Bytes, number+uint64(cited.Bytes/leastPostingBytes)
				}
			}
		}
		lastEnd = followCitation(record, func(key []byte) { need(key) })
		found(number, last)
	}
}

// CitationKey asks for the command of a posting, if a limit on values pays for that. Up to LargeBlockBytes are free, as they are without AT.
func CitationKey(number uint64, limit int) []byte {
	if limit >= command.MaxValueBytes {
		limit = math.MaxInt32
	}
	return stored.AppendCitationKey(nil, number, uint32(max(limit, schema.LargeBlockBytes)))
}

// HoldOfPayment is the key of the hold by which a command paid, or nil if it has none that counts what it has paid.
func HoldOfPayment(p *posting.Posting) []byte {
	switch {
	case p.Origin == 0 || p.Link == posting.LinkRefund:
		return nil
	case p.Link == posting.LinkHold:
		return append([]byte{command.NamespaceID}, p.Other...)
	}
	return append([]byte{command.NamespaceID}, p.ID...)
}

// followCitation visits the keys that a refund needs because of the command that it cites.
// It gives the number that follows that command's postings, or zero if the record lacks them.
func followCitation(record []byte, visit func(key []byte)) (end uint64) {
	c, _ := stored.ParseCitation(record)
	var d posting.Decoder
	if d.Reset(c.Command); !d.Next() {
		return 0
	}
	visit(schema.RepaidKey(d.Posting.Cursor.Number))
	if hold := HoldOfPayment(&d.Posting); hold != nil {
		visit(hold)
		visit(schema.SinceEndKey(d.Posting.Origin))
	}
	return d.Posting.Cursor.Number + uint64(max(d.Posting.Parts, 1))
}
