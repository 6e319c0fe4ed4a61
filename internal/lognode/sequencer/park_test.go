package sequencer

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/format"
	"holdout/internal/wire"
)

// stall is a stream whose leader has one store that answers and one that has stalled.
type stall struct {
	*stream
	stalled cluster.Process
	owed    []answer // what the stalled store has been asked
}

func newStall(t *testing.T, tune ...func(*Limits)) *stall {
	r := newRig(t, tune...)
	r.active = format.Oldest
	s := &stall{stream: r.register()}
	s.pass(2 * nominateEvery) // no hold is overdue
	s.do("SET warm 1")
	s.stalled = s.conditions().Routes.StoreOfKey(s.streamKey())
	for _, store := range s.conditions().Routes.Stores { // a new leader must be able to fetch the stream's record
		if store != s.stalled {
			s.stalled = store
			break
		}
	}
	return s
}

func (s *stall) streamKey() []byte { return engine.Batch{Stream: s.id}.Prepare(s.seq.secret).Keys()[0] }

// name finds a name in a namespace that is on the stalled store, or on the other.
func (s *stall) name(namespace byte, prefix string, stalled bool) string {
	for i := 0; ; i++ {
		name := fmt.Sprint(prefix, i)
		if (s.conditions().Routes.StoreOfKey(append([]byte{namespace}, name...)) == s.stalled) == stalled {
			return name
		}
	}
}

// expand replaces the words "slow" and "fast", with any suffix, by client keys on those stores.
func (s *stall) expand(line string) string {
	words := strings.Fields(line)
	for i, word := range words {
		if slow := strings.HasPrefix(word, "slow"); slow || strings.HasPrefix(word, "fast") {
			words[i] = s.name(engine.NamespaceKey, word+"-", slow)
		}
	}
	return strings.Join(words, " ")
}

// chained numbers a batch of lines such as "a: INCR slow", where the letter is the connection.
func (s *stall) chained(lines ...string) *wire.Batch {
	b := s.batch()
	for _, line := range lines {
		b.Commands = append(b.Commands, s.parse(s.expand(line[2:])).Chained(uint64(line[0])))
	}
	return b
}

// wait lets ParkAfter pass, and all happen that does not need the stalled store.
func (s *stall) wait() {
	for again := true; again; again = len(s.questions) > 0 {
		for len(s.questions) > 0 {
			q := s.questions[0]
			if s.questions = s.questions[1:]; q.to == s.stalled {
				s.owed = append(s.owed, q)
			} else {
				s.deliver(s.answerTo(q, s.applied))
			}
		}
		s.now += s.limits.ParkAfter
		s.step()
		s.release()
	}
}

func (s *stall) recover() {
	s.questions, s.owed = append(s.owed, s.questions...), nil
	s.settle()
}

// expect compares the last answer to a batch with a list such as "1 parked deferred".
func (s *stall) expect(b *wire.Batch, want string) {
	s.t.Helper()
	var got []string
	if answers := s.answersTo(b); len(answers) > 0 {
		last := answers[len(answers)-1]
		if last.Forgotten {
			got = append(got, "forgotten")
		}
		for _, reply := range last.Replies {
			code, _, _ := strings.Cut(string(reply.Text), " ")
			special := map[engine.Kind]string{engine.KindInteger: fmt.Sprint(reply.Int), engine.KindParked: "parked", engine.KindDeferred: "deferred"}
			got = append(got, code+special[reply.Kind])
		}
	}
	if strings.Join(got, " ") != want {
		s.t.Fatalf("batch %d is answered %q, want %q", b.Number, got, want)
	}
}

func (r *rig) wantNothingCharged() {
	r.t.Helper()
	if s := r.seq; len(s.queues) != 0 || s.queuedBytes != 0 || s.fetchedBytes != 0 || s.fetchingKeys != 0 || s.parkedKeys != 0 || s.aheadKeys != 0 {
		r.t.Fatalf("%d queues are left, with %d bytes queued and %d fetched, and %d keys fetching, %d parked and %d ahead",
			len(s.queues), s.queuedBytes, s.fetchedBytes, s.fetchingKeys, s.parkedKeys, s.aheadKeys)
	}
}

func TestOnlyItsOwnConnectionWaitsForAParkedCommand(t *testing.T) {
	s := newStall(t)
	first := s.send(s.chained("a: INCR fast", "a: INCR slow", "a: INCR fast", "b: INCR fast"))
	second := s.send(s.chained("a: INCR fast", "b: INCR fast"))
	s.wait()
	s.expect(first, "1 parked parked 2")
	s.expect(second, "parked 3")

	s.recover() // the gateway sends nothing again
	s.expect(first, "1 1 4 2")
	s.expect(second, "5 3")
	s.wantNothingCharged()
}

func TestABatchRunsWholeIfItsRecordsComeInTime(t *testing.T) {
	s := newStall(t)
	b := s.send(s.chained("a: INCR warm", "b: INCR slow"))
	if at := s.seq.WakeAt(); at != s.now+s.limits.ParkAfter {
		t.Fatalf("at %v the sequencer asks for a step at %v", s.now, at)
	}
	s.now += s.limits.ParkAfter - 1
	s.step()
	s.settle()
	if s.expect(b, "2 1"); len(s.answersTo(b)) != 1 || s.seq.WakeAt() != 0 {
		t.Fatalf("it had %d answers, and a step is due at %v", len(s.answersTo(b)), s.seq.WakeAt())
	}
}

