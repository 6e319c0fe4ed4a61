package footprint

import "testing"

func TestConnectionsAreLimitedByTheMachinesMemory(t *testing.T) {
	for _, test := range []struct{ files, memory, want int }{
		{1024, 4 << 30, 512}, {1 << 20, 0, 1<<20 - 512}, {1 << 20, 1 << 30, 20_000}, {1 << 20, 4 << 30, 20_000}, {1 << 20, 16 << 30, 80_000},
	} {
		if got := connectionsFor(test.files, test.memory); got != test.want {
			t.Errorf("%+v: %d", test, got)
		}
	}
}

// The guide has three gateways of 4 GiB for 27,000 connections, with one to spare. The kernel keeps some of that memory.
func TestTwoGatewaysTakeAllOfABalancersConnectionsAtThePeak(t *testing.T) {
	if l := connectionLimitsFor(1<<20, 3800<<20); 2*l.OfOneHost < 27_000 || l.InAll > 20_000 || l.InAll-l.OfOneHost < 5_000 {
		t.Errorf("the limits are %+v", l)
	}
}

func TestTheHeapsLimitLeavesRoomForWhatIsInUse(t *testing.T) {
	if small, large := heapLimit(1<<30, 0), heapLimit(8<<30, 16<<30); small > 3500<<20 || large < 9<<30 {
		t.Errorf("the limits are %d and %d MiB", small>>20, large>>20)
	}
	if full := heapLimit(3700<<20, 4<<30); full >= 4<<30 {
		t.Errorf("on a machine of 4 GiB the limit is %d MiB", full>>20)
	}
	if confined := heapLimit(100<<20, 1<<30); confined >= 1<<30 {
		t.Errorf("in a cgroup of 1 GiB the limit is %d MiB", confined>>20)
	}
}
