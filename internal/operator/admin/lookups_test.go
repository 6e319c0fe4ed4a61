package admin

import (
	"fmt"
	"strings"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/net/hostnames"
)

func TestStatusNamesALookupThatFailed(t *testing.T) {
	for cause, down := range map[error]bool{hostnames.ErrPending: false, hostnames.ErrNoSuchName: true} {
		c, a := cluster.Loopback(everybody, []string{"x"}, 1, 7000), newAnswers()
		for _, p := range c.Processes() {
			a.addFailedLookup(p, fmt.Errorf("the lookup of a.invalid: %w", cause))
		}
		s := a.sumUp(c)
		text := s.String()
		if s.Health != Unknown || !strings.HasPrefix(s.Remedy, "This machine could not ask") || !strings.Contains(text, cause.Error()) ||
			strings.Contains(text, "out of date") || strings.Contains(text, "is down") != down {
			t.Errorf("if %v, it says:\n%s", cause, text)
		}
	}
}
