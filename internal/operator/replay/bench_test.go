package replay

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"testing"

	"holdout/internal/operator/ledgerclient"
	"holdout/internal/operator/workdir"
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
		work, _, err := workdir.Open(workdir.Options{Path: filepath.Join(b.TempDir(), "work"), Progress: io.Discard}, "test", &state)
		if err != nil {
			b.Fatal(err)
		}
		err = (&Replay{State: &state, Client: l, Work: work}).Run(b.Context(), func(ledgerclient.Account) error { return nil })
		if work.Close(&err); err != nil {
			b.Fatal(err)
		}
	}
}
