package gateway

import (
	"strings"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

func TestALeaderThatLacksWhatWasAnsweredIsNotFollowed(t *testing.T) {
	all := standings{{log: "ash/log"}}
	answered := voting.Position{Term: 3, Index: 50}
	for name, test := range map[string]struct {
		said     wire.Standing
		followed bool
	}{
		"a successor":                 {wire.Standing{Term: 4, Opening: true, Holds: answered}, true},
		"one that is further on":      {wire.Standing{Term: 5, Leading: true, Holds: voting.Position{Term: 3, Index: 51}}, true},
		"one that lost the last":      {wire.Standing{Term: 6, Leading: true, Holds: voting.Position{Term: 3, Index: 49}}, false},
		"one that never had the term": {wire.Standing{Term: 7, Leading: true}, false},
		"the same term, led again":    {wire.Standing{Term: 3, Leading: true, Holds: voting.Position{Term: 3, Index: 20}}, false},
	} {
		all.hear("ash/log", wire.Standing{Term: 3, Leading: true, Holds: answered}, answered, 0)
		all.hear("ash/log", test.said, answered, silence)
		if all.leader(silence).known() != test.followed {
			t.Errorf("%s: followed is not %v", name, test.followed)
		}
		if why := all.whyLeaderless(silence); !test.followed && !strings.Contains(why, whyBehind) {
			t.Errorf("%s: the reason is %q", name, why)
		}
	}
}

func TestLogsAreToldWhatWasAnswered(t *testing.T) {
	w := newWorld(t)
	w.connect().send("SET k v").expect("OK")
	var written voting.Position
	w.do(func() { written = voting.Position{Term: w.term, Index: w.history.last()} })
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

// With two histories, a leader can fall behind what the gateway has answered without ever falling silent.
func TestALeaderMustShowWhatIsAnsweredFromAnother(t *testing.T) {
	before := voting.Position{Term: 3, Index: 50}
	for name, test := range map[string]struct {
		answered, holds voting.Position
		followed        bool
	}{
		"nothing more, and a late word":       {before, voting.Position{}, true},
		"its own writes, and a late word":     {voting.Position{Term: 5, Index: 60}, before, true},
		"a late reply that it holds":          {voting.Position{Term: 3, Index: 55}, voting.Position{Term: 3, Index: 55}, true},
		"a late reply that it lacks":          {voting.Position{Term: 3, Index: 55}, before, false},
		"the writes of a rival of later term": {voting.Position{Term: 9, Index: 60}, voting.Position{}, false},
	} {
		all := standings{{log: "ash/log"}}
		all.hear("ash/log", wire.Standing{Term: 5, Leading: true, Holds: before}, before, 0)
		all.hear("ash/log", wire.Standing{Term: 5, Leading: true, Holds: test.holds}, test.answered, helloEvery)
		if all.leader(helloEvery).known() != test.followed {
			t.Errorf("after %s: followed is not %v", name, test.followed)
		}
	}
}

func TestAnotherLeaderOfTheSameTermIsNotFollowed(t *testing.T) {
	all := standings{}.of([]cluster.Site{{Name: "chi", Host: 1}})
	other := wire.Standing{Term: 5, Leading: true, Holds: voting.Position{Term: 5, Index: 90, Mark: 8}}
	all.hear("chi/log", other, voting.Position{}, 0)
	if all.hear("chi/log", other, voting.Position{Term: 5, Index: 20, Mark: 8}, 1); !all.leader(1).known() {
		t.Error("it does not follow the leader that it has answered from")
	}
	if all.hear("chi/log", other, voting.Position{Term: 5, Index: 20, Mark: 7}, 2); all.leader(2).known() {
		t.Error("it follows the other")
	}
}

func TestLogsAreToldWhatWasOnlyRead(t *testing.T) {
	w := newWorld(t)
	var read voting.Position
	w.do(func() {
		w.executor.Register() // at another gateway
		w.history.add(w.executor.Finish())
		read = voting.Position{Term: w.term, Index: w.history.last()}
	})
	w.connect().send("GET k").expect("nil")
	if told := w.server.shards.relays[0].answered.position(); told.Before(read) {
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
		return strings.Contains(status.Reason, whyBehind)
	})
}

func TestALeaderThatShowsNothingIsNotFollowed(t *testing.T) {
	for _, holds := range []voting.Position{{}, wire.HoldsNone} {
		all := standings{{log: "ash/log"}}
		if all.hear("ash/log", wire.Standing{Term: 4, Leading: true, Holds: holds}, voting.Position{Term: 3, Index: 50}, 0); all.leader(0).known() {
			t.Errorf("a leader that holds %v is followed", holds)
		}
	}
}
