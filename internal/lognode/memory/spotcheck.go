package memory

import (
	"context"
	"sync"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/engine/schema"
	"holdout/internal/lognode/resident"
	"holdout/internal/net/transport"
	"holdout/internal/wire"
)

const (
	// spotCheckEvery costs the stores at most 2,600 reads a second.
	spotCheckEvery = 100 * time.Millisecond
	// spotCheckTimeout is as long as a store can read at a past position.
	spotCheckTimeout = 2 * time.Second
)

// runSpotChecks asks the stores for some of the records that the leader has found in its memory, and for the
// ids that it may have taken for new wrongly, and compares. No payment waits for that,
// so it is an alarm: it limits what a bug or a failing memory chip can do, and prevents nothing.
func (m *Memory) runSpotChecks(ctx context.Context) {
	var checks sync.WaitGroup
	defer checks.Wait()
	check := func(sample resident.Sample, heavy bool) {
		for store, fetch := range m.cfg.Stores.Routes().Divide(&wire.Fetch{At: sample.At.Index, Exact: true, Keys: sample.Keys, Heavy: heavy}) {
			checks.Go(func() { m.reportMismatch(store, m.spotCheck(ctx, sample, store, fetch)) })
		}
	}
	checks.Go(func() {
		for {
			select {
			case sample := <-m.Reuses():
				check(sample, true) // a light read would make a follower feed its store each entry at once
			case <-ctx.Done():
				return
			}
		}
	})
	for always := m.cfg.Layout.Current().Settings.CheckEveryAnswer; always || clock.Sleep(ctx, spotCheckEvery); {
		m.WantSample(always)
		select {
		case sample := <-m.Samples():
			check(sample, false)
		case <-ctx.Done():
			return
		}
	}
}

// spotCheck finds no fault with a store that does not answer, or not as of the sample's position.
func (m *Memory) spotCheck(ctx context.Context, sample resident.Sample, store cluster.Process, fetch *wire.Fetch) error {
	answer, ok := ask[*wire.Fetched](ctx, m, store, spotCheckTimeout, func(id uint64) {
		fetch.ID = id
		m.cfg.World.Send(store, transport.Reads.Or(fetch.Heavy), fetch)
	})
	if !ok || answer.At != sample.At.Index || answer.Term != sample.At.Term || answer.Mark != sample.At.Mark || !schema.AllSound(fetch.Keys, answer.Values) {
		return nil
	}
	m.checked.Add(uint64(len(fetch.Keys)))
	for i, slot := range fetch.Slots {
		if err := sample.Compare(int(slot), answer.Values[i]); err != nil {
			return err
		}
	}
	return nil
}
