// Package stagetrace is a temporary probe: it writes the time at which each batch passes each stage to a file in $HOLDOUT_TRACE.
package stagetrace

import (
	"fmt"
	"os"
	"runtime/metrics"
	"sync"
	"time"
)

var (
	mu    sync.Mutex
	lines []byte
	dir   = os.Getenv("HOLDOUT_TRACE")
	once  sync.Once
)

// Now is in microseconds, and the same for all processes of a machine.
func Now() int64 { return time.Now().UnixMicro() }

// Line notes one event.
func Line(format string, args ...any) {
	if dir == "" {
		return
	}
	once.Do(func() { go write() })
	mu.Lock()
	defer mu.Unlock()
	lines = append(fmt.Appendf(lines, format, args...), '\n')
}

func write() {
	file, _ := os.Create(fmt.Sprintf("%s/%d", dir, os.Getpid()))
	sample := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}}
	var spare []byte
	for range time.Tick(time.Second) {
		metrics.Read(sample)
		Line("C %d %d %d", Now(), sample[0].Value.Uint64(), sample[1].Value.Uint64()>>20)
		mu.Lock()
		spare, lines = lines, spare[:0]
		mu.Unlock()
		file.Write(spare)
	}
}

// Knob is a duration from the environment.
func Knob(name string, usual time.Duration) time.Duration {
	if d, err := time.ParseDuration(os.Getenv(name)); err == nil {
		return d
	}
	return usual
}

// The longest gaps.
var GatewayGap, EntryGap = Knob("GATEWAY_GAP", time.Hour), Knob("ENTRY_GAP", time.Hour)

// Off names the changes that are switched off.
var NoExpired, NoHalf = os.Getenv("NO_EXPIRED") != "", os.Getenv("NO_HALF") != ""

// NoRestart likewise.
var NoRestart = os.Getenv("NO_RESTART") != ""
