package upstream

import (
	"strings"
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
	r.Stream.Add(r.handle("INCR", "n"))
	r.Flush()
	r.Tick()
	if batch := lastSent[*wire.Batch](r); batch.Number != 1 || len(batch.Commands) > 0 {
		t.Errorf("a stream that may have been forgotten sent %+v", batch)
	}
}

func TestAWriteThatWouldRunTwiceOrNeverStopsTheGateway(t *testing.T) {
	for name, mistake := range map[string]func(*rig, Handle){
		"a write in a second batch": func(r *rig, write Handle) {
			r.Stream.Add(write)
			r.Flush()
			r.Stream.Add(write)
			r.Flush()
		},
		"a write on the read path": func(r *rig, write Handle) { r.Reads.Add(write) },
		"a batch out of order":     func(r *rig, _ Handle) { r.Stream.sendFrame(nil, &wire.Batch{Stream: r.Stream.id, Number: 2}, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if text, _ := recover().(string); !strings.HasPrefix(text, "upstream: ") {
					t.Errorf("it gave %q, and not a broken invariant", text)
				}
			}()
			r := newRig(t)
			mistake(r, r.handle("INCR", "n"))
		})
	}
}