func TestAnEntryThatHasGatheredTakesEveryReadyCommand(t *testing.T) {
	s := newStall(t)
	s.gathering = true
	first, second := s.send(s.chained("a: INCR warm")), s.send(s.chained("b: INCR slow", "c: INCR warm"))
	end := s.last()
	s.gathering = false // and no time has passed
	s.step()
	s.release()
	s.expect(first, "2")
	if s.expect(second, "parked 3"); s.last() != end+1 {
		t.Fatalf("that took %d entries", s.last()-end)
	}
}

func TestABatchWaitsWholeWhileItsEntryGathersButNotForEver(t *testing.T) {
	for waited, parts := range map[time.Duration]uint64{longestGathering: 0, longestGathering + time.Millisecond: 1} {
		s := newStall(t)
		s.gathering = true
		b := s.send(s.chained("a: INCR slow", "b: INCR warm"))
		s.now += waited
		s.step()
		s.questions, s.owed = nil, s.questions
		s.recover()
		s.gathering = false
		s.step()
		s.settle()
		if s.expect(b, "1 2"); s.seq.ParkedBatches() != parts {
			t.Errorf("after %v, %d batches have been parked", waited, s.seq.ParkedBatches())
		}
	}
}

func TestNothingIsLoggedWhileNoCommandCanRun(t *testing.T) {
	s := newStall(t)
	end := s.last()
	first := s.send(s.chained("a: INCR slow", "b: INCR slow"))
	if s.wait(); s.last() != end {
		t.Fatal("an entry was made in which nothing ran")
	}
	second := s.send(s.chained("c: INCR warm"))
	s.wait()
	s.expect(first, "parked parked")
	s.expect(second, "2")
}

func TestNothingIsParkedOutsideAChain(t *testing.T) {
	s := newStall(t)
	b := s.chained("a: INCR slow", "b: INCR warm")
	b.Commands[1] = b.Commands[1].Chained(0)
	s.send(b)
	s.wait()
	s.wantUnanswered(b, "in part")
	s.recover()
	s.expect(b, "1 2")
}

func TestANewLeaderRunsOnlyTheRestOfABatch(t *testing.T) {
	s := newStall(t)
	first := s.send(s.chained("a: INCR slow", "b: INCR fast", "a: INCR fast"))
	second := s.send(s.chained("b: INCR fast"))
	s.wait()
	s.expect(second, "2")

	s.elect(s.last())
	third := s.send(s.chained("a: INCR fast")) // the first is lost on its way to the new leader
	s.wait()
	s.wantUnanswered(third, "though it follows a command that the leader has not been sent")

	s.send(first)
	s.send(third)
	s.wait()
	s.expect(third, "parked")
	s.recover()
	s.expect(first, "1 1 3")
	s.expect(third, "4")
	s.wantNothingCharged()
}

// The client was told UNKNOWN, and has sent another command. The first may run before it or never.
func TestACommandThatWasGivenUpNeverFollowsALaterOne(t *testing.T) {
	s := newStall(t)
	first := s.send(s.chained("a: INCR slow", "b: INCR fast"))
	s.wait()
	s.elect(s.last())
	s.send(&wire.Batch{Stream: first.Stream, Number: first.Number})
	second := s.send(s.chained("a: INCR fast"))
	s.wait()
	s.expect(first, "UNAVAILABLE 1")
	s.expect(second, "2")

	s.send(first) // a copy that was held up on its way
	s.recover()
	s.expect(first, "UNAVAILABLE 1")
	s.want(s.do(s.expand("EXISTS slow")), 0)
}

func TestAParkedCommandDiesWithItsStream(t *testing.T) {
	s := newStall(t)
	first := s.send(s.chained("a: INCR slow", "b: INCR fast"))
	for range 8 { // later batches do not keep the stream alive
		s.wait()
		s.wallOffset += engine.Time(engine.StreamLife / 10)
		s.send(s.chained("b: INCR fast"))
	}
	s.recover()
	s.expect(first, "forgotten")
	s.want(s.register().do(s.expand("EXISTS slow")), 0)
	s.wantNothingCharged()
}

// The gateway will send them again, so the copies that are parked behind it must not run.
func TestAParkedCommandThatIsDeferredStopsItsChain(t *testing.T) {
	s := newStall(t)
	s.do(s.expand("SET slow " + strings.Repeat("v", 1000)))
	s.elect(s.last())
	first := s.chained("a: GETDEL slow", "b: INCR fast")
	first.Commands[0] = first.Commands[0].Limited(1)
	s.send(first)
	second := s.send(s.chained("a: INCR fast", "b: INCR fast"))
	s.wait()
	s.expect(second, "parked 2")
	s.recover()
	s.expect(first, "deferred 1")
	s.expect(second, "deferred 2")
}

