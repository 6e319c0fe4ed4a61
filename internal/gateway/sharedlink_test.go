package gateway

import (
	"fmt"
	"testing"
	"time"

	"holdout/internal/gateway/admission"
	"holdout/internal/lab/known"
)

// The link carries 125 KB a second, and each gateway that has a burst gets an even share.
func TestBurstsAtSeveralGatewaysIntoOneThinLinkFailNoOtherClient(t *testing.T) {
	burst := func(gateways time.Duration) error {
		f := newFlood(t, 0)
		f.others = func() {
			if f.capacity = 0; f.now%(gateways*8*time.Millisecond) == 0 {
				f.capacity = 1
			}
			f.budgets[admission.LargeWrites].Serve(f.now)
		}
		light := f.connect(1, 1, 1)[0]
		f.run(5 * time.Second)
		repeatSET(t, f.connect(2, 1, 3000), 1000)
		if f.run(30 * time.Second); light.longest > f.deadline {
			return fmt.Errorf("the other client waited for %v", light.longest)
		}
		return nil
	}
	must(t, burst(1))
	known.Bug(t, "thin-follower-starves-a-gateway", "the other client waited", burst(4))
}

// The cluster answers nothing here, so it has proved nothing.
func TestABurstOfHeavyWritesKeepsToTheVolume(t *testing.T) {
	const bytes = 100_000
	f := newFlood(t, 0)
	f.others = func() { f.budgets[admission.LargeWrites].Serve(f.now) }
	repeatSET(t, f.connect(1, 1, 30), bytes)
	f.run(2 * time.Second)
	var seen error
	if writes := f.router.HeavyStream.Queued(); writes > admission.UnprovenBytes/bytes+1 {
		seen = fmt.Errorf("%d writes are in the heavy stream", writes)
	}
	known.Bug(t, "heavy-load-times-out-on-a-thin-link", "in the heavy stream", seen)
}
