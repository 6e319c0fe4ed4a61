package replay

import (
	"context"
	"errors"
	"os"

	"holdout/internal/operator/ledgerclient"
	"holdout/internal/operator/workdir"
)

// ErrOlderAccount says that an account was opened before the oldest posting that is kept.
var ErrOlderAccount = errors.New("the ledger has accounts that are older than its postings")

// CheckNoOlderAccount proves that no money moved before the oldest posting that is kept, or fails with ErrOlderAccount.
//
// The feed of a cluster that was upgraded begins with number 1, as a new cluster's does. All that tells the two apart is
// whether each account has the posting that opened it. So this may take as long as an audit. It keeps no work for a later run.
func CheckNoOlderAccount(ctx context.Context, client Ledger, o workdir.Options) (err error) {
	if err := os.RemoveAll(o.Path); err != nil {
		return err
	}
	work, _, err := workdir.Open(o, "search for older accounts", new(bool))
	if err != nil {
		return err
	}
	defer func() {
		var closed error
		work.Close(&closed)
		err = errors.Join(err, closed)
	}()
	checkOpened := func(account string) error {
		opened, err := work.Get(account)
		if opened == nil && err == nil {
			return ErrOlderAccount
		}
		return err
	}
	notePostings := func(page []ledgerclient.Posting) error {
		for i := range page {
			if p := &page[i]; p.Kind == "open" {
				work.Put(p.To, []byte{1})
			} else if p.Kind == "transfer" { // which ends the search early in most clusters that were upgraded
				if err := checkOpened(p.From); err != nil {
					return err
				}
			}
		}
		return work.CheckpointIfDue()
	}
	for span, scan := ledgerclient.FromOldest(), uint64(0); ; {
		var accounts []ledgerclient.Account
		if accounts, scan, err = client.Accounts(ctx, scan); err != nil {
			return err
		}
		if span.Last, err = client.Newest(ctx); err != nil {
			return err
		}
		if err := client.Read(ctx, &span, notePostings); err != nil {
			return err
		}
		for _, a := range accounts {
			if err := checkOpened(a.Name); err != nil {
				return err
			}
		}
		if scan == 0 {
			return nil
		}
	}
}
