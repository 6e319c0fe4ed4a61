package lognode

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"holdout/internal/clock"
)

// keptEvents bounds both the events that Status shows and those not yet logged.
const keptEvents = 128

// Event is a decision or a mishap, in plain words.
type Event struct {
	Time time.Time `json:"time"`
	Kind string    `json:"kind"`
	Text string    `json:"text"`
}

// eventLog remembers recent events. It logs them from a goroutine of its own,
// because the voting core must not wait for a log file on a stalled disk.
type eventLog struct {
	clock    clock.Clock
	unlogged chan Event

	mu     sync.Mutex
	recent []Event
}

func newEventLog(clk clock.Clock) *eventLog {
	return &eventLog{clock: clk, unlogged: make(chan Event, keptEvents)}
}

func (l *eventLog) add(kind, text string) {
	e := Event{Time: l.clock.Wall(), Kind: kind, Text: text}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.recent = append(l.recent[max(0, len(l.recent)+1-keptEvents):], e)
	select {
	case l.unlogged <- e:
	default:
	}
}

func (l *eventLog) addf(kind, format string, args ...any) { l.add(kind, fmt.Sprintf(format, args...)) }

// list returns the recent events, oldest first.
func (l *eventLog) list() []Event {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.recent)
}

func (l *eventLog) run(ctx context.Context, logger *slog.Logger) error {
	for {
		select {
		case e := <-l.unlogged:
			logger.Info(e.Text, "kind", e.Kind)
		case <-ctx.Done():
			return nil
		}
	}
}
