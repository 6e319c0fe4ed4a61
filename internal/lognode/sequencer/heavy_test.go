package sequencer

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/wire"
)

func (s *stream) sendHeavy(lines ...string) *wire.Batch {
	b := s.batch(lines...)
	b.Heavy = true
	return s.send(b)
}

// withoutHeavy lets everything run its course, except that no store answers a heavy fetch.
func (r *rig) withoutHeavy() {
	for range 10 {
		r.questions = slices.DeleteFunc(r.questions, func(q answer) bool {
			f, ok := q.message.(*wire.Fetch)
			return ok && f.Heavy
		})
		r.deliver(r.takeAnswers()...)
		r.release()
		r.apply()
	}
}

func TestLightWorkWaitsForNothingOfHeavyWork(t *testing.T) {
	r := newRig(t, noCache, func(l *Limits) { l.FetchingKeys, l.AheadKeys, l.QueuedBytes = 4, 4, 3*requestOverhead })
	light, heavy := r.register(), r.register()
	var last *wire.Batch
	for range 5 {
		last = heavy.sendHeavy("DEL a b c d e f g h", "INCR n")
	}
	if r.seq.Full() {
		t.Fatal("heavy batches keep light ones out")
	}
	b := light.send(light.batch("INCR m"))
	r.withoutHeavy()
	r.want(r.replyTo(b), 1)
	r.pass(lastTimeout + TickEvery)
	r.want(r.replyTo(last), 5)
}

func TestHeavyWorkEntersTheLogASliceAtATime(t *testing.T) {
	r := newRig(t)
	light, heavy := r.register(), r.register()
	value, end := strings.Repeat("v", engine.MaxValueBytes), r.last()
	var last *wire.Batch
	for i := range 5 {
		last = heavy.sendHeavy(fmt.Sprint("SET k", i, " ", value))
	}
	r.fetch()
	b := light.send(light.batch("SET k v"))
	r.fetch()
	if r.release(); r.last() != end+2 || r.replyTo(b).Kind != engine.KindStatus {
		t.Fatalf("%d entries are on their way to the stores, want a heavy one and a light one", r.last()-end)
	}
	r.settle()
	r.replyTo(last)
}

func TestNoValueIsFetchedToDeleteOrExpireIt(t *testing.T) {
	s := newRig(t, noCache).register()
	s.storeLimit = 1000 // or it refuses
	value := strings.Repeat("v", 10_000)
	s.do("MSET a "+value+" b "+value, "SET c "+value+" PX 100")
	s.send(s.batch("DEL a b"))
	for end := s.now + time.Second; s.now < end; s.tick() {
		answers := s.takeAnswers()
		for _, a := range answers {
			if f, ok := a.message.(*wire.Fetched); ok && (f.TooLarge || slices.ContainsFunc(f.Values, func(v []byte) bool { return len(v) > 100 })) {
				t.Fatal("a value was asked for")
			}
		}
		s.deliver(answers...)
		s.release()
		s.apply()
	}
	for _, key := range []string{"ka", "kb", "kc"} {
		if e := s.stateAt(s.last())[key]; len(e.Value) > 100 {
			t.Errorf("%s is still there", key)
		}
	}
}

func TestHoldsExpireWhileTheSweepOfKeysIsStuck(t *testing.T) {
	s := newRig(t, noCache).register()
	s.do("OPEN alice 100", "OPEN bob 0", "HOLD h alice bob 100 EX 1")
	for i := range 20 {
		s.do(fmt.Sprint("SET k", i, " v PX 100"))
	}
	for end := s.now + 2*time.Second; s.now < end; s.tick() {
		s.withoutHeavy()
	}
	b := s.send(s.batch("BALANCE alice"))
	s.withoutHeavy()
	s.want(s.replyTo(b).Items[0].Items[0], 100)
}

// Only the store's search and the last slice's way through the log may be waited for, and not each slice's.
func TestSlicesOfHoldsFollowEachOtherAtTheirPace(t *testing.T) {
	const slices, each = 20, 10
	s := newRig(t, noCache, func(l *Limits) { l.HoldsPerSecond = 2 * slices * each * 4 }).register() // of two stores, in a quarter of a second
	s.do("OPEN alice 0 UNLIMITED", "OPEN bob 0")
	var ids [][]byte
	for i := range slices * each {
		s.do(fmt.Sprint("HOLD h", i, " alice bob 1 EX 1"))
		ids = append(ids, fmt.Appendf(nil, "%ch%d", engine.NamespaceID, i))
	}
	s.now += 2 * time.Second
	s.tick()
	s.questions = nil
	for i := range slices {
		s.deliver(answer{"chi/store-0", &wire.Nominees{Keys: ids[i*each:][:each], Holds: true, More: true}})
	}
	released := func() (n int) {
		state := s.stateAt(s.last())
		for _, id := range ids {
			if state[string(id)].Due == 0 {
				n++
			}
		}
		return n
	}
	if s.fetch(); released() == 0 || released() > len(ids)/4 {
		t.Fatalf("%d of %d were released at once", released(), len(ids))
	}
	for range 250 * time.Millisecond / TickEvery {
		s.tick()
		s.fetch()
	}
	if released() != len(ids) {
		t.Fatalf("%d of %d were released in time", released(), len(ids))
	}
}
