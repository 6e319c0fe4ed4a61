package engine

import (
	"testing"
	"time"
)

// offer runs a batch of one INCR, leaves the entry open, and checks what came of it.
func (w *world) offer(id StreamID, number, confirmed uint64, want Outcome, wantReplies string) {
	w.t.Helper()
	replies, outcome := w.runBatch(Batch{Stream: id, Number: number, Confirmed: confirmed, Commands: []Command{mustParse(w.t, "INCR n")}})
	if got := show(Array(replies...)); outcome != want || got != wantReplies {
		w.t.Fatalf("batch %d: outcome %d with %s, want %d with %s", number, outcome, got, want, wantReplies)
	}
}

func (w *world) runBatch(b Batch) ([]Reply, Outcome) {
	w.fetch(func() [][]byte { return MissingForBatch(b, w.x) })
	return w.x.RunBatch(b)
}

func (w *world) expectRecords(want int) {
	w.t.Helper()
	if len(w.stored) != want {
		w.t.Fatalf("%d records are stored, want %d", len(w.stored), want)
	}
}

func TestBatchesRunOnceAndInOrder(t *testing.T) {
	w := newWorld(t)
	id, other := w.x.Register(), w.x.Register()
	w.offer(id, 2, 0, Early, "[]")
	w.offer(id, 1, 0, Ran, "[1]")
	w.offer(id, 1, 0, Replayed, "[1]")
	w.offer(other, 1, 0, Ran, "[2]")
	w.offer(id, 2, 0, Ran, "[3]")
	w.offer(id, 1, 0, Replayed, "[1]")
	if entry := w.commit(); entry.Writes != 3 {
		t.Errorf("%d writes counted, want 3", entry.Writes)
	}
}

func TestANewLeaderReplaysWhatWasLoggedAndRunsWhatWasNot(t *testing.T) {
	w := newWorld(t)
	id := w.x.Register()
	w.offer(id, 1, 0, Ran, "[1]")
	w.commit()
	w.offer(id, 2, 0, Ran, "[2]")
	w.failOver()
	w.offer(id, 3, 0, Early, "[]")
	w.offer(id, 1, 0, Replayed, "[1]")
	w.offer(id, 2, 0, Ran, "[2]")
	if entry := w.commit(); entry.Writes != 2 {
		t.Errorf("%d writes counted, want 2", entry.Writes)
	}
}

func TestConfirmedRepliesAreDropped(t *testing.T) {
	w := newWorld(t)
	id := w.x.Register()
	w.offer(id, 1, 0, Ran, "[1]")
	w.offer(id, 2, 0, Ran, "[2]")
	w.offer(id, 3, 1, Ran, "[3]")
	w.commit()
	w.expectRecords(4) // n, the stream, and the replies of 2 and 3
	w.offer(id, 1, 0, Confirmed, "[]")
	w.offer(id, 2, 0, Replayed, "[2]")

	w.offer(id, 4, 1<<62, Ran, "[4]") // a batch cannot confirm itself, or what follows
	w.offer(id, 4, 3, Replayed, "[4]")
	w.commit()
	w.expectRecords(3)
}

func TestOnlyAnIdleStreamIsForgotten(t *testing.T) {
	w := newWorld(t)
	id := w.x.Register()
	for number, want := range []string{"[1]", "[2]", "[3]"} {
		w.wait(StreamLife - time.Second)
		w.sweep()
		w.offer(id, uint64(number+1), 1, Ran, want)
	}
	w.wait(2 * StreamLife)
	w.sweep()
	w.expectRecords(1) // n
	for number := range uint64(5) {
		w.offer(id, number, 0, Forgotten, "[]")
	}
	w.wait(-24 * time.Hour)
	w.failOver()
	if again := w.x.Register(); again <= id {
		t.Errorf("stream %d was registered after %d", again, id)
	}
}

// A batch that was held up on its way must not run once the ids of its payments may be forgotten.
func TestAStreamIsForgottenBeforeAnyId(t *testing.T) {
	for _, retention := range []time.Duration{20 * time.Second, time.Minute, time.Hour, 24 * time.Hour} {
		w := newWorld(t)
		w.x.ownRetention = retention
		id := w.x.Register()
		w.wait(15 * time.Second)
		w.sweep()
		w.x.ownRetention = retention
		w.offer(id, 1, 0, Ran, "[1]")
		w.wait(retention * 9 / 10)
		w.sweep()
		w.offer(id, 2, 0, Forgotten, "[]")
	}
}

// A gateway that was frozen together with its clock has only its stream to go by.
func TestAStreamIsForgottenBeforeAnyIdOfAVeryShortRetention(t *testing.T) {
	for _, setting := range []time.Duration{time.Millisecond, 2 * time.Second, 5 * time.Second, 10 * time.Second, 19 * time.Second} {
		w, retention := newWorld(t), Retention(setting)
		w.x.ownRetention = retention
		id := w.x.Register()
		w.wait(StreamSilence(retention))
		w.x.ownRetention = retention
		w.offer(id, 1, 0, Ran, "[1]")
		w.wait(retention * 9 / 10)
		w.offer(id, 2, 0, Forgotten, "[]")
	}
}

// Sweeps can be far behind, as when millions of keys expire, and ids are forgotten without them.
func TestAStreamEndsOnTimeWithoutASweep(t *testing.T) {
	w := newWorld(t)
	id := w.x.Register()
	w.offer(id, 1, 0, Ran, "[1]")
	w.wait(testRetention)
	w.offer(id, 2, 0, Forgotten, "[]")
	w.commit()
	w.failOver()
	w.offer(id, 1, 0, Forgotten, "[]")
}
