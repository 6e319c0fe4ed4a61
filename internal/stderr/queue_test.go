package stderr

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// collector takes nothing until it is let go, and then takes a millisecond for each line.
type collector struct {
	letGo  chan struct{}
	broken bool
	got    strings.Builder
}

func (c *collector) Write(line []byte) (int, error) {
	<-c.letGo
	if time.Sleep(time.Millisecond); c.broken {
		return 0, io.ErrClosedPipe
	}
	return c.got.Write(line)
}

func queueFor(c *collector) *queue {
	return newQueue(c, 12, func(n uint64) []byte { return fmt.Appendf(nil, "(%d) ", n) })
}

func TestAStalledCollectorHoldsUpNobodyAndLosesTheOldestLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &collector{letGo: make(chan struct{})}
		q := queueFor(c)
		var line []byte
		for n := range 100 {
			line = fmt.Appendf(line[:0], "%03d ", n) // a logger reuses its buffer too
			q.add(line)
			synctest.Wait()
		}
		q.add([]byte("longer than the queue"))
		q.flush(time.Second)
		close(c.letGo)
		q.flush(time.Second)
		if got := c.got.String(); got != "000 (97) 097 098 099 " || q.dropped.Load() != 97 {
			t.Errorf("it wrote %q, and dropped %d", got, q.dropped.Load())
		}
	})
}

func TestLinesThatCannotBeWrittenAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &collector{letGo: make(chan struct{}), broken: true}
		close(c.letGo)
		q := queueFor(c)
		q.add([]byte("a "))
		q.add([]byte("b "))
		q.flush(time.Second)
		c.broken = false
		q.add([]byte("c "))
		q.flush(time.Second)
		if got := c.got.String(); got != "(2) c " {
			t.Errorf("it wrote %q", got)
		}
	})
}
