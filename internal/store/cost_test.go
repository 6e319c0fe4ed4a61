package store

import (
	"bytes"
	"math"
	"strings"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/lab/simtest"
	"holdout/internal/store/db"
	"holdout/internal/wire"
)

// setTo is the effect of a SET.
func setTo(t *testing.T, name string, valueBytes int) engine.Effect {
	c, err := engine.Parse([][]byte{[]byte("SET"), []byte(name), make([]byte, valueBytes)})
	if err != nil {
		t.Fatal(err)
	}
	x := engine.NewExecutor(engine.Records{}, engine.Entry{}, 0, cluster.KnownSecret)
	x.Run(c)
	return x.Finish().Effects[0]
}

func TestALargeValueIsNeitherSentNorReadForItsLength(t *testing.T) {
	simtest.Run(t, testALargeValueIsNeitherSentNorReadForItsLength)
}

func testALargeValueIsNeitherSentNorReadForItsLength(t *testing.T) {
	for _, name := range []string{"short", strings.Repeat("long", engine.MaxNameBytes/4)} {
		r := newRig(t)
		e := setTo(t, name, engine.MaxValueBytes)
		s := r.start("one/store-0")
		s.awaitFlushed(r.Add(e))

		ask := wire.Fetch{Keys: [][]byte{e.Key, e.Key}, Abridge: true, Limits: []uint32{engine.MaxValueBytes - 1, engine.MaxValueBytes}}
		if got := s.fetch(ask).Values; len(got) != 2 || schema.Omitted(e.Key, got[0]) != engine.MaxValueBytes || !bytes.Equal(got[1], e.Value) {
			t.Fatalf("got %.40q", got)
		}
		if got := s.fetch(wire.Fetch{Scan: &wire.Scan{}, Abridge: true, Heavy: true}).Values; len(got) != 1 || len(got[0]) > 100 {
			t.Fatalf("a scan got %.40q", got)
		}
		v, err := s.databases.Current().View(db.Latest)
		if err != nil {
			t.Fatal(err)
		}
		ask.Limits = nil
		if seeks, err := v.DB.Whitebox().SeeksFor(v, &ask); err != nil || seeks > 0 {
			t.Errorf("the head of %.10s was looked for on the disk; error %v", name, err)
		}
		v.Close()
	}
}

func TestHoldsAreNominatedInSlicesPastAnyNumberOfStaleOnes(t *testing.T) {
	simtest.Run(t, testHoldsAreNominatedInSlicesPastAnyNumberOfStaleOnes)
}

func testHoldsAreNominatedInSlicesPastAnyNumberOfStaleOnes(t *testing.T) {
	r := newRig(t)
	s := r.start("one/store-0")
	const stale, due = 10 * db.SliceEntries, 3 * db.SliceEntries
	var holds, deletions []engine.Effect
	for i := range stale + due {
		if holds = append(holds, idEffect(i, math.MaxInt64/2+engine.Time(i), true)); i < stale {
			deletions = append(deletions, engine.Effect{Key: holds[i].Key})
		}
	}
	s.awaitFlushed(r.Add(holds...))
	s.awaitFlushed(r.Add(deletions...))
	var sizes []int
	ask := wire.Nominate{Partitions: s.owned(), Until: math.MaxInt64, Limit: db.MaxExpiredKeys, Holds: true}
	s.databases.Current().FindExpired(ask, func(keys [][]byte) { sizes = append(sizes, len(keys)) })
	if len(sizes) != 3 || sizes[0]+sizes[1]+sizes[2] != due {
		t.Fatalf("the slices have %v holds, want %d in three", sizes, due)
	}
}
