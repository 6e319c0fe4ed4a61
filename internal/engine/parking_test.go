package engine

import (
	"slices"
	"strings"
	"testing"

	"holdout/internal/engine/command"
	"holdout/internal/engine/schema"
)

// parkingStream offers the batches of one stream to an executor that parks.
type parkingStream struct {
	*world
	id      StreamID
	parking Parking
}

func newParkingStream(t *testing.T) *parkingStream {
	w := newWorld(t)
	return &parkingStream{world: w, id: w.x.Register()}
}

// batch takes lines such as "a: INCR n", where the letter is the chain.
func (s *parkingStream) batch(number, confirmed uint64, lines ...string) Batch {
	b := Batch{Stream: s.id, Number: number, Confirmed: confirmed}
	for _, line := range lines {
		b.Commands = append(b.Commands, mustParse(s.t, line[3:]).Limited(1).Chained(uint64(line[0])))
	}
	return b
}

// part runs a part in which all commands are ready but the lacking ones, and checks the kinds of its replies.
func (s *parkingStream) part(b Batch, lacking []int, want Outcome, kinds ...Kind) {
	s.t.Helper()
	s.fetch(func() [][]byte { return MissingForBatch(b, s.x) })
	recorded, outcome := s.x.RunPart(b, &s.parking, func(index int) bool { return !slices.Contains(lacking, index) })
	replies := recorded.Decode()
	if outcome != want || !slices.EqualFunc(replies, kinds, func(r Reply, kind Kind) bool { return r.Kind == kind }) {
		s.t.Fatalf("batch %d: outcome %d with %+v, want %d with the kinds %v", b.Number, outcome, replies, want, kinds)
	}
	s.commit()
}

// A gateway confirms nothing beyond a parked batch, and sends each deferred command again in a new chain.
func TestDeferralsBehindAParkedBatchDoNotStallTheStream(t *testing.T) {
	s := newParkingStream(t)
	s.part(s.batch(1, 0, "z: SET long "+strings.Repeat("v", 1000)), nil, Ran, KindStatus)
	parked := s.batch(2, 1, "a: INCR n")
	s.part(parked, []int{0}, Parked, KindParked)
	deferred, number := mustParse(t, "GETDEL long").Limited(1), uint64(3)
	for sent := 0; sent < command.MaxStops+2*MaxBatchCommands; number++ {
		b, want := s.batch(number, 1), KindDeferred
		if sent >= command.MaxStops {
			want = KindError
		}
		for ; len(b.Commands) < MaxBatchCommands; sent++ {
			b.Commands = append(b.Commands, deferred.Chained(uint64(1000+sent)))
		}
		s.part(b, nil, Ran, slices.Repeat([]Kind{want}, MaxBatchCommands)...)
	}
	s.part(s.batch(number, 1, "b: INCR n"), nil, Ran, KindInteger)
	s.part(parked, nil, Ran, KindInteger)
	s.part(s.batch(number+1, 1, "b: INCR n"), nil, Ran, KindInteger)
	s.part(s.batch(number+2, number+1, "b: GETDEL long"), nil, Ran, KindDeferred)
	s.expect("EXISTS long", "1")
}

// The third batch confirms the deferral, but the second is older than that, and its command has been sent anew.
func TestAStopOutlastsTheParkedCommandsOfItsChain(t *testing.T) {
	s := newParkingStream(t)
	s.part(s.batch(1, 0, "z: SET long "+strings.Repeat("v", 1000)), nil, Ran, KindStatus)
	first, second := s.batch(2, 1, "a: GETDEL long"), s.batch(3, 1, "a: INCR n")
	s.part(first, []int{0}, Parked, KindParked)
	s.part(second, nil, Parked, KindParked)
	s.part(first, nil, Ran, KindDeferred)
	s.part(s.batch(4, 2, "b: INCR n"), nil, Ran, KindInteger)
	s.part(second, nil, Ran, KindDeferred)

	s.part(s.batch(5, 4, "b: INCR n"), nil, Ran, KindInteger)
	if record := schema.DecodeStream(nil, s.stored[string(schema.StreamKey(s.id))].Value); len(record.Stops)+len(record.Unfinished) > 0 {
		t.Errorf("the stream's record is still %+v", record)
	}
}

func TestAnUnfinishedBatchCannotBeConfirmed(t *testing.T) {
	s := newParkingStream(t)
	first := s.batch(1, 0, "a: INCR n", "b: INCR n")
	s.part(first, []int{0}, Parked, KindParked, KindInteger)
	s.part(s.batch(2, 1, "b: INCR n"), nil, Ran, KindInteger)
	s.part(first, []int{0}, Parked)
	s.part(first, nil, Ran, KindInteger, KindInteger)
}

// Only a gateway that breaks the protocol sends these, and they must not run behind the back of the Parking.
func TestNothingRunsWholeBesideParkedCommands(t *testing.T) {
	s := newParkingStream(t)
	first, second := s.batch(1, 0, "a: INCR n"), s.batch(2, 0, "a: INCR n")
	s.part(first, []int{0}, Parked, KindParked)
	for _, b := range []Batch{first, second} {
		if _, outcome := s.runBatch(b); outcome != Early {
			t.Errorf("RunBatch gave outcome %d for batch %d", outcome, b.Number)
		}
	}
	second.Commands[0] = second.Commands[0].Chained(0)
	s.part(second, nil, Early)
}

func TestAStreamsUnfinishedBatchesMustBeAmongItsUnconfirmed(t *testing.T) {
	w, key := newWorld(t), schema.StreamKey(1)
	for _, c := range []struct {
		unfinished []uint64
		sound      bool
	}{{[]uint64{4, 5, 300}, true}, {[]uint64{3}, false}, {[]uint64{301}, false}, {[]uint64{5, 5}, false}, {[]uint64{6, 5}, false}} {
		w.x.putStream(key, schema.Stream{Confirmed: 3, Last: 300, Unfinished: c.unfinished})
		if record := w.x.read(key); schema.Sound(key, record) != c.sound || !slices.Equal(schema.DecodeStream(key, record).Unfinished, c.unfinished) {
			t.Errorf("with %v unfinished, the record is %x, and sound: %v", c.unfinished, record, !c.sound)
		}
	}
}
