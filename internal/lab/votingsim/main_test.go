package votingsim

import (
	"flag"
	"os"
	"runtime/debug"
	"testing"
)

var (
	seedCount = flag.Int("seeds", 0, "how many random seeds to run, instead of the usual number")
	firstSeed = flag.Uint64("from", 0, "the first random seed")
	oneSeed   = flag.Int64("seed", -1, "replay this random seed, with a trace")
	onePath   = flag.String("path", "", "replay this telling of a story, with a trace")
	messages  = flag.Bool("messages", false, "trace every message and write too")
)

func TestMain(m *testing.M) {
	// A run's heap is small and short-lived, so collecting by growth would collect all the time.
	debug.SetGCPercent(1000)
	debug.SetMemoryLimit(4 << 30)
	os.Exit(m.Run())
}

func replaying() Options { return Options{Trace: os.Stdout, Messages: *messages, Porcupine: true} }

const replayCommand = "go test ./internal/lab/votingsim -v -run"