func TestAHoldThatIsMadeMeanwhileDoesNotMakeItsCaptureWaitForAnotherStore(t *testing.T) {
	s := newStall(t)
	payer, payee, id := s.name(engine.NamespaceAccount, "a", false), s.name(engine.NamespaceAccount, "b", false), s.name(engine.NamespaceID, "h", false)
	s.do("OPEN "+payer+" 100", "OPEN "+payee+" 0")
	s.elect(s.last())
	s.send(s.chained(fmt.Sprintf("a: HOLD %s %s %s 30", id, payer, payee)))
	second := s.send(s.chained("a: CAPTURE "+id, "b: INCR slow"))
	s.wait()
	s.expect(second, "30 parked")
}

func TestAPartRefusesWhatIsDisputed(t *testing.T) {
	s := newStall(t)
	key := append([]byte{engine.NamespaceKey}, s.expand("fast")...)
	s.cluster.SetRuling(cluster.PartitionOf(s.cluster.HashSecret, key), cluster.Ruling{Disputed: true})
	s.table.Follow(s.cluster)
	b := s.send(s.chained("a: INCR slow", "b: INCR fast"))
	s.wait()
	s.expect(b, "parked UNAVAILABLE")
}

func TestAStalledStoreDoesNotUseUpTheRoomForFetches(t *testing.T) {
	s := newStall(t, func(l *Limits) { l.FetchingKeys, l.AheadKeys, l.ParkedKeys = 4, 8, 30 })
	var batches []*wire.Batch
	for i := range 40 {
		batches = append(batches, s.send(s.chained(fmt.Sprint("a: INCR slow", i), fmt.Sprint("b: INCR fast", i))))
		s.wait()
	}
	s.expect(batches[29], "parked 1")
	s.wantUnanswered(batches[30], "though too much was parked")
	if len(s.owed) > 30+4+1 {
		t.Fatalf("the stalled store was sent %d fetches", len(s.owed))
	}
	s.recover()
	s.expect(batches[39], "1 1")
	s.wantNothingCharged()
}

func TestParkedBatchesFillTheQueue(t *testing.T) {
	s := newStall(t, func(l *Limits) { l.QueuedBytes = 5 * requestOverhead })
	for i := 0; !s.seq.Full(); i++ {
		s.send(s.chained("a: INCR slow", "b: INCR warm"))
		if s.wait(); i == 5 {
			t.Fatal("parked batches are not charged for")
		}
	}
	s.recover()
	s.wantNothingCharged()
}

// Each part records all the replies so far, which would cost the square of the batch's size.
func TestABatchWithLargeRepliesRunsInTwoParts(t *testing.T) {
	s := newStall(t, func(l *Limits) { l.RewrittenBytes = 1000 })
	s.do("SET long " + strings.Repeat("v", 1000))
	lines := []string{"z: GET long"}
	for i := range 8 {
		lines = append(lines, fmt.Sprintf("%c: INCR slow%d", 'a'+i, i))
	}
	b := s.send(s.chained(lines...))
	s.wait()
	whole := s.answerTo(s.owed[slices.IndexFunc(s.owed, func(q answer) bool { _, ok := q.message.(*wire.Fetch); return ok })], s.applied).message.(*wire.Fetched)
	for slot, value := range whole.Values {
		s.deliver(answer{"ash/store-0", &wire.Fetched{ID: whole.ID, At: whole.At, Slots: []uint32{uint32(slot)}, Values: [][]byte{value}}})
		s.now += time.Millisecond
		s.wait()
	}
	if s.want(s.replyTo(b), 1); len(s.answersTo(b)) != 2 {
		t.Fatalf("it ran in %d parts", len(s.answersTo(b)))
	}
}

// answerOwed has the stalled store answer those fetches that ask for a key.
func (s *stall) answerOwed(word string) {
	key := string(engine.NamespaceKey) + s.expand(word)
	s.owed = slices.DeleteFunc(s.owed, func(q answer) bool {
		f, ok := q.message.(*wire.Fetch)
		if ok = ok && slices.ContainsFunc(f.Keys, func(k []byte) bool { return string(k) == key }); ok {
			s.deliver(s.answerTo(q, s.applied))
		}
		return ok
	})
}

func TestAChainResumesWhileAnOlderOneIsStillParked(t *testing.T) {
	s := newStall(t)
	var batches []*wire.Batch
	for _, line := range []string{"a: INCR slow1", "b: INCR slow2", "b: INCR warm", "b: INCR warm"} {
		batches = append(batches, s.send(s.chained(line)))
		s.wait()
	}
	s.answerOwed("slow2")
	s.release()
	s.expect(batches[0], "parked")
	s.expect(batches[3], "3")
}

// The overlay must keep what was written since its fetch, or a slow store's answer would be useless whenever it came.
func TestAParkedCommandFetchesOnlyOnce(t *testing.T) {
	s := newStall(t)
	b := s.send(s.chained("a: INCR slow", "b: INCR warm"))
	s.wait()
	s.seq.limits.CachedBytes = 0
	s.apply()
	s.tick()
	s.answerOwed("slow")
	s.release()
	s.expect(b, "1 2")
}
