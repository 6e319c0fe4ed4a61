package gateway

import (
	"fmt"
	"testing"
	"time"

	"holdout/internal/gateway/admission"
)

// The link carries 125 KB a second, and each gateway that has a burst gets an even share.
func TestBurstsAtSeveralGatewaysIntoOneThinLinkFailNoOtherClient(t *testing.T) {
	burst := func(gateways time.Duration) error {
		f := newFlood(t, 0)
		f.others = func() {
			if f.capacity = 0; f.now%(gateways*8*time.Millisecond) == 0 {
				f.capacity = 1
			}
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
	must(t, burst(4))
}

// The cluster answers nothing here, so it has proved nothing.
func TestABurstOfHeavyWritesKeepsToTheWindow(t *testing.T) {
	const bytes = 100_000
	f := newFlood(t, 0)
	repeatSET(t, f.connect(1, 1, 30), bytes)
	f.run(2 * time.Second)
	if writes := f.router.HeavyStream.Queued(); writes == 0 || writes > admission.Writes.Start/bytes+1 {
		t.Errorf("%d writes are in the heavy stream", writes)
	}
}
