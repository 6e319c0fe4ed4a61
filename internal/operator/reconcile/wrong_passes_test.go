package reconcile

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"holdout/internal/lab/known"
	"holdout/internal/operator/workdir"
)

func TestAFileWhosePaymentsAllWentBackwardDoesNotPass(t *testing.T) {
	r := newRig(t)
	r.openWallet()
	r.Pay("topup-1", "alice", "visa", 50)
	r.Pay("topup-2", "alice", "visa", 50)
	o := Options{
		Client: r.client, File: filepath.Join(r.dir, "visa.csv"), Layout: Layout{IDColumn: "id", AmountColumn: "amount"}, Scope: Scope{Account: "visa"},
		Work: workdir.Options{Path: filepath.Join(r.dir, "work"), Progress: io.Discard, CheckpointEvery: 1},
	}
	if err := os.WriteFile(o.File, []byte("id,amount\ntopup-1,50\ntopup-2,50\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	summary, seen := Run(t.Context(), o, io.Discard)
	if seen == nil && summary.Agrees() {
		seen = errors.New(agrees)
	}
	known.Bug(t, "reconcile-passes-a-backward-batch", agrees, seen)
}
