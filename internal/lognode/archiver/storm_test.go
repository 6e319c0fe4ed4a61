package archiver

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"holdout/internal/lab/backuptest"
	"holdout/internal/lab/simtest"
	"holdout/internal/logpos"
)

var storms = flag.Uint64("storms", 12, "how many seeds TestTheArchiveHasOnlyTheGapsThatNoLogCouldAvoid tries")

// A fault ends by itself, and may add so many gaps to the timeline.
type fault struct {
	name   string
	gaps   int
	happen func(*rig, *rand.Rand)
}

var faults = []fault{
	{"an outage outlasts the logs", 1, func(r *rig, _ *rand.Rand) { r.outlastTheLogs() }},
	{"a forced recovery", 1, func(r *rig, _ *rand.Rand) {
		r.elect(logpos.Term(max(r.history.Term.Era()+1, logpos.FirstEra) * logpos.EraTerms))
	}},
	{"the only long log hangs", 0, func(r *rig, _ *rand.Rand) {
		r.rebuildInAnOutage()
		r.sites["ash"].hangs.Store(true)
		r.cutOffAll(false)
		for range 330 {
			if r.pass(time.Second); r.best().Gap {
				r.t.Fatal("a log has left a gap, although another said that it has the entries")
			}
		}
	}},
	{"the only long log is down", 0, func(r *rig, dice *rand.Rand) {
		r.rebuildInAnOutage()
		ash := r.sites["ash"]
		ash.stop()
		ash.silent.Store(true)
		r.cutOffAll(false)
		r.pass(time.Duration(10+dice.IntN(90)) * time.Second)
		ash.silent.Store(false)
		ash.start("ash")
	}},
	{"small logs follow a new snapshot", 1, func(r *rig, dice *rand.Rand) {
		r.outlastTheLogs()
		r.snapshot()
		for kept, i := logpos.Index(100+dice.IntN(50)), 0; i < 40; i++ {
			r.pass(time.Second)
			r.trimAll(max(r.sites["ash"].Base().Index, r.released().Index-kept))
		}
	}},
	{"a large entry follows an election", 0, func(r *rig, _ *rand.Rand) {
		r.elect(r.history.Term + 1)
		r.expectCatchUpDespite(func(s *site, on bool) { s.oneByOne.Store(on) })
	}},
	{"the link is thin", 0, func(r *rig, _ *rand.Rand) {
		r.expectCatchUpDespite(func(s *site, on bool) { s.thinLink.Store(on) })
	}},
	{"old disks give up a snapshot", 2, func(r *rig, dice *rand.Rand) {
		lost := r.released().Moment
		lost.Index += logpos.Index(60 + dice.IntN(100))
		r.snapshotIn(r.repository(), lost)
		r.elect(r.history.Term + 1)
	}},
	{"the share is not mounted", 0, func(r *rig, dice *rand.Rand) {
		share := r.bucket
		r.restartAll(backuptest.NewBucket(), r.history.Cluster.Backup)
		if r.pass(time.Duration(5+dice.IntN(30)) * time.Second); r.bucket.Names("") != nil {
			r.t.Errorf("the mount point has %v", r.bucket.Names(""))
		}
		r.restartAll(share, r.history.Cluster.Backup)
	}},
}

func (r *rig) elect(term logpos.Term) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history.Elect(term)
}

func (r *rig) expectCatchUpDespite(hindrance func(s *site, on bool)) {
	r.cutOffAll(true)
	r.pass(10 * time.Second)
	for _, s := range r.sites {
		hindrance(s, true)
		defer hindrance(s, false)
	}
	r.cutOffAll(false)
	time.Sleep(200 * r.perEntry)
	if _, end := r.gapsAndEnd(); end != r.released().Index {
		r.t.Errorf("the archive ends at %d of %d", end, r.released().Index)
	}
}

func (r *rig) gapsAndEnd() (gaps int, end logpos.Index) {
	v, err := r.repository().Verify(r.t.Context(), true)
	r.must(err)
	for _, span := range v.Timeline() {
		if end = span.To.Index; !span.Restorable {
			gaps++
		}
	}
	return gaps, end
}

func TestTheArchiveHasOnlyTheGapsThatNoLogCouldAvoid(t *testing.T) {
	for seed := range *storms {
		t.Run(fmt.Sprint("seed ", seed), simtest.Subtest(func(t *testing.T) {
			r, dice, before := settled(t), rand.New(rand.NewPCG(seed, 0)), 0
			r.perEntry = 5 * time.Second
			r.storesAnswer.Store(true)
			for range 4 {
				f := faults[dice.IntN(len(faults))]
				t.Log(f.name)
				f.happen(r, dice)
				r.pass(gapAfter + longestSnapshotPause/2 + time.Duration(150+dice.IntN(20))*100*time.Millisecond)
				r.expectFresh(10*time.Second, 3*time.Second)
				gaps, _ := r.gapsAndEnd()
				if gaps > before+f.gaps {
					t.Fatalf("it has left %d gaps", gaps-before)
				}
				before = gaps
			}
		}))
		t.Run(fmt.Sprint("seed ", seed, " with keys"), simtest.Subtest(func(t *testing.T) { runKeyStorm(t, seed) }))
	}
}
