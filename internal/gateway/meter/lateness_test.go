package meter

import (
	"testing"
	"time"
)

func TestWritesAreLateOnlyIfManyHaveJustBeen(t *testing.T) {
	const roundTrip = 120 * ms
	for name, c := range map[string]struct {
		prompt, slow uint64
		wait         time.Duration
		late         bool
	}{
		"none has been answered": {},
		"a backlog":              {slow: 1000, wait: time.Second, late: true},
		"a quarter":              {prompt: 750, slow: 250, wait: 400 * ms, late: true},
		"one client's burst":     {prompt: 900, slow: 100, wait: time.Second},
		"one costly command":     {slow: 1, wait: time.Second},
		"a far entry point":      {slow: 1000, wait: 3 * roundTrip},
	} {
		l := Lateness{RoundTrip: roundTrip}
		l.Observe(roundTrip, c.prompt)
		if l.Observe(c.wait, c.slow); l.IsTooMuch() != c.late {
			t.Errorf("%s: late is %v", name, !c.late)
		}
	}
}
