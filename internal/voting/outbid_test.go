package voting

import (
	"errors"
	"testing"
	"time"

	"holdout/internal/lab/known"
	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
)

// It may have lost its disk, and since heard from a site that knows more.
func TestAWitnessThatNamedNoEntryIsHeededLater(t *testing.T) {
	b := newBench(1, 2, 2)
	b.lead(t)
	b.receive(2, &protocol.Probe{Applied: logpos.Position{Term: 2, Index: 3}})
	b.receive(3, &protocol.ProbeReply{})
	if b.receive(3, &protocol.ProbeReply{Released: logpos.Position{Term: 2, Index: 400}}); b.leads() {
		t.Error("it leads on")
	}
}

// The other site agrees with this log, and so does a store. But all three disks could be old.
func TestOneFalseWordKeepsARestartedLogFromLeading(t *testing.T) {
	b := newBench(1, 2, 2)
	b.lead(t)
	b.receive(2, &protocol.Probe{Applied: logpos.Position{Term: 2, Index: 3}})
	b.HearCommitted(b.now, "a store", logpos.Position{Term: 2, Index: 3})
	b.HearCommitted(b.now, "a thief", logpos.Position{Term: 2, Index: 400})
	var seen error
	if b.run(time.Minute); !b.leads() {
		seen = errors.New(b.Status(b.now).Refusal)
	}
	known.Limit(t, "stolen-key-keeps-restarts-out", "behind what a thief has seen", seen)
}
