package clustersim

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/cluster"
)

// The checks, as a Result names them.
const (
	Durable      = "promise 1"
	Linearizable = "promise 2"
	OneLeader    = "promise 3"
	NeverGuesses = "promise 4"
	Resumes      = "promise 5"
	CanLose      = "can_lose is never wrong"
	Floods       = "load costs no copy"
	PaidOnce     = "an id is decided once"
	Money        = "the money adds up"
	Expiry       = "expiry is on time"
	Heals        = "the cluster heals"
	CopiesAgree  = "copies agree"
	LocalPromise = "local reads keep their promise"
	Crashed      = "no process stops by itself"
)

// Result is what came of one schedule.
type Result struct {
	Seed uint64
	// Check is the first that failed, and is empty if none did.
	Check, Why string
	// Counts show what the run really exercised.
	Counts map[string]int64
	// LongestPause is the longest without a write at a gateway that was owed service.
	LongestPause time.Duration
}

// trace writes one line for each thing that happens, at once, so that a panic loses nothing.
// It is safe for concurrent use.
type trace struct {
	began time.Time
	end   func(Result)

	mu     sync.Mutex
	out    io.Writer
	result Result
}

func newTrace(seed uint64, out io.Writer, end func(Result)) *trace {
	return &trace{began: time.Now(), end: end, out: out, result: Result{Seed: seed, Counts: map[string]int64{}}}
}

func (t *trace) now() time.Duration { return time.Since(t.began) }

func (t *trace) tracef(who, format string, args ...any) {
	t.mu.Lock()
	defer t.mu.Unlock()
	fmt.Fprintf(t.out, "%8.3f %-14s %s\n", t.now().Seconds(), who, fmt.Sprintf(format, args...))
}

func (t *trace) count(what string, n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.result.Counts[what] += int64(n)
}

func (t *trace) countIf(what string, happened bool) {
	if happened {
		t.count(what, 1)
	}
}

func (t *trace) notePause(d time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.result.LongestPause = max(t.result.LongestPause, d)
}

// fail ends the run.
func (t *trace) fail(check, format string, args ...any) {
	why := fmt.Sprintf(format, args...)
	t.tracef("judge", "BROKEN, %s: %s", check, why)
	t.mu.Lock()
	t.result.Check, t.result.Why = check, fmt.Sprintf("at %.3f s: %s", t.now().Seconds(), why)
	t.end(t.result)
}

func (t *trace) finish() {
	t.count("seconds of virtual time", int(t.now().Seconds()))
	t.mu.Lock()
	t.end(t.result)
}

// logger puts what a process logs into the trace, until that start of it is over.
func (t *trace) logger(p cluster.Process) func(over *atomic.Bool) *slog.Logger {
	untimed := &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey || a.Key == slog.LevelKey {
			return slog.Attr{}
		}
		return a
	}}
	return func(over *atomic.Bool) *slog.Logger {
		return slog.New(slog.NewTextHandler(writerFunc(func(line []byte) {
			if !over.Load() {
				t.tracef(string(p), "%s", line[:len(line)-1])
			}
		}), untimed))
	}
}

type writerFunc func([]byte)

func (f writerFunc) Write(b []byte) (int, error) {
	f(b)
	return len(b), nil
}

// tap traces what a client sends and gets.
func (t *trace) tap(conn net.Conn, who string) net.Conn {
	return &tapped{Conn: conn, trace: t, who: who}
}

type tapped struct {
	net.Conn
	trace *trace
	who   string
	asked string // until the reply begins
}

var framing = regexp.MustCompile(`[*$]\d+\r\n|\r\n`)

// plain shows the start of a command or a reply as words.
func plain(b []byte) string {
	return strings.Join(strings.Fields(framing.ReplaceAllString(string(b[:min(len(b), 240)]), " ")), " ")
}

func (c *tapped) Write(b []byte) (int, error) {
	c.asked = plain(b[:min(len(b), 120)])
	c.trace.tracef(c.who, "> %s", c.asked)
	return c.Conn.Write(b)
}

func (c *tapped) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if err != nil {
		c.trace.tracef(c.who, "< %v (to %.40s)", err, c.asked)
	} else if c.asked != "" {
		c.trace.tracef(c.who, "< %s (to %.40s)", plain(b[:n]), c.asked)
	}
	c.asked = ""
	return n, err
}
