package transfer

import "testing"

// The database syncs a copy's accounts unless the progress lags, so one that passes a chunk must never claim to.
func TestAProgressLagsOnlyIfItIsThatOfAnEarlierChunk(t *testing.T) {
	earlier := received{cursor: cursor{phase: recordPhase, path: []byte("a")}, exactFrom: 7, bytes: 100}
	next := received{cursor: cursor{phase: recordPhase, path: []byte("b")}, exactFrom: 7, bytes: 200}
	if !earlier.progress(next).Lags || next.progress(next).Lags {
		t.Errorf("got %+v and %+v", earlier.progress(next), next.progress(next))
	}
}
