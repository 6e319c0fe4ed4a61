package sequencer

import (
	"fmt"
	"holdout/internal/logpos"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/format"
	"holdout/internal/wire"
)

func TestRepliesWaitForRelease(t *testing.T) {
	s := newRig(t).register()
	b := s.send(s.batch("INCR n"))
	s.fetch()
	s.send(b) // a repeat has no effects of its own, and must wait all the same
	s.fetch()
	s.tick()
	s.wantUnanswered(b, "before its entry was released")

	s.release()
	if answers := s.answersTo(b); len(answers) != 2 {
		t.Fatalf("a batch and its repeat got %d answers", len(answers))
	}
	s.want(s.replyTo(b), 1)
	s.want(s.do("INCR n"), 2)
}

func TestForgottenStreamNeverExecutes(t *testing.T) {
	r := newRig(t)
	old := r.register()
	r.wallOffset += engine.Time(2 * engine.StreamLife)
	r.pass(time.Second)

	b := r.send(old.batch("INCR n"))
	r.fetch()
	r.wantUnanswered(b, "by a leader that had not shown that it still leads")
	r.release()
	if !r.answersTo(b)[0].Forgotten {
		t.Fatal("an idle stream was not forgotten")
	}
	r.want(r.register().do("INCR n"), 1)
}

func TestBatchesExecuteInStreamOrder(t *testing.T) {
	s := newRig(t).register()
	first, second, third := s.batch("INCRBY n 1"), s.batch("SET n 10"), s.batch("INCRBY n 5")

	s.send(third)
	s.settle()
	s.wantUnanswered(third, "though those before it were lost")

	s.send(first)
	s.send(third)
	s.send(second) // it needs no fetch, so it is ready before the first
	s.settle()
	s.want(s.replyTo(first), 1)
	s.want(s.replyTo(third), 15)
}

func TestOverlayOutranksAnOlderFetch(t *testing.T) {
	r := newRig(t, noCache)
	slow, fast := r.register(), r.register()
	b := r.send(slow.batch("INCR n"))
	late := r.takeAnswers()
	fast.do("INCR n")
	r.pass(2 * TickEvery) // the stores have the write, so only the waiting batch keeps it in the overlay

	r.deliver(late...)
	r.release()
	r.want(r.replyTo(b), 2)
}

func TestFetchFromBelowTheOverlayIsNotUsed(t *testing.T) {
	r := newRig(t, noCache, func(l *Limits) { l.OverlayBytes = 1 })
	slow, fast := r.register(), r.register()
	b := r.send(slow.batch("INCR n"))
	late := r.takeAnswers()
	fast.do("INCR n")
	if r.seq.overlay.values.Len() > 0 {
		t.Fatal("a full overlay kept what the stores have")
	}

	r.deliver(late...)
	r.settle()
	r.want(r.replyTo(b), 2)
}

func TestFetchFromBeforeTheAskedPositionIsNotUsed(t *testing.T) {
	s := newRig(t, noCache).register()
	before := s.applied
	s.do("INCR n")
	s.pass(2 * TickEvery)

	b := s.send(s.batch("INCR n"))
	for _, q := range slices.Clone(s.questions) {
		s.deliver(s.answerTo(q, before))
	}
	s.questions = nil
	s.pass(2 * TickEvery)
	s.want(s.replyTo(b), 2)
}

func TestFetchFromALaterTermIsNotUsed(t *testing.T) {
	s := newRig(t, noCache).register()
	s.do("INCR n")
	s.pass(2 * TickEvery)

	b := s.send(s.batch("INCR n"))
	for _, a := range s.takeAnswers() {
		if f, ok := a.message.(*wire.Fetched); ok { // a successor has deleted everything
			f.At, f.Term, f.Values = f.At+1, s.seq.term+1, make([][]byte, len(f.Values))
		}
		s.deliver(a)
	}
	s.pass(2 * TickEvery)
	s.want(s.replyTo(b), 2)
}

