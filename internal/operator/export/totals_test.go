package export

import (
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"holdout/internal/lab/feedtest"
)

func TestTotalsLeadFromTheOpeningToTheClosingOfEachGroup(t *testing.T) {
	l, client := feedtest.Start(t)
	l.Open("bank", "USD", math.MaxInt64)
	l.Open("vault::1", "USD", math.MaxInt64)
	l.Open("vault::2", "USD", math.MaxInt64)
	l.Open("user::ann::main", "USD", 0)
	l.Open("=idle", "EUR", -7)
	l.Pay("before", "bank", "user::ann::main", 100)
	from := l.Tick()
	l.Open("user::bob", "USD", 5)
	l.Pay("within", "user::ann::main", "user::bob", 30)
	l.Pay("out", "user::bob", "bank", 10)
	until := l.Tick()
	l.Open("late::comer", "USD", 1)
	l.Pay("after", "user::ann::main", "late::comer", 1)
	l.Lapsed = 5

	const header = "\uFEFFasset,group,opening,opened,credits,debits,closing\n"
	for _, c := range []struct {
		from, until     time.Time
		separator, want string
	}{
		{from, until, "::", "EUR,'=idle,-7,0,0,0,-7\nUSD,bank,9223372036854775707,0,10,0,9223372036854775717\nUSD,user,100,5,30,40,95\nUSD,vault,18446744073709551614,0,0,0,18446744073709551614\n"},
		{from, until, "", "EUR,,-7,0,0,0,-7\nUSD,,27670116110564327421,5,40,40,27670116110564327426\n"},
		{until, until, "", "EUR,,-7,0,0,0,-7\nUSD,,27670116110564327426,0,0,0,27670116110564327426\n"},
		{time.Time{}, time.Time{}, "", "EUR,,-7,0,0,0,-7\nUSD,,27670116110564327421,6,141,141,27670116110564327427\n"},
	} {
		o := Options{Client: client, File: filepath.Join(t.TempDir(), "totals.csv"), Format: CSV, Progress: io.Discard}
		l.Interrupt("^ACCOUNTS")
		if _, err := Totals(t.Context(), o, c.from, c.until, c.separator); err == nil {
			t.Fatal("the first run was not interrupted")
		}
		_, err := Totals(t.Context(), o, c.from, c.until, c.separator)
		if got, _ := os.ReadFile(o.File); string(got) != header+c.want {
			t.Errorf("%+v gives (%v)\n%s", c, err, got)
		}
	}

	l.Inherit("user::bob", "USD", 1)
	o := Options{Client: client, File: filepath.Join(t.TempDir(), "totals.csv"), Format: CSV, Progress: io.Discard}
	if _, err := Totals(t.Context(), o, from, until, ""); err == nil || !strings.Contains(err.Error(), "disagree") {
		t.Errorf("with a wrong balance, it gives %v", err)
	}
}
