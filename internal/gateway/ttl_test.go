package gateway

import (
	"testing"
	"time"

	"holdout/internal/wire"
)

// The position of a read is older than the read, after an outage by all of its length. The holder of a lock goes by its time to live.
func TestATimeToLiveCountsFromTheReadsArrival(t *testing.T) {
	w := newWorld(t)
	client := w.connect()
	for _, c := range []struct {
		sinceLastEntry time.Duration
		commands, want []string
		throughTheLog  bool
	}{
		{150 * time.Millisecond, []string{"PTTL lock"}, []string{"59850"}, false},
		{150 * time.Millisecond, []string{"MULTI", "PTTL lock", "EXEC"}, []string{"OK", "QUEUED", "[59850]"}, false},
		{400 * time.Millisecond, []string{"TTL lock"}, []string{"60"}, false},
		{8 * time.Second, []string{"PTTL lasting", "PTTL none"}, []string{"-1", "-2"}, false},
		{8 * time.Second, []string{"PTTL lock"}, []string{"52000"}, true},
		{8 * time.Second, []string{"TTL lock"}, []string{"52"}, true},
	} {
		client.send("SET lasting v", "SET lock mine EX 60").expect("OK", "OK")
		w.do(func() { w.idle = c.sinceLastEntry })
		logged := commandsIn(seen[*wire.Batch](w))
		client.send(c.commands...).expect(c.want...)
		if got := commandsIn(seen[*wire.Batch](w)) > logged; got != c.throughTheLog {
			t.Errorf("%q, %v after the last entry, went through the log: %v", c.commands, c.sinceLastEntry, got)
		}
	}
}
