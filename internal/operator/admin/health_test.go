package admin

import (
	"sync/atomic"
	"testing"
	"time"

	"holdout/internal/api/storeapi"
)

func TestAStuckProcessIsNotAliveAndIsAskedOnce(t *testing.T) {
	var asked atomic.Int32
	unstuck := make(chan struct{})
	e := &examiner{status: func() any {
		asked.Add(1)
		<-unstuck
		return storeapi.Status{Serving: true}
	}}
	for range 5 {
		if alive, ready := e.examine(time.Millisecond); alive || ready {
			t.Fatalf("alive is %v and ready %v", alive, ready)
		}
	}
	if n := asked.Load(); n > 1 {
		t.Errorf("%d requests wait for it", n)
	}
	close(unstuck)
	if alive, ready := e.examine(time.Minute); !alive || !ready {
		t.Errorf("afterwards, alive is %v and ready %v", alive, ready)
	}
}
