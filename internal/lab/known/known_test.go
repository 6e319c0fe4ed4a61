package known

import (
	"errors"
	"testing"
)

type verdict struct {
	testing.TB
	failed bool
}

func (v *verdict) Errorf(string, ...any) { v.failed = true }

func TestOnlyTheStatedFailureIsExcused(t *testing.T) {
	for _, c := range []struct {
		symptom string
		seen    error
		fails   bool
	}{
		{"paid twice", errors.New("t1 was paid twice"), false},
		{"paid twice", errors.New("connection refused"), true},
		{"paid twice", nil, true},
		{"", errors.New("anything"), true},
	} {
		v := &verdict{TB: t}
		if Bug(v, "example", c.symptom, c.seen); v.failed != c.fails {
			t.Errorf("expecting %q and seeing %v: failed is %v", c.symptom, c.seen, v.failed)
		}
	}
}
