package clustersim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"holdout/internal/clock"
	"holdout/internal/lab/oracle"
)

const (
	notePace  = 250 * time.Millisecond
	noteBytes = 1500
	noteLife  = 3 * time.Second
)

// notes writes values that are large enough to turn the log over, each once, and reads them back.
// Every other one has a lifetime. Only one goroutine uses it at a time.
type notes struct {
	w       *world // only its trace, timekeeping and missing
	teller  *teller
	written []note
}

// note is one whose write was acknowledged.
type note struct {
	key      string
	expires  bool
	sent, ok time.Duration
}

func newNotes(w *world, dial oracle.Dialer) *notes {
	return &notes{w: w, teller: w.newTeller(dial)}
}

func valueOf(key string) string { return key + strings.Repeat(".", noteBytes) }

func (ns *notes) run(ctx context.Context) {
	for count := 0; clock.Sleep(ctx, notePace); count++ {
		n := note{key: fmt.Sprint("note", count), expires: count%2 == 1, sent: ns.w.now()}
		command := []any{"SET", n.key, valueOf(n.key)}
		if n.expires {
			command = append(command, "PX", noteLife.Milliseconds())
		}
		if _, err := ns.teller.call(command...); err == nil {
			n.ok = ns.w.now()
			ns.written = append(ns.written, n)
		}
		if len(ns.written) > 0 && count%4 == 0 {
			ns.read(ctx, []note{oneOf(ns.teller.dice, ns.written...), oneOf(ns.teller.dice, ns.written[max(0, len(ns.written)-12):]...)})
		}
	}
}

func (ns *notes) readAll(ctx context.Context) (answered bool) {
	listed := map[any]bool{}
	for cursor, begun := any("0"), false; !begun || cursor != "0"; begun = true {
		reply, ok := ns.teller.persist(ctx, "SCAN", cursor, "MATCH", "note*", "COUNT", 200)
		if !ok {
			return false
		}
		page := reply.([]any)
		cursor = page[0]
		for _, key := range page[1].([]any) {
			listed[key] = true
		}
	}
	if i := slices.IndexFunc(ns.written, func(n note) bool { return !n.expires && !listed[n.key] }); i >= 0 {
		ns.w.fail(Durable, "SCAN leaves out %s", ns.written[i].key)
	}
	for some := range slices.Chunk(ns.written, 100) {
		if !ns.read(ctx, some) {
			return false
		}
	}
	return true
}

func (ns *notes) read(ctx context.Context, some []note) (answered bool) {
	command := []any{"MGET"}
	for _, n := range some {
		command = append(command, n.key)
	}
	sent := ns.w.now()
	reply, ok := ns.teller.persist(ctx, command...)
	values, _ := reply.([]any)
	if ok && len(values) != len(some) {
		ns.w.fail(Linearizable, "a read of %d keys is answered %.80v", len(some), reply)
	}
	for i, value := range values {
		switch n, clocks := some[i], &ns.w.timekeeping; {
		case value != nil && value != valueOf(n.key), value == nil && !n.expires:
			ns.w.fail(ns.w.missing(), "%s was written at %.3f s, and now reads as %.20q", n.key, n.ok.Seconds(), value)
		case value == nil && ns.w.now()-n.sent < noteLife-clocks.mayEndEarly(n.sent):
			ns.w.fail(Expiry, "%s, sent at %.3f s, is gone before its %v are over", n.key, n.sent.Seconds(), noteLife)
		case value != nil && !clocks.mayEndLate(n.sent) && n.expires && sent-n.ok > noteLife+time.Second:
			ns.w.fail(Expiry, "%s, written at %.3f s for %v, is still there in a read sent at %.3f s", n.key, n.ok.Seconds(), noteLife, sent.Seconds())
		}
		ns.w.countIf("keys seen to have expired", value == nil)
	}
	return ok
}
