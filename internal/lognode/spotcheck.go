package lognode

import (
	"context"
	"sync"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lognode/resident"
	"holdout/internal/net/transport"
	"holdout/internal/wire"
)

const (
	// spotCheckEvery costs the stores at most 2,600 reads a second.
	spotCheckEvery = 100 * time.Millisecond
	// spotCheckPatience is as long as a store can read at a past position.
	spotCheckPatience = 2 * time.Second
)

// runSpotChecks asks the stores for some of the records that the leader has found in its memory, and for the
// ids that it may have taken for new wrongly, and compares. No payment waits for that,
// so it is an alarm: it limits what a bug or a failing memory chip can do, and prevents nothing.
func (s *Server) runSpotChecks(ctx context.Context) {
	var checks sync.WaitGroup
	defer checks.Wait()
	check := func(sample resident.Sample, heavy bool) {
		for store, fetch := range s.stores.routes.Load().Divide(&wire.Fetch{At: sample.At.Index, Exact: true, Keys: sample.Keys, Heavy: heavy}) {
			checks.Go(func() { s.reportMismatch(store, s.spotCheck(ctx, sample, store, fetch)) })
		}
	}
	checks.Go(func() {
		for {
			select {
			case sample := <-s.memory.Reuses():
				check(sample, true) // a light read would make a follower feed its store each entry at once
			case <-ctx.Done():
				return
			}
		}
	})
	for always := s.layout.Current().Settings.CheckEveryAnswer; always || clock.Sleep(ctx, spotCheckEvery); {
		s.memory.WantSample(always)
		select {
		case sample := <-s.memory.Samples():
			check(sample, false)
		case <-ctx.Done():
			return
		}
	}
}

// spotCheck finds no fault with a store that does not answer, or not as of the sample's position.
func (s *Server) spotCheck(ctx context.Context, sample resident.Sample, store cluster.Process, fetch *wire.Fetch) error {
	answer, ok := ask[*wire.Fetched](ctx, s, store, spotCheckPatience, func(id uint64) {
		fetch.ID = id
		send(s.net, store, transport.Reads.Or(fetch.Heavy), fetch)
	})
	if !ok || answer.At != sample.At.Index || answer.Term != sample.At.Term || answer.Mark != sample.At.Mark || !engine.AllSound(fetch.Keys, answer.Values) {
		return nil
	}
	s.memory.checked.Add(uint64(len(fetch.Keys)))
	for i, slot := range fetch.Slots {
		if err := sample.Compare(int(slot), answer.Values[i]); err != nil {
			return err
		}
	}
	return nil
}
