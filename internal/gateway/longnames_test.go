package gateway

import (
	"strings"
	"testing"

	"holdout/internal/engine"
)

func TestOnlyAConnectionsFirstCaptureBetweenLongNamesIsDeferred(t *testing.T) {
	w := newWorld(t)
	payer, payee := strings.Repeat("p", engine.MaxNameBytes), strings.Repeat("q", engine.MaxNameBytes)
	c := w.connect()
	c.send("OPEN "+payer+" 9", "OPEN "+payee+" 0").expect("1", "1")
	for _, left := range []string{"8", "7", "6", "5"} {
		c.send("HOLD h" + left + " " + payer + " " + payee + " 1").expect(left)
	}
	c.send("INCR n", "CAPTURE h8", "INCR n").expect("1", "1", "2")
	c.send("CAPTURE h7", "RELEASE h6", "CAPTURE h5", "INCR n").expect("1", "1", "1", "3")
	if deferred := w.server.snapshot().Counts.Deferred; deferred != 1 {
		t.Errorf("%d commands were deferred, want 1", deferred)
	}
}
