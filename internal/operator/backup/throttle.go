package backup

import (
	"context"
	"io"
	"time"

	"holdout/internal/clock"
)

// throttle slows the reading of one store, and so through TCP the store itself.
type throttle struct {
	bytesPerSecond int64 // zero for no limit
	free           time.Time
}

// maxCredit is how much of a pause can be made up for afterwards.
const maxCredit = 50 * time.Millisecond

type throttled struct {
	*throttle
	ctx  context.Context
	from io.Reader
}

func (t *throttle) reader(ctx context.Context, from io.Reader) io.Reader {
	if t.bytesPerSecond == 0 {
		return from
	}
	return throttled{t, ctx, from}
}

func (t throttled) Read(b []byte) (int, error) {
	if !clock.Sleep(t.ctx, time.Until(t.free)) {
		return 0, context.Cause(t.ctx)
	}
	n, err := t.from.Read(b)
	if earliest := time.Now().Add(-maxCredit); t.free.Before(earliest) {
		t.free = earliest
	}
	t.free = t.free.Add(time.Duration(n) * time.Second / time.Duration(t.bytesPerSecond))
	return n, err
}
