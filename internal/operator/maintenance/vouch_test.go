package maintenance

import (
	"slices"
	"strings"
	"testing"

	"holdout/internal/lab/simtest"
	"holdout/internal/voting/quorum"
)

func (f *fakeCluster) doubt(places ...string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, place := range places {
		f.doubted |= quorum.Hosts(f.Cluster.HostOf(place))
	}
}

func TestOnlyThoseInDoubtCanBeVouchedFor(t *testing.T) {
	simtest.Run(t, testOnlyThoseInDoubtCanBeVouchedFor)
}

func testOnlyThoseInDoubtCanBeVouchedFor(t *testing.T) {
	f := newFakeCluster(t)
	f.doubt("ash", "nyc")
	_, err := FindDoubt(t.Context(), f.Client, []string{"ash", "sea"})
	wantError(t, err, "nothing waits for your word on sea")
	_, err = FindDoubt(t.Context(), f.Client, []string{"atlantis"})
	wantError(t, err, "there is no place")

	doubt, err := FindDoubt(t.Context(), f.Client, []string{"ash", "nyc"})
	if text := doubt.Warning(); err != nil || !strings.Contains(text, "ash/log has restarted, on a disk that reaches position 100@2") || !strings.Contains(text, "CAN BE LOST") {
		t.Fatalf("%v, and the warning is:\n%s", err, text)
	}
	f.wantNoOrders(t)
	status, err := doubt.Vouch(t.Context(), f.Client)
	if orders := f.ordersSoFar(); err != nil || !status.Writable || !slices.Equal(orders, []string{"ash/log vouch", "nyc/witness vouch"}) {
		t.Errorf("the orders were %q: %v", orders, err)
	}
}

func TestAnOperatorVouchesForTheStartThatWasShown(t *testing.T) {
	simtest.Run(t, testAnOperatorVouchesForTheStartThatWasShown)
}

func testAnOperatorVouchesForTheStartThatWasShown(t *testing.T) {
	f := newFakeCluster(t)
	f.doubt("ash")
	doubt, err := FindDoubt(t.Context(), f.Client, []string{"ash"})
	if err != nil {
		t.Fatal(err)
	}
	f.change("ash/log", func(p *fakeProcess) { p.start++ })
	_, err = doubt.Vouch(t.Context(), f.Client)
	wantError(t, err, "it has restarted")
}
