package process

import (
	"testing"

	"holdout/internal/cluster"
)

func TestMemorySettingsAreCutToWhatTheProcessMayUse(t *testing.T) {
	c := cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, 7000)
	c.Settings.StoreMemoryBytes, c.Settings.LogMemoryBytes = 1<<30, 4<<30
	for _, test := range []struct{ limit, store, log int64 }{{0, 1024, 4096}, {8192, 1024, 4096}, {4096, 1024, 3072}, {512, 480, 128}} {
		p := Config{Layout: cluster.NewLive(c), MemoryBytes: test.limit << 20}
		if store, log := p.StoreMemory()>>20, p.LogMemory()>>20; store != test.store || log != test.log {
			t.Errorf("within %d MiB, a store takes %d and a log %d", test.limit, store, log)
		}
	}
}
