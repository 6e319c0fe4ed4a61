package store

import (
	"fmt"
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
