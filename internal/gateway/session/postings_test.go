package session

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
)

// interruptible is the only part of a pipeline that watching for the end of input needs.
type interruptible struct {
	Pipeline
	interrupted bool
}

func (p *interruptible) Interrupt() { p.interrupted = true }

// So it is beyond Linux, and in the simulation.
func TestWithoutAPollerAWaitStillEndsWithItsConnectionAndLosesNoInput(t *testing.T) {
	for _, sent := range []string{"", "PING\r\n"} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			pipeline := new(interruptible)
			c := &connection{input: near, pipeline: pipeline}
			c.watchForEnd()
			c.watchForEnd() // as after a wait that has timed out
			go func() {
				if sent != "" {
					io.WriteString(far, sent)
				}
				far.Close()
			}()
			if synctest.Wait(); pipeline.interrupted != (sent == "") {
				t.Errorf("after %q and a close, interrupted is %v", sent, pipeline.interrupted)
			}
			if got, err := io.ReadAll(readerFunc(c.readInput)); string(got) != sent || err != nil {
				t.Errorf("the parser got %q and %v, and not %q", got, err, sent)
			}
		})
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }
