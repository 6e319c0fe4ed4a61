package outbox

import (
	"bytes"
	"testing"

	"holdout/internal/gateway/upstream"
)

// Equal scans share the text of their preview, so the outbox must not write later replies into it.
func TestTheOutboxUsesOnlyItsOwnMemoryAgain(t *testing.T) {
	var o Outbox
	shared := bytes.Repeat([]byte("s"), upstream.LargeReplyBytes+1)
	o.Add(Chunk{Text: shared})
	for range 3 {
		o.Reuse(o.Take())
		o.Grow(append(o.Open(), "later"...))
	}
	if bytes.Count(shared, []byte("s")) != len(shared) {
		t.Errorf("the shared reply now begins with %.9q", shared)
	}
}
