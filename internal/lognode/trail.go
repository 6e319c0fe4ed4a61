package lognode

import (
	"context"
	"errors"
	"fmt"

	"holdout/internal/api/logapi"
	"holdout/internal/lognode/sequencer"
	"holdout/internal/trail"
)

// trailBatchesAtOnce bounds the batches that wait in the sequencer, whether or not their senders still do.
const trailBatchesAtOnce = 16

// trailInbox takes forwarded entries of the trail to the sequencer. A tick finds them.
type trailInbox struct {
	arrived chan *sequencer.TrailBatch
	places  chan struct{} // one for each batch that has yet to be released
}

func newTrailInbox() trailInbox {
	return trailInbox{make(chan *sequencer.TrailBatch, trailBatchesAtOnce), make(chan struct{}, trailBatchesAtOnce)}
}

var errNotLeading = errors.New(logapi.NotLeading)

func (s *Server) keepTrail(ctx context.Context, encoded []byte) (_ struct{}, err error) {
	entries, err := trail.Decode(encoded)
	if err != nil || len(entries) > trail.MaxBatch {
		return struct{}{}, fmt.Errorf("that is no batch of up to %d entries of the trail", trail.MaxBatch)
	}
	r := s.leadership.Load()
	if r == nil {
		return struct{}{}, errNotLeading
	}
	return struct{}{}, r.keepTrail(ctx, entries)
}

func (r *leadership) keepTrail(ctx context.Context, entries []trail.Entry) error {
	done := make(chan string, 1)
	for places := r.trail.places; ; places = nil {
		select {
		case places <- struct{}{}:
			r.trail.arrived <- &sequencer.TrailBatch{Entries: entries, Done: func(refusal string) {
				<-r.trail.places
				done <- refusal
			}}
		case refusal := <-done:
			if refusal != "" {
				return errors.New(refusal)
			}
			return nil
		case <-r.ended:
			return errNotLeading
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
