package gateway

import (
	"strings"
	"testing"

	"holdout/internal/logpos"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/wire"
)

func TestLogsAreToldWhatWasAnswered(t *testing.T) {
	w := newWorld(t)
	w.connect().send("SET k v").expect("OK")
	var written logpos.Position
	w.do(func() { written = logpos.Position{Term: w.term, Index: w.history.last()} })
	w.await("a hello with the write's position", func() bool {
		hellos := seen[*wire.Hello](w)
		return !hellos[len(hellos)-1].Answered.Before(written)
	})
}

// This needs no format.
func TestAReadFromBeforeAnAnswerIsNotAnswered(t *testing.T) {
	w := newWorld(t)
	c := w.connect()
	c.send("SET k v").expect("OK")
	c.send("GET k").expect("v")
	w.direct(func(p parcel) fate {
		if m, ok := p.message.(*wire.Fetched); ok {
			m.At = 1
		}
		return pass
	})
	other := w.connect().send("GET k")
	w.await("the read to be tried again", func() bool { return w.counts().ReadRetries > 0 || w.waiting() == 0 && len(seen[*wire.Read](w)) > 1 })
	w.passDeadline()
	if got := other.read(); !strings.HasPrefix(got, "-UNAVAILABLE") {
		t.Errorf("it was answered with %q", got)
	}
}

func TestLogsAreToldWhatWasOnlyRead(t *testing.T) {
	w := newWorld(t)
	var read logpos.Position
	w.do(func() {
		w.executor.Register() // at another gateway
		w.history.add(w.executor.Finish())
		read = logpos.Position{Term: w.term, Index: w.history.last()}
	})
	w.connect().send("GET k").expect("nil")
	if told := w.server.shards.upstream.Answered(); told.Before(read) {
		t.Errorf("they are told of %v, after a read at %v", told, read)
	}
}

func TestAGatewayIsNotWritableUnderALeaderThatLacksWhatItAnswered(t *testing.T) {
	w := newWorld(t)
	w.connect().send("SET k v").expect("OK")
	w.do(func() {
		w.leader, w.term = "chi/log", w.term+1
		w.script = func(p parcel) fate {
			if m, ok := p.message.(*wire.Standing); ok {
				m.Holds.Index = 1
			}
			return pass
		}
	})
	w.await("it to say so", func() bool {
		status := w.server.Status()
		if status.Term == 2 && status.Writable {
			t.Fatal("it follows that leader")
		}
		return strings.Contains(status.Reason, gatewayapi.LeaderIsBehind)
	})
}