func TestRefusedEntryKeepsItsPlace(t *testing.T) {
	s := newRig(t).register()
	s.refusing = true
	first := s.send(s.batch("INCR n"))
	s.fetch()
	second := s.send(s.batch("INCR n"))
	s.pass(4 * TickEvery)
	s.wantUnanswered(first, "though it is not in the log")

	s.refusing = false
	s.pass(TickEvery)
	s.want(s.replyTo(first), 1)
	s.want(s.replyTo(second), 2)
}

func TestNewLeaderGoesOnFromItsLog(t *testing.T) {
	s := newRig(t).register()
	kept := s.send(s.batch("INCRBY n 1"))
	s.fetch()
	keptAt := s.last()
	lost := s.send(s.batch("INCRBY n 10"))
	s.fetch()

	s.elect(keptAt) // the stores have neither batch
	s.send(kept)
	s.send(lost)
	s.settle()
	s.want(s.replyTo(kept), 1)
	s.want(s.replyTo(lost), 11)
	if writes := s.seq.ReleasedWrites(); writes != 2 {
		t.Fatalf("%d writes are counted, want 2", writes)
	}
}

func TestPrefetchDoesNotWaitForTheLease(t *testing.T) {
	s := newRig(t).register()
	s.elect(s.last())
	s.unleased = true
	end := s.last()
	b := s.send(s.batch("INCR n"))
	s.fetch()
	s.tick()
	if s.last() != end {
		t.Fatal("an entry was proposed without the lease")
	}

	s.unleased = false
	s.step()
	s.release() // with no further answer from a store
	s.want(s.replyTo(b), 1)
}

func TestHoldMadeDuringAPrefetchNeedsAnotherRound(t *testing.T) {
	r := newRig(t, noCache)
	payer, payee := r.register(), r.register()
	payer.do("OPEN alice 100", "OPEN bob 7")
	r.pass(2 * TickEvery)

	capture := r.send(payee.batch("CAPTURE h", "BALANCE alice"))
	unknown := r.takeAnswers()
	payer.do("HOLD h alice bob 30")
	r.deliver(unknown...)
	r.wantUnanswered(capture, "without bob's account")
	r.settle()
	r.want(r.answersTo(capture)[0].Replies[0], 30)
	r.want(payer.do("BALANCE bob").Items[0].Items[0], 37)
}

func TestTimeTicksAndNeverGoesBack(t *testing.T) {
	r := newRig(t)
	r.pass(time.Second)
	if ticks := len(r.log); ticks < int(time.Second/TickEvery) {
		t.Fatalf("an idle second made %d entries", ticks)
	}
	r.wallOffset = -engine.Time(time.Hour)
	r.pass(2 * TickEvery) // the rig fails on an entry whose time goes back
	r.elect(r.last())
	r.pass(2 * TickEvery)
}

func TestEntriesAreOfTheActiveFormatAndNotTheNewest(t *testing.T) {
	format.Newest++
	defer func() { format.Newest-- }()
	r := newRig(t)
	for _, r.active = range []format.Version{format.Oldest, format.Newest} {
		if r.pass(2 * TickEvery); r.stamped != r.active {
			t.Errorf("an entry of format %d while %d was active", r.stamped, r.active)
		}
	}
}

func TestExpiredHoldIsReleasedWithinASecond(t *testing.T) {
	s := newRig(t).register()
	s.do("OPEN alice 100", "OPEN bob 0", "HOLD h alice bob 30 EX 2")
	s.pass(2*time.Second - 2*TickEvery)
	s.want(s.do("BALANCE alice").Items[0].Items[0], 70)

	expiry := s.now + 2*TickEvery
	for len(s.questions) == 0 && s.now < expiry+time.Second {
		s.tick()
	}
	s.questions = nil // the next question is lost
	s.pass(expiry + time.Second - nominateEvery - 2*TickEvery - s.now)
	s.want(s.do("BALANCE alice").Items[0].Items[0], 100)
}

