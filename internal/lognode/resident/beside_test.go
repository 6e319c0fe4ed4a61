package resident

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"holdout/internal/engine"
	"holdout/internal/logpos"
)

func TestALargeEntryLeavesTheSameRecordsAsItsEffectsOneByOne(t *testing.T) {
	for _, budget := range []int64{512 << 10, ample} {
		w, serial := newWorld(t, 1, budget), newWorld(t, 2, budget)
		for _, each := range []*world{w, serial} {
			if err := each.scanAll(); err != nil {
				t.Fatal(err)
			}
		}
		for range 4 {
			for range 2 * leastEffectsBeside {
				w.randomCommand()
			}
			if w.release(0); len(w.last.Effects) < leastEffectsBeside {
				t.Fatalf("the entry has only %d effects", len(w.last.Effects))
			}
			for one := range slices.Chunk(w.last.Effects, 1) {
				serial.cache.applyNext(one, hashesOf(one))
			}
			w.verify()
		}
		keys := slices.Collect(maps.Keys(w.state))
		if budget == ample && !maps.EqualFunc(answers(w.cache, 0, 1, keys...), answers(serial.cache, 0, 1, keys...), bytes.Equal) {
			t.Error("the two caches give different answers")
		}
	}
}

// The records change their length, so that some of a key's fit its slot and some do not. Each is one number, repeated.
func TestTheLastEffectOfAnAccountCountsAndNoReaderSeesPartOfOne(t *testing.T) {
	c, dice := New(secret, ample), rand.New(rand.NewPCG(1, 0))
	c.Reset(logpos.Position{Term: 1, Index: 1})
	defer c.Reset(logpos.Position{})
	var keys []string
	for n := range 1000 {
		keys = append(keys, fmt.Sprint("a", n))
	}
	stop := make(chan struct{})
	var reader sync.WaitGroup
	defer reader.Wait()
	defer close(stop)
	reader.Go(func() {
		for {
			for key, record := range answers(c, 0, 1, keys...) {
				if !bytes.Equal(record, bytes.Repeat(record[:4], len(record)/4)) {
					t.Errorf("%s was read as %x", key, record)
				}
			}
			select {
			case <-stop:
				return
			default:
			}
		}
	})
	want := map[string][]byte{}
	for range 10 {
		effects := make([]engine.Effect, 2*leastEffectsBeside)
		for i := range effects {
			key, repeats := keys[dice.IntN(len(keys))], []int{2, 3, 4, 4, 4, 4, 4, 100}[dice.IntN(8)]
			if dice.IntN(4) == 0 {
				key = string(engine.NamespaceStream) + key
			}
			want[key] = bytes.Repeat(binary.BigEndian.AppendUint32(nil, dice.Uint32()), repeats)
			effects[i] = engine.Effect{Key: []byte(key), Value: want[key]}
		}
		c.applyNext(effects, hashesOf(effects))
		if got := answers(c, 0, 1, slices.Collect(maps.Keys(want))...); !maps.EqualFunc(got, want, bytes.Equal) {
			t.Fatalf("at %d the cache lacks the last record of some key", c.Applied())
		}
	}
}

func TestAPageThatALargeEntryOvertakesOverwritesNoAccount(t *testing.T) {
	w := newWorld(t, 1, ample)
	for range 100 {
		w.open()
	}
	w.release(0)
	for scan := w.cache.BeginScan(used); scan != nil; scan = w.cache.BeginScan(used) {
		for done := false; !done; {
			page := w.page(scan.Request(), 1<<20)
			for range leastEffectsBeside {
				w.pay("TRANSFER")
			}
			w.release(0)
			var err error
			if done, err = scan.Take(page); err != nil {
				t.Fatal(err)
			}
			w.verify()
		}
		scan.Close()
	}
}
