package engine

import (
	"fmt"
	"strings"
	"testing"

	"holdout/internal/lab/known"
)

// Nothing overtakes an entry, so every other write waits while it crosses the links.
func TestAHugeWriteEntersTheLogInPieces(t *testing.T) {
	w := newWorld(t)
	value := strings.Repeat("x", MaxValueBytes)
	x := NewExecutor(Records{"ka": nil, "kb": nil, "kc": nil}, Entry{}, testRetention, w.x.secret)
	x.Run(mustParse(t, fmt.Sprintf("MSET a %s b %[1]s c %[1]s", value)))
	size := 0
	for _, effect := range x.Finish().Effects {
		size += len(effect.Value)
	}
	var seen error
	if size > 2*MaxValueBytes {
		seen = fmt.Errorf("%d bytes are in one entry", size)
	}
	known.Bug(t, "neighbour-latency", "in one entry", seen)
}
