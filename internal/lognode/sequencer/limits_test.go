package sequencer

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/logentry"
	"holdout/internal/wire"
)

func TestQueueFillsWhileNothingIsReleased(t *testing.T) {
	s := newRig(t, func(l *Limits) { l.UnreleasedEntries, l.QueuedBytes = 3, 5*requestOverhead }).register()
	var batches []*wire.Batch
	for !s.seq.Full() && len(batches) < 100 {
		batches = append(batches, s.send(s.batch("INCR n")))
		s.fetch()
	}
	if len(batches) != 3+5 {
		t.Fatalf("it took %d batches, want 3 unreleased and 5 queued", len(batches))
	}

	s.settle()
	s.want(s.replyTo(batches[7]), 8)
	if s.seq.queuedBytes != 0 || s.seq.fetchedBytes != 0 || s.seq.unreleasedBytes != 0 {
		t.Fatalf("bytes are still charged: %d queued, %d fetched, %d unreleased", s.seq.queuedBytes, s.seq.fetchedBytes, s.seq.unreleasedBytes)
	}
}

func TestWritesWaitForLaggingStores(t *testing.T) {
	s := newRig(t).register()
	s.send(s.batch("SET n 1"))
	s.release()
	s.now += s.limits.StoreLag + 1

	b := s.send(s.batch("INCR n"))
	s.release()
	s.wantUnanswered(b, "though the stores are far behind")
	s.settle()
	s.want(s.replyTo(b), 2)
}

func TestFullLogTakesTicksButNoWrites(t *testing.T) {
	s := newRig(t).register()
	s.frozen = true
	end := s.last()
	b := s.send(s.batch("INCR n"))
	s.pass(3 * time.Second)
	s.wantUnanswered(b, "though the log is full")
	if ticks := s.last() - end; ticks < 2 || ticks > 4 {
		t.Fatalf("%d entries in three seconds", ticks)
	}
}

func TestFullLogTakesALayout(t *testing.T) {
	r := newRig(t)
	r.frozen = true
	recorded := r.swap(1, "one")
	if r.settle(); *recorded != "one" {
		t.Fatalf("the layout is %q", *recorded)
	}
}

func TestEntriesAreBounded(t *testing.T) {
	const limit = 4 << 10
	s := newRig(t, func(l *Limits) { l.EntryBytes = limit }).register()
	s.unleased = true
	for i := range 100 {
		s.send(s.batch(fmt.Sprint("SET k", i, " ", strings.Repeat("v", 1000))))
	}
	s.unleased = false
	s.settle()
	for _, e := range s.log {
		if size := len(logentry.AppendEffects(nil, e.Effects)); size > limit+1200 {
			t.Fatalf("entry %d has %d bytes", e.Position.Index, size)
		}
	}
	s.want(s.do("EXISTS k0 k99"), 2)
}

func TestPrefetchMovesToAnotherCopy(t *testing.T) {
	s := newRig(t, noCache).register()
	s.deadSite = "chi"
	b := s.send(s.batch("INCR n"))
	s.pass(500 * time.Millisecond)
	s.want(s.replyTo(b), 1)
}

func TestLargeValuesAreFetchedInPartsOrRefused(t *testing.T) {
	s := newRig(t, noCache, func(l *Limits) { l.FetchedBytes = 20_000 }).register()
	s.storeLimit = 3000
	var keys []string
	for i := range 40 {
		keys = append(keys, fmt.Sprint("k", i))
		s.do("SET " + keys[i] + " " + strings.Repeat("v", 1000))
	}
	s.pass(2 * TickEvery)

	if reply := s.do("MGET " + strings.Join(keys[:15], " ")); len(reply.Items) != 15 || len(reply.Items[14].Text) != 1000 {
		t.Fatalf("values that fit were answered %+v", reply)
	}
	if reply := s.do("MGET " + strings.Join(keys, " ")); reply.Kind != engine.KindError {
		t.Fatalf("it fetched twice its limit, and answered %+v", reply)
	}
	s.want(s.do("EXISTS k0 k39"), 2)
}

func TestSlowStoreIsNotFlooded(t *testing.T) {
	s := newRig(t, func(l *Limits) { l.FetchingKeys = 10 }).register()
	var last *wire.Batch
	for i := 0; s.sent < 30; i++ {
		if key := fmt.Appendf(nil, "%c%d", engine.NamespaceKey, i); s.cluster.PartitionsOf("chi/store-0").Has(cluster.PartitionOf(cluster.KnownSecret, key)) {
			last = s.send(s.batch(fmt.Sprint("INCR ", i)))
		}
	}
	asked := map[uint64]bool{}
	for len(s.questions) > 0 { // the queue is longer than the timeout
		if len(s.seq.fetches) > 10 {
			t.Fatalf("%d fetches are under way", len(s.seq.fetches))
		}
		q := s.questions[0]
		s.questions = s.questions[1:]
		if f, ok := q.message.(*wire.Fetch); ok {
			if asked[f.ID] {
				t.Fatalf("fetch %d was repeated, though answers kept coming", f.ID)
			}
			asked[f.ID] = true
			s.tick()
			s.tick()
			s.deliver(s.answerTo(q, s.applied))
			s.release()
			s.apply()
		}
	}
	s.want(s.replyTo(last), 1)
}

func TestFetchesThatNobodyWaitsForAreCancelled(t *testing.T) {
	r := newRig(t, noCache)
	s := r.register()
	r.deadSite = "chi"
	s.send(s.batch("INCR a"))
	first := r.questions[0].message.(*wire.Fetch).ID
	for range time.Second / TickEvery {
		r.tick()
	}
	if !slices.Contains(r.cancelled, first) {
		t.Fatalf("fetch %d went to another site, and %v were cancelled", first, r.cancelled)
	}
	r.cancelled = nil
	if r.seq.Close(); len(r.cancelled) == 0 {
		t.Fatal("the end of the term cancelled nothing")
	}
}