func TestNominationsAreChecked(t *testing.T) {
	s := newRig(t).register()
	s.do("SET k 1 PX 1")
	s.now += time.Second
	s.tick()
	s.questions = nil
	s.pass(TickEvery)
	s.now += time.Second
	s.tick()
	stale := s.takeAnswers()
	if !slices.ContainsFunc(stale, func(a answer) bool { return len(a.message.(*wire.Nominees).Keys) > 0 }) {
		t.Fatal("the expired key was not nominated")
	}
	for _, a := range stale { // after so long a gap, commands wait to hear of holds
		if a.message.(*wire.Nominees).Holds {
			s.deliver(a)
		}
	}

	s.do("SET k 5")
	s.deliver(stale...)
	s.settle()
	s.want(s.do("INCR k"), 6)
}

func TestWatchNoticesSetAndDeleteAcrossAFailover(t *testing.T) {
	s := newRig(t).register()
	since := engine.Time(s.do("WATCH k").Int)
	s.elect(s.last())
	s.wallOffset = -engine.Time(time.Minute)
	s.do("SET k 1", "DEL k")
	s.elect(s.last())

	b := s.batch()
	b.Commands = []engine.Command{engine.Transaction([]engine.Command{s.parse("INCR n")}, []engine.Watch{{Key: []byte("k"), Since: since}})}
	s.send(b)
	s.settle()
	if reply := s.replyTo(b); reply.Kind != engine.KindNilArray {
		t.Fatalf("EXEC ran: %+v", reply)
	}
}

// Three gateways count up shared keys, while everything is lost, repeated, late
// and out of order. If each batch ran once on the true state, the replies for a
// key are exactly 1 to n.
func TestEachBatchExecutesOnceUnderChaos(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runChaos(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func runChaos(t *testing.T, random *rand.Rand) {
	r := newRig(t, noCache, func(l *Limits) { l.OverlayBytes, l.EntryBytes = 1+random.IntN(4000), 1+random.IntN(300) })
	streams := []*stream{r.register(), r.register(), r.register()}
	var batches []*wire.Batch
	var keys []int
	var underWay []answer
	resend := func() {
		for _, b := range batches {
			if len(r.answersTo(b)) == 0 {
				r.send(b)
			}
		}
	}
	between := func(lo, hi logpos.Index) logpos.Index { return lo + logpos.Index(random.IntN(int(hi-lo)+1)) }
	for range 400 {
		switch roll := random.IntN(100); {
		case roll < 15:
			keys = append(keys, random.IntN(5))
			batches = append(batches, streams[random.IntN(3)].batch(fmt.Sprint("INCR ", keys[len(keys)-1])))
			r.send(batches[len(batches)-1])
		case roll < 30:
			underWay = append(underWay, r.takeAnswers()...)
		case roll < 60 && len(underWay) > 0:
			i := random.IntN(len(underWay))
			r.deliver(underWay[i])
			underWay = slices.Delete(underWay, i, i+min(1, random.IntN(10)))
		case roll < 70:
			r.released = between(r.released, r.last())
		case roll < 80:
			r.applied = between(r.applied, r.released)
		case roll < 90:
			r.tick()
		case roll < 94:
			resend()
		case roll < 96:
			r.questions = nil
		case roll < 98:
			r.refusing = !r.refusing
		default:
			r.elect(between(r.released, r.last()))
		}
	}
	r.refusing = false
	r.pass(2 * lastTimeout)
	resend()
	r.settle()
	checkCounts(r, batches, keys)
}

func checkCounts(r *rig, batches []*wire.Batch, keys []int) {
	counts := map[int][]int64{}
	for i, b := range batches {
		for _, m := range r.answersTo(b) {
			r.want(m.Replies[0], r.replyTo(b).Int)
		}
		counts[keys[i]] = append(counts[keys[i]], r.replyTo(b).Int)
	}
	for key, seen := range counts {
		slices.Sort(seen)
		for i, n := range seen {
			if n != int64(i+1) {
				r.t.Fatalf("the replies for key %d are %v", key, seen)
			}
		}
	}
}
