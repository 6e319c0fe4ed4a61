package resident

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"

	"holdout/internal/logpos"
)

// verifyRead reads keys as a client would. Each must be answered rightly or left to the stores, and at no other position.
func (w *world) verifyRead(names []string) {
	w.t.Helper()
	var keys [][]byte
	for _, name := range names {
		keys = append(keys, []byte(name))
	}
	at := w.last.Position
	answer, others := w.cache.ReadAccounts(keys, at)
	for i, slot := range answer.Slots {
		if want := w.state[names[slot]]; !bytes.Equal(answer.Values[i], want) || answer.At != at.Index || answer.Times != w.last.Times {
			w.t.Fatalf("a read at %v gives %x under %.20q as of %d, and the store has %x", at, answer.Values[i], names[slot], answer.At, want)
		}
	}
	places := slices.Concat(answer.Slots, others)
	if slices.Sort(places); len(places) != len(keys) || len(slices.Compact(places)) != len(keys) || !slices.IsSorted(others) {
		w.t.Fatalf("of %d keys, %v are answered and %v are left", len(keys), answer.Slots, others)
	}
	for _, other := range []logpos.Position{{Term: at.Term, Index: at.Index - 1}, {Term: at.Term, Index: at.Index + 1}, {Term: at.Term + 1, Index: at.Index}} {
		if answer, _ := w.cache.ReadAccounts(keys, other); len(answer.Slots) > 0 {
			w.t.Fatalf("a cache at %v answers a read at %v", at, other)
		}
	}
}

// Each entry changes more accounts than one hold of the lock does, and each read has more.
func TestAReadNeverShowsPartOfAnEntry(t *testing.T) {
	const accounts, entries = 4 * keysPerLock, 50
	w := newWorld(t, 1, ample)
	var keys [][]byte
	for i := range accounts {
		w.run("OPEN n%d 1000", i)
		keys = append(keys, fmt.Appendf(nil, "an%d", i))
	}
	w.release(0)
	type seen struct {
		at     logpos.Index
		slot   uint32
		record string
	}
	all, stop := map[seen]bool{}, make(chan struct{})
	var reader sync.WaitGroup
	reader.Go(func() {
		for stopped := false; !stopped; {
			select {
			case <-stop:
				stopped = true
			default:
			}
			answer, _ := w.cache.ReadAccounts(keys, w.cache.Position())
			for i, slot := range answer.Slots {
				all[seen{answer.At, slot, string(answer.Values[i])}] = true
			}
		}
	})
	written := map[seen]bool{}
	for entry := range entries + 1 {
		for i := 0; i < accounts && entry > 0; i += 2 {
			w.run("TRANSFER t%d-%d n%[2]d n%d 1", entry, i, i+1)
		}
		if entry > 0 {
			w.release(0)
		}
		for slot, key := range keys {
			written[seen{w.last.Position.Index, uint32(slot), string(w.state[string(key)])}] = true
		}
	}
	close(stop)
	reader.Wait()
	for s := range all {
		if !written[s] {
			t.Fatalf("account %d was read as %x at %d", s.slot, s.record, s.at)
		}
	}
	if len(all) < accounts {
		t.Fatalf("only %d records were read", len(all))
	}
}
