package gateway

import (
	"bytes"
	"runtime/pprof"
	"testing"
)

func TestAConnectionHasAGoroutineOnlyWithinACommand(t *testing.T) {
	w := newWorld(t)
	awaitReaders := func(want int) {
		w.await("the readers", func() bool {
			var stacks bytes.Buffer
			pprof.Lookup("goroutine").WriteTo(&stacks, 2)
			return bytes.Count(stacks.Bytes(), []byte("(*connection).readCommands(")) == want
		})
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
