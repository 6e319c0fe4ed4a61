package gateway

import (
	"fmt"
	"testing"
	"time"

	"holdout/internal/lab/known"
)

// The cluster takes 125 writes a second, as it does of 1 KB each over a link of 1.1 Mbit/s. The gateway has yet to find that out.
func TestABurstIntoAThinLinkFailsNoOtherClient(t *testing.T) {
	burst := func(depth int) error {
		f := newFlood(t, 0)
		f.others = func() {
			if f.capacity = 0; f.now%(8*time.Millisecond) == 0 {
				f.capacity = 1
			}
		}
		light := f.connect(1, 1, 1)[0]
		f.run(5 * time.Second)
		f.connect(2, 1, depth)
		if f.run(30 * time.Second); light.served == 0 || light.refused > 0 || light.longest > f.deadline {
			return fmt.Errorf("the other client waited for %v: %d served, %d refused", light.longest, light.served, light.refused)
		}
		return nil
	}
	if err := burst(100); err != nil {
		t.Fatal("beside a small burst,", err)
	}
	known.Bug(t, "thin-follower-starves-a-gateway", "the other client waited", burst(3000))
}
