package feed

import (
	"runtime"

	"holdout/internal/gateway/upstream"
)

// turns keeps the rendering of large replies to half of the cores. One payroll can wake thousands
// of readers, which pay only afterwards. If all were runnable, each step of a payment would wait for them all.
type turns chan struct{}

func newTurns() turns { return make(turns, max(runtime.GOMAXPROCS(0)/2, 1)) }

// take calls render, which must not block, for a reply of about so many bytes.
func (t turns) take(bytes int, render func()) {
	if bytes > upstream.LargeReplyBytes {
		t <- struct{}{}
		defer func() { <-t }()
	}
	render()
}
