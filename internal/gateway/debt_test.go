package gateway

import (
	"strings"
	"testing"

	"holdout/internal/gateway/admission"
	"holdout/internal/wire"
)

func TestCompactionDebtSlowsABulkLoadAndNoPayment(t *testing.T) {
	w := newWorld(t, func(l *limits) { l.rates[admission.WritesInDebt] = admission.Rates{Least: 1, Most: 1} })
	w.do(func() { w.debt = 3 })
	w.await("every shard to hear of the debt", func() bool {
		for _, sh := range w.server.shards.all {
			sh.mutex.Lock()
			inDebt := sh.budgets[admission.WritesInDebt].InDebt()
			if sh.mutex.Unlock(); !inDebt {
				return false
			}
		}
		return true
	})
	loader, payer := w.connect(), w.connect()
	loader.write(strings.Repeat(frames("SET bulk "+mebibyte[:1000]), 20))
	payer.send("OPEN alice 100").expect("1")
	payer.send("OPEN bob 0").expect("1")
	payer.send("TRANSFER t1 alice bob 1", "HOLD h alice bob 2", "TRANSFER t2 alice bob 3").expect("99", "97", "94")
	if sent := commandsIn(seen[*wire.Batch](w)); sent >= 20 {
		t.Errorf("%d commands have been sent", sent)
	}
}
