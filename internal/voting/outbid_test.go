package voting

import (
	"errors"
	"testing"
	"time"

	"holdout/internal/format"
	"holdout/internal/lab/known"
	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
)

func TestBeforeTheSecondFormatAWitnessThatTurnsLiarStopsNoLeader(t *testing.T) {
	for _, c := range []struct {
		name   string
		active format.Version
		other  *protocol.Probe // what the other site says while the witness knows of nothing
		heeded bool
	}{
		{"all sites agree", format.First, &protocol.Probe{Applied: logpos.Position{Term: 2, Index: 3}}, false},
		{"a site is silent, and may tell the witness more", format.First, nil, true},
		{"the witness may have lost its disk", format.Second, &protocol.Probe{Applied: logpos.Position{Term: 2, Index: 3}}, true},
	} {
		b := newBench(1, 2, 2)
		b.cfg.Format = c.active
		b.lead(t)
		if c.other != nil {
			b.receive(2, c.other)
		}
		b.receive(3, &protocol.ProbeReply{})
		if b.receive(3, &protocol.ProbeReply{Released: logpos.Position{Term: 2, Index: 400}}); b.leads() == c.heeded {
			t.Errorf("%s: it leads on is %v", c.name, b.leads())
		}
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
