package gcpace

import (
	"testing"
	"time"
)

func TestOnlyABusyLogLetsMoreGarbageGather(t *testing.T) {
	for name, c := range map[string]struct {
		liveMiB, allocatedMiB uint64
		in                    time.Duration
		want                  int
	}{
		"quiet":            {128, 128, time.Minute, 100},
		"a burst":          {128, 128, time.Millisecond, 200},
		"busy":             {128, 512, time.Second, 400},
		"flooded":          {128, 1024, 300 * time.Millisecond, 800},
		"quiet again":      {128, 1024, time.Minute, 100},
		"with much in use": {4096, 4096, time.Second, 100},
		"with none in use": {0, 0, 0, 100},
	} {
		if got := garbagePercent(c.liveMiB<<20, c.allocatedMiB<<20, c.in); got != c.want {
			t.Errorf("%s: %d%%, want %d%%", name, got, c.want)
		}
	}
}
