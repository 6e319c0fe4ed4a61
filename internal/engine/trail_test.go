package engine

import (
	"strings"
	"testing"
	"time"

	"holdout/internal/engine/schema"
	"holdout/internal/format"
	"holdout/internal/keyhash"
	"holdout/internal/trail"
)

// noRecords is the view of empty stores. The executor's overlay keeps all that it writes.
type noRecords struct{}

func (noRecords) Lookup([]byte) ([]byte, bool) { return nil, true }

func TestTheTrailIsKeptForAsLongAsPostings(t *testing.T) {
	x := NewExecutor(noRecords{}, Entry{Format: format.Sixth}, 10*time.Second, keyhash.Secret{})
	x.RaisePostingRetention(time.Minute)
	e := trail.Entry{ID: trail.ID{1}, Action: "drain", Outcome: trail.OK}
	key := e.ID.Key()
	x.KeepTrail([]trail.Entry{e})
	for elapsed := time.Second; elapsed <= 200*time.Second; elapsed += time.Second {
		if x.Advance(Time(elapsed)); elapsed <= 30*time.Second || elapsed > 130*time.Second { // between those the cluster is not writable
			x.AddUptime(time.Second)
		}
		x.Run(Sweep([][]byte{key}))
		_, header := x.Seal()
		record, _ := x.Lookup(key)
		if uptime := time.Duration(header.Uptime); uptime <= time.Minute && (record == nil || !schema.Sound(key, record) || !schema.Lasting(key, record, header.Times)) {
			t.Fatalf("it is gone after an uptime of %v", uptime)
		} else if uptime >= 62*time.Second && record != nil && (schema.Lasting(key, record, header.Times) || uptime >= 65*time.Second) {
			t.Fatalf("it is left after an uptime of %v", uptime)
		}
	}
}

func TestNoTrailIsWrittenBeforeItsFormatOrWithoutRoom(t *testing.T) {
	x := NewExecutor(noRecords{}, Entry{Format: format.Oldest}, time.Minute, keyhash.Secret{})
	entries := []trail.Entry{{Outcome: trail.OK}}
	for active := format.Oldest; active < format.Sixth; active++ {
		x.Activate(active)
		if refusal := x.KeepTrail(entries); !strings.HasPrefix(refusal, "ERR") || x.Size() > 0 {
			t.Errorf("format %d gives %q", active, refusal)
		}
	}
	x.Activate(format.Sixth)
	if x.RefuseGrowth("full"); x.KeepTrail(entries) != "full" || x.Size() > 0 {
		t.Error("a full cluster has taken an entry")
	}
}
