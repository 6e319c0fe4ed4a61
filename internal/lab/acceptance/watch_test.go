package acceptance

import (
	"errors"
	"testing"

	"github.com/redis/go-redis/v9"

	"holdout/internal/lab/demotest"
)

func TestWatchGuardsAnAccountAcrossGatewaysAndLeaders(t *testing.T) {
	t.Parallel()
	d, ctx := demotest.Start(t, "--no-delay", "--stores=1"), t.Context()
	nyc, den := d.Client("nyc"), d.Client("den")
	expect(t, nyc, "OPEN alice 100", 1)
	expect(t, nyc, "OPEN bob 0", 1)
	payUnlessChanged := func(id string, meanwhile func()) error {
		return nyc.Watch(ctx, func(tx *redis.Tx) error {
			_, err := tx.Pipelined(ctx, func(p redis.Pipeliner) error {
				p.Do(ctx, "INCR", "n") // so that the WATCH follows it to the leader
				return p.Do(ctx, "WATCH", "order", "alice").Err()
			})
			must(t, err)
			meanwhile()
			_, err = tx.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.Do(ctx, "TRANSFER", id, "alice", "bob", 30).Err() })
			return err
		}, "order")
	}
	must(t, payUnlessChanged("first", func() { operate(t, d, "handover", "leads") }))
	err := payUnlessChanged("second", func() {
		expect(t, den, "TRANSFER there alice bob 5", 65)
		expect(t, den, "TRANSFER back bob alice 5", 30)
	})
	if !errors.Is(err, redis.TxFailedErr) {
		t.Errorf("EXEC gave %v, although the account had changed", err)
	}
	expect(t, nyc, "BALANCE alice", "[[70 0]]")
}
