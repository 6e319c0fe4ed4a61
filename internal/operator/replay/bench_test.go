package replay

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"holdout/internal/operator/ledgerclient"
	"holdout/internal/posting"
)

// dormantLedger has a million accounts without postings.
type dormantLedger struct{ *busyLedger }

func (dormantLedger) Accounts(_ context.Context, cursor uint64) (page []ledgerclient.Account, next uint64, _ error) {
	for next = cursor; next < cursor+5000; next++ {
		page = append(page, ledgerclient.Account{Name: fmt.Sprint("dormant-", uint32(next*2654435761)), Asset: "USD"})
	}
	return page, next % 1_000_000, nil
}

func BenchmarkListingAMillionAccounts(b *testing.B) {
	l := dormantLedger{newLedger(1, 1)}
	l.idle = true
	for b.Loop() {
		state := Start(ledgerclient.Span{Last: l.postings[0].Cursor}.Rest())
		replayOnce(b, l, &state)
	}
}

// payingLedger gives its postings in pages of the real size.
type payingLedger struct{ *busyLedger }

func (l payingLedger) Read(_ context.Context, span *ledgerclient.Span, visit func([]ledgerclient.Posting) error) (err error) {
	for span.Left() > 0 && err == nil {
		page := l.postings[span.Next-1:][:min(span.Left(), 5000)]
		span.Next += uint64(len(page))
		err = visit(page)
	}
	return err
}

func BenchmarkReplayingTwoMillionPayments(b *testing.B) {
	l := payingLedger{newLedger(1, 6000)}
	l.idle, l.postings = true, slices.Grow(l.postings, 2_000_000)
	for range 2_000_000 {
		l.move(ledgerclient.Posting{Cursor: posting.Cursor{Time: 1, Number: uint64(len(l.postings) + 1)}, Kind: "transfer", Asset: "USD",
			ID: fmt.Sprintf("%016x", l.Uint64()), From: l.names[1+l.IntN(len(l.names)-1)], To: l.names[0], Amount: new(int64(1))})
	}
	for b.Loop() {
		state := Start(ledgerclient.Span{Next: 1, Last: l.postings[len(l.postings)-1].Cursor})
		replayOnce(b, l, &state)
	}
}
