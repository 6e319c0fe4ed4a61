package store

import (
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/logpos"
)

func TestAStoreFlushesByWorkOnlyWhileClientsWouldWaitForItsReplay(t *testing.T) {
	const entries, keysPerEntry, entriesPerFlush = 200, 10, 25
	for name, fewVoters := range map[string]bool{"few voters": true, "three voters": false} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			r := newRig(t)
			r.tuning.FlushEvery, r.tuning.ReplayWork = 10_000*time.Hour, entriesPerFlush*keysPerEntry
			r.log("one").fewVoters.Store(fewVoters)
			s := r.startSite("one")[0]
			flushes, flushed, longest := 0, s.Status().Flushed, logpos.Index(0)
			for i := range entries {
				var effects []engine.Effect
				for key := range keysPerEntry {
					effects = append(effects, engine.Effect{Key: storetest.Key(engine.NamespaceAccount, i*keysPerEntry+key), Value: []byte("value")})
				}
				r.Add(effects...)
				s.await(r.Last())
				now := s.Status().Flushed
				if now != flushed {
					flushes, flushed = flushes+1, now
				}
				longest = max(longest, r.Last()-flushed)
			}
			if fewVoters && (longest > 2*entriesPerFlush || flushes > entries/entriesPerFlush+1) || !fewVoters && flushes > 1 {
				t.Errorf("it flushed %d times, and a crash would have left up to %d entries to replay", flushes, longest)
			}
			s = s.restartOn(s.crash())
			s.await(r.Last())
			s.expectAll()
		}))
	}
}
