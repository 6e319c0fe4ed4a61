package gateway

import (
	"strings"
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/gateway/admission"
)

func repeatSET(t *testing.T, clients []*floodClient, bytes int) {
	set, err := engine.Parse([][]byte{[]byte("SET"), []byte("k"), []byte(strings.Repeat("v", bytes))})
	must(t, err)
	for _, c := range clients {
		c.command = func() engine.Command { return set }
	}
}

// besideABurst gives a light client's fortunes, and the most commands that were ever under way.
// The cluster takes 125 KB a second, as it does over a link of 1.1 Mbit/s. The gateway has yet to find that out.
func besideABurst(t *testing.T, connections, depth, kilobytes int) (light *floodClient, most int) {
	f := newFlood(t, 0)
	f.others = func() {
		if f.capacity = 0; f.now%(time.Duration(kilobytes)*8*time.Millisecond) == 0 {
			f.capacity = 1
		}
		most = max(most, f.writes.Queued())
	}
	light = f.connect(1, 1, 1)[0]
	f.run(5 * time.Second)
	repeatSET(t, f.connect(2, connections, depth), 1000*kilobytes)
	f.run(30 * time.Second)
	light.longest = max(light.longest, f.now-*light.sentAt.First()) // it may still be waiting
	return light, most
}

func TestABurstIntoAThinLinkFailsNoOtherClient(t *testing.T) {
	for _, burst := range []struct{ depth, kilobytes int }{{100, 1}, {3000, 1}, {3000, 2}, {300, 30}} {
		if light, _ := besideABurst(t, 1, burst.depth, burst.kilobytes); light.served == 0 || light.refused > 0 || light.longest > light.shard.deadline {
			t.Errorf("beside %+v, the other client waited for %v: %d served, %d refused", burst, light.longest, light.served, light.refused)
		}
	}
}

// So many connections are an overload, in which any client can be refused.
func TestABurstOnManyConnectionsKeepsToTheWindowToo(t *testing.T) {
	if light, most := besideABurst(t, 1000, 1, 3); most*3000 > admission.Writes.Start || light.served < 3 {
		t.Errorf("%d commands were under way, and the other client had %d served", most, light.served)
	}
}

// The load comes all at once, to an idle gateway that is far from a cluster with room to spare.
// It is 30 times the window's start, so the seventh round trip carries it all.
func TestALoadThatStartsAtOnceIsNotRefusedAndSoonRunsAtFullSpeed(t *testing.T) {
	const connections, latency = 8000, 400 * time.Millisecond
	f := newFlood(t, connections)
	f.further = latency - floodFloor
	f.connect(1, 1, 1)
	f.run(10 * time.Second) // until its first answer has long ceased to look like the end of an outage
	repeatSET(t, f.connect(1, connections, 1), 1800)
	if f.run(8 * latency); sumOf(f.clients).refused > 0 {
		t.Errorf("%d were refused", sumOf(f.clients).refused)
	}
	if f.run(10 * latency); sumOf(f.clients).longest != latency {
		t.Errorf("a write still takes %v", sumOf(f.clients).longest)
	}
}
