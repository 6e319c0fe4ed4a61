package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/wire"
)

// A ceiling that is too low would have a log take an old id for new, and pay twice.
func TestTheCeilingOfAllIDsIsTheHighestWhetherOrNotThatHasBeenSummed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		a := newLongAbsence(t)
		s := a.start("one/store-0")
		id := func(n int) []byte { return fmt.Appendf(nil, "%c%06d", engine.NamespaceID, n) }
		for round := range 12 {
			var effects []engine.Effect
			for n := 100 * round; n < 100*(round+1); n++ {
				effects = append(effects, a.settledNow(id(n), "RELEASE hold"))
			}
			switch a.add(effects); round % 4 { // otherwise the newest are asked for as soon as they are archived
			case 1:
				a.saveSums(s)
				s = s.restartOn(s.crashAfterFlush())
			case 2:
				s = s.restartOn(s.crash())
			case 3:
				time.Sleep(time.Minute)
			}
			s.await(a.Last())
			var page *wire.Preloaded
			a.eventually("a ceiling", func() bool {
				page, _ = s.preload(t.Context(), &wire.Preload{At: a.Last(), Partitions: s.owned(), IDs: true, WantsCeiling: true})
				return page != nil && page.CeilingOfAll != nil
			})
			if last := 100*(round+1) - 1; page.CeilingOfAll.IsBelow(id(last)) || !page.CeilingOfAll.IsBelow(id(last+1)) {
				t.Fatalf("in round %d the ceiling is not at id %d", round, last)
			}
		}
	})
}

// The log sizes its filter by the estimate, and proves ids new by the pages.
func TestBriefPagesHaveTheSameIDsInFewerBytesAndTellHowManyAreLeft(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const ids = 12_000 // of over 400 bytes, so that they fill three pages
		a := newLongAbsence(t)
		s := a.start("one/store-0")
		for first := 0; first < ids; first += 1000 {
			var effects []engine.Effect
			for n := first; n < first+1000; n++ {
				effects = append(effects, a.settledNow(fmt.Appendf(nil, "%c%0400dx", engine.NamespaceID, n), "RELEASE hold"))
			}
			a.add(effects)
		}
		s.await(a.Last())
		ask := func(q wire.Preload) (page *wire.Preloaded, bytes int) {
			a.eventually("a page", func() bool {
				page, _ = s.preload(t.Context(), &q)
				return page != nil
			})
			frame := wire.Encode(page)
			decoded, err := wire.Decode(frame)
			if err != nil {
				t.Fatal(err)
			}
			return decoded.(*wire.Preloaded), len(frame)
		}
		q, left, pages := wire.Preload{At: a.Last(), Partitions: s.owned(), IDs: true}, ids, 0
		for ; pages == 0 || len(q.Cursor) > 0; pages++ {
			q.Brief = false
			plain, plainBytes := ask(q)
			q.Brief = true
			brief, briefBytes := ask(q)
			left -= len(brief.IDs)
			if !slices.Equal(brief.IDs, plain.IDs) || briefBytes > 1000+9*len(brief.IDs) || plain.Brief {
				t.Fatalf("%d ids take %d bytes, and %d brief ones %d", len(plain.IDs), plainBytes, len(brief.IDs), briefBytes)
			}
			if miss := int(brief.IDsLeft) - left; max(miss, -miss) > left/32 {
				t.Errorf("%d ids are left, and the estimate is %d", left, brief.IDsLeft)
			}
			q.Cursor = brief.Cursor
		}
		if left != 0 || pages < 3 {
			t.Errorf("%d pages lack %d ids", pages, left)
		}
	})
}
