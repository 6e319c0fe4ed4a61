package gateway

import (
	"runtime/pprof"
	"slices"
	"strings"
	"testing"
)

// goroutinesIn counts the goroutines that are within all of these functions. It is for tests that do not run in parallel.
func goroutinesIn(functions ...string) (count int) {
	var stacks strings.Builder
	pprof.Lookup("goroutine").WriteTo(&stacks, 2)
	for stack := range strings.SplitSeq(stacks.String(), "\n\n") {
		if !slices.ContainsFunc(functions, func(f string) bool { return !strings.Contains(stack, f+"(") }) {
			count++
		}
	}
	return count
}

func TestAConnectionHasAGoroutineOnlyWithinACommand(t *testing.T) {
	w := newWorld(t)
	awaitReaders := func(want int) {
		w.await("the readers", func() bool { return goroutinesIn("(*connection).readCommands") == want })
	}
	c, command := w.connect(), frames("ECHO hello")
	for cut := 1; cut < len(command); cut++ {
		c.write(command[:cut])
		awaitReaders(1)
		c.write(command[cut:])
		c.expect("hello")
		awaitReaders(0)
	}
}
