package engine

import (
	"strings"
	"testing"
)

// withOverdueHolds has alice hold 60 of her 100.
func withOverdueHolds(t *testing.T) *world {
	w := newWorld(t)
	w.expect("OPEN alice 100", "1")
	w.expect("OPEN bob 10", "1")
	w.expect("HOLD h alice bob 60 EX 1", "40")
	w.x.SetHoldsOverdue(true)
	return w
}

func TestACommandThatAReleaseCouldChangeTakesNoEffectWhileHoldsAreOverdue(t *testing.T) {
	script := func(source string) Command {
		c, err := Script([]byte(source), words("k t alice bob"), nil, false)
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	transfer, set := mustParse(t, "TRANSFER t alice bob 100"), mustParse(t, "SET k v")
	for name, c := range map[string]Command{
		"a transfer":                    transfer,
		"a later leg":                   mustParse(t, "TRANSFER t bob alice 10 alice bob 110"),
		"a hold":                        mustParse(t, "HOLD t alice bob 41"),
		"a MULTI":                       Transaction([]Command{set, transfer, set}, nil),
		"a script":                      script("SET k v\nTRANSFER t alice bob 100"),
		"a script in a MULTI":           Transaction([]Command{script("TRANSFER t alice bob 100"), set}, nil),
		"a script that reads a balance": script("BALANCE alice\nSET k declined"),
	} {
		w := withOverdueHolds(t)
		if reply := w.execute(c.Chained(1)); reply.Kind != KindDeferred {
			t.Errorf("%s got %s", name, show(reply))
		}
		if reply := w.execute(c); !strings.HasPrefix(string(reply.Text), "UNAVAILABLE") {
			t.Errorf("%s outside a chain got %s", name, show(reply))
		}
		if effects := w.commit().Effects; len(effects) > 0 {
			t.Errorf("%s changed %q", name, effects[0].Key)
		}
	}
}

func TestARefusalThatNoReleaseCouldChangeIsFinalWhileHoldsAreOverdue(t *testing.T) {
	w := withOverdueHolds(t)
	w.x.SetHoldsOverdue(false)
	w.do(mustParse(t, "TRANSFER earlier alice bob 100"))
	w.x.SetHoldsOverdue(true)
	for _, line := range []string{"TRANSFER earlier alice bob 100", "TRANSFER t alice bob 101", "HOLD u bob alice 11"} {
		if reply := w.do(mustParse(t, line).Chained(1)); !strings.HasPrefix(string(reply.Text), "NOFUNDS") {
			t.Errorf("%s got %+v", line, reply)
		}
	}
	w.expect("TRANSFER v alice bob 40", "0")
}
