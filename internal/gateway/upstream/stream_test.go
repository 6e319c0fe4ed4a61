package upstream

import (
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/wire"
)

func TestUnderAShortRetentionAStreamIsRenewedInTimeOrTriedFirst(t *testing.T) {
	const retention = 12 * time.Second
	r := newRig(t)
	if r.StaleAfter = engine.StreamSilence(retention); r.Stream.idleTime() > retention/4 {
		t.Errorf("the stream is renewed every %v", r.Stream.idleTime())
	}
	r.Stream.renewed -= r.StaleAfter
	r.Stream.Add(r.ticket("INCR", "n"))
	r.Flush()
	r.Tick()
	if batch := lastSent[*wire.Batch](r); batch.Number != 1 || len(batch.Commands) > 0 {
		t.Errorf("a stream that may have been forgotten sent %+v", batch)
	}
}
