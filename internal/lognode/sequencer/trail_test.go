package sequencer

import (
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
	"holdout/internal/trail"
)

// forward gives where the refusal will appear, which is "?" until the batch is done.
func (r *rig) forward(entries ...trail.Entry) *string {
	refusal := new("?")
	r.seq.KeepTrail(&TrailBatch{Entries: entries, Done: func(why string) { *refusal = why }})
	r.step()
	return refusal
}

func (r *rig) keptTrail() (entries []trail.Entry) {
	for key, effect := range r.stateAt(r.last()) {
		if trail.IsKey([]byte(key)) && effect.Value != nil {
			entries = append(entries, schema.DecodeTrail([]byte(key), effect.Value).Entry)
		}
	}
	return entries
}

func TestAnEntryOfTheTrailIsKeptOnceAcrossAFailover(t *testing.T) {
	r := newRig(t, noCache)
	r.active = format.Sixth
	begun := trail.Entry{ID: trail.ID{1}, Millis: 10, User: "ada", Action: "drain", Outcome: trail.Unknown}
	ended, failed, want := begun, begun, begun
	ended.Millis, ended.Outcome, failed.Outcome, want.Outcome = 20, trail.OK, "no", trail.OK

	unanswered := r.forward(begun, begun)
	if r.fetch(); *unanswered != "?" {
		t.Fatalf("%q was told before the release", *unanswered)
	}
	r.elect(r.last())
	for _, step := range []struct{ sent, kept trail.Entry }{{begun, begun}, {ended, want}, {begun, want}, {failed, want}} {
		refusal := r.forward(step.sent)
		r.settle()
		if kept := r.keptTrail(); *refusal != "" || len(kept) != 1 || kept[0] != step.kept {
			t.Fatalf("%+v gave %q, and left %+v", step.sent, *refusal, kept)
		}
		r.pass(time.Second) // so that the next finds it in a store
	}
}

func TestNoEntryOfTheTrailIsWrittenIntoADispute(t *testing.T) {
	r := newRig(t, noCache)
	r.active = format.Sixth
	r.cluster.SetRuling(trail.Partition, cluster.Ruling{Disputed: true})
	r.table.Follow(r.cluster)
	refusal := r.forward(trail.Entry{ID: trail.ID{1}, Outcome: trail.OK})
	if r.settle(); !strings.HasPrefix(*refusal, "UNAVAILABLE") || len(r.keptTrail()) > 0 {
		t.Errorf("it gave %q, and left %+v", *refusal, r.keptTrail())
	}
}
