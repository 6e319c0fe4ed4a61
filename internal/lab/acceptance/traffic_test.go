package acceptance

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"holdout/internal/lab/demotest"
)

const (
	trafficAccounts = 50
	trafficKeys     = 997
	stepsPerRound   = 20
	trafficOpening  = 1 << 40
)

// traffic is one client that writes and reads without a break, tolerates no
// error, and knows all that the cluster must hold.
type traffic struct {
	t      *testing.T
	client *redis.Client
	rounds atomic.Int64
	stop   func()

	steps    int
	balances [trafficAccounts]int
	values   map[string]string
}

func startTraffic(t *testing.T, d *demotest.Demo) *traffic {
	tr := &traffic{t: t, client: d.Client("nyc"), values: map[string]string{}}
	for i := range tr.balances {
		tr.balances[i] = trafficOpening
		expect(t, tr.client, fmt.Sprint("OPEN account-", i, " ", trafficOpening), 1)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		pace := time.NewTicker(20 * time.Millisecond)
		defer pace.Stop()
		for ; ctx.Err() == nil; <-pace.C {
			if err := tr.round(); err != nil {
				t.Errorf("round %d of the traffic: %v", tr.rounds.Load(), err)
				return
			}
			tr.rounds.Add(1)
		}
	})
	tr.stop = func() { cancel(); running.Wait() }
	t.Cleanup(tr.stop)
	return tr
}

// round moves money, sets and deletes keys, and then reads what it did.
func (tr *traffic) round() error {
	ctx, pipeline := context.Background(), tr.client.Pipeline()
	var touched []string
	for range stepsPerRound {
		tr.steps++
		from, to := tr.steps%trafficAccounts, (tr.steps+1+tr.steps%7)%trafficAccounts
		tr.balances[from] -= tr.steps
		tr.balances[to] += tr.steps
		pipeline.Do(ctx, "TRANSFER", fmt.Sprint("step-", tr.steps), fmt.Sprint("account-", from), fmt.Sprint("account-", to), tr.steps)

		key := fmt.Sprint("key-", tr.steps%trafficKeys)
		if touched = append(touched, key); tr.steps%5 == 0 {
			delete(tr.values, key)
			pipeline.Del(ctx, key)
		} else {
			tr.values[key] = fmt.Sprint(tr.steps, strings.Repeat(".", 1000))
			pipeline.Set(ctx, key, tr.values[key], 0)
		}
	}
	if _, err := pipeline.Exec(ctx); err != nil {
		return err
	}
	return tr.checkKeys(touched)
}

func (tr *traffic) checkKeys(keys []string) error {
	values, err := tr.client.MGet(context.Background(), keys...).Result()
	for i, value := range values {
		if got, _ := value.(string); got != tr.values[keys[i]] {
			return fmt.Errorf("%s is %.12q, want %.12q", keys[i], got, tr.values[keys[i]])
		}
	}
	return err
}

// goOn waits for some more rounds.
func (tr *traffic) goOn(rounds int64) {
	tr.t.Helper()
	target := tr.rounds.Load() + rounds
	demotest.Await(tr.t, "the traffic", func() error {
		if tr.t.Failed() {
			tr.t.FailNow()
		}
		if left := target - tr.rounds.Load(); left > 0 {
			return fmt.Errorf("%d rounds to go", left)
		}
		return nil
	})
}

// audit ends the traffic, and checks every balance, key and id.
func (tr *traffic) audit() {
	t, ctx := tr.t, tr.t.Context()
	t.Helper()
	tr.stop()
	for i, balance := range tr.balances {
		expect(t, tr.client, fmt.Sprint("BALANCE account-", i), [][]int{{balance, 0}})
	}

	cursor := tr.client.Scan(ctx, 0, "key-*", 100).Iterator()
	scanned := slices.Sorted(cursor.Vals(ctx))
	must(t, cursor.Err())
	if !slices.Equal(scanned, slices.Sorted(maps.Keys(tr.values))) {
		t.Fatalf("SCAN found %d keys, want %d", len(scanned), len(tr.values))
	}
	must(t, tr.checkKeys(scanned))

	for first := 1; first <= tr.steps; first += 1000 {
		pipeline := tr.client.Pipeline()
		for step := first; step < first+1000 && step <= tr.steps; step++ {
			pipeline.Do(ctx, "LOOKUP", fmt.Sprint("step-", step))
		}
		_, err := pipeline.Exec(ctx) // a nil reply is an error too
		must(t, err)
	}
}
