package gateway

import (
	"strings"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/format"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// firstRelease has the logs give no position but to a read. then sees each message afterwards.
func firstRelease(then func(parcel) fate) func(parcel) fate {
	return func(p parcel) fate {
		switch m := p.message.(type) {
		case *wire.Standing:
			m.Holds = voting.Position{}
		case *wire.Replies:
			m.Released = voting.Position{}
		}
		return then(p)
	}
}

func passAll(parcel) fate { return pass }

// underTheFirstRelease has had one write acknowledged by such a leader, and gives its position.
func underTheFirstRelease(t *testing.T) (w *world, written voting.Position) {
	w = newWorldWith(t, 1, func(*cluster.Settings) {}, func(s *Server) {
		unraised := *s.cfg.Layout.Current()
		unraised.Format = format.First
		s.shards.answered.layout = cluster.NewLive(&unraised)
	})
	w.direct(firstRelease(passAll))
	w.connect().send("SET k v").expect("OK")
	w.do(func() {
		written = voting.Position{Term: w.term, Index: w.history.versions[string([]byte{engine.NamespaceKey, 'k'})][0].index}
	})
	return w, written
}

func TestAWriteOfTheFirstReleaseIsAnsweredOnlyWithItsPosition(t *testing.T) {
	w, written := underTheFirstRelease(t)
	if told := w.server.shards.answered.position(); told.Before(written) {
		t.Errorf("logs are told of %v, after a write at %v", told, written)
	}
	w.direct(firstRelease(every[*wire.Fetched](drop)))
	c, asked := w.connect().send("SET k w"), len(seen[*wire.Read](w))
	w.await("it to ask again", func() bool { return len(seen[*wire.Read](w)) >= asked+2 })
	if w.waiting() != 1 {
		t.Error("the write is answered, and its position is not known")
	}
	w.direct(firstRelease(passAll))
	c.expect("OK")
}

func TestASuccessorOfTheFirstReleaseIsFollowed(t *testing.T) {
	w, _ := underTheFirstRelease(t)
	w.do(func() {
		w.leader, w.term = "chi/log", w.term+1
		w.history.add(w.executor.Finish())
	})
	c := w.connect()
	c.send("SET k w").expect("OK")
	c.send("GET k").expect("w")
}

// The short history then outgrows the write, and elects again.
func TestALeaderOfTheFirstReleaseOnAnOldDiskIsNotFollowed(t *testing.T) {
	w, written := underTheFirstRelease(t)
	awaitRefusal := func(term voting.Term) {
		hellos := len(seen[*wire.Hello](w))
		w.await("it to say so", func() bool {
			status := w.server.Status()
			if status.Term == term && status.Writable {
				t.Fatalf("it follows the leader of term %d", term)
			}
			return strings.Contains(status.Reason, "may be on an old disk") && len(seen[*wire.Hello](w)) > hellos+6 && w.server.shards.answered.forkedBy(term)
		})
	}
	w.do(func() {
		w.term = 2
		w.script = firstRelease(func(p parcel) fate {
			if m, ok := p.message.(*wire.Fetched); ok && m.Term == 2 {
				m.At = written.Index
			}
			return pass
		})
	})
	awaitRefusal(2)
	w.do(func() {
		w.term = 3
		w.history.add(w.executor.Finish())
	})
	awaitRefusal(3)

	w.direct(nil) // the right disk is back, under the new release
	w.connect().send("SET k w").expect("OK")
}

func heldReplies(w *world) (count int) {
	w.server.shards.each(func(r *relay) { count += r.soundings.held.len() })
	return count
}

// The successor has all that was answered, but not the write whose reply is held.
func TestAHeldReplyIsNotPassedOnForAnotherLeadersPosition(t *testing.T) {
	w, _ := underTheFirstRelease(t)
	w.direct(firstRelease(every[*wire.Fetched](drop)))
	c := w.connect().send("SET k w")
	w.await("a held reply", func() bool { return heldReplies(w) > 0 })
	w.direct(func(parcel) fate { return drop })
	w.server.shards.each(func(r *relay) {
		r.receive("chi/log", &wire.Standing{Term: 2, Leading: true})
		r.receive("chi/store-0", &wire.Fetched{ID: r.soundings.firstID + r.soundings.sent.tail - 1, Term: 2, At: r.answered.position().Index + 1})
		if r.leader.term != 2 || r.stream.commands != 1 {
			t.Errorf("it follows %+v, and %d writes are unanswered", r.leader, r.stream.commands)
		}
	})
	w.do(func() { w.leader, w.term, w.script = "chi/log", 2, firstRelease(passAll) })
	c.expect("OK")
}

func TestRepeatedRepliesDoNotPileUpWhileNoStoreAnswers(t *testing.T) {
	w, _ := underTheFirstRelease(t)
	w.direct(firstRelease(every[*wire.Fetched](drop)))
	c := w.connect().send("SET k w")
	w.await("a held reply", func() bool { return heldReplies(w) > 0 })
	w.server.shards.each(func(r *relay) {
		if held := r.soundings.held; held.len() > 0 { // else a pause has cost it its leader
			if r.receive(r.leader.log, *held.first()); r.soundings.held.len() != held.len() {
				t.Error("it holds the reply twice")
			}
		}
	})
	w.direct(firstRelease(passAll))
	c.expect("OK")
}
