package backuprepo

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
)

func TestAnInterruptedPruneLeavesEveryKeptMoment(t *testing.T) {
	whole := newWorld(t)
	whole.useNewKey()
	var snapshots []*Manifest
	for i := range 4 {
		whole.advance(2)
		snapshots = append(snapshots, whole.snapshot(DraftOptions{Full: i == 1}))
		whole.advance(2)
	}
	oldest := snapshots[2].Index + 2
	options := PruneOptions{Now: whole.now, Keep: time.Duration(snapshots[3].At.Uptime - whole.Entries[oldest].Uptime)}
	must(t, whole.bucket.Put(t.Context(), dataDir+"notes.txt", nil))

	dry := options
	dry.DryRun = true
	foreseen, err := whole.keyless(whole.bucket.With(func(verb, name string) error {
		if verb == "put" || verb == "delete" {
			t.Errorf("a dry run would %s %s", verb, name)
		}
		return nil
	})).Prune(t.Context(), dry)
	deletions := 2*foreseen.Snapshots + foreseen.Segments + foreseen.DataObjects // each manifest has a receipt
	if err != nil || foreseen.Snapshots != 2 || foreseen.Segments == 0 || foreseen.DataObjects == 0 {
		t.Fatalf("a dry run gives %+v, %v", foreseen, err)
	}
	for allowed := 0; allowed < deletions; allowed += 1 + allowed/3 {
		w := whole.fork(t)
		var done atomic.Int64
		_, err := w.keyless(w.bucket.With(func(verb, _ string) error {
			if verb == "delete" && done.Add(1) > int64(allowed) {
				return errors.New("killed")
			}
			return nil
		})).Prune(t.Context(), options)
		expectError(t, err, "killed")
		for range 2 {
			must(t, w.verify())
			w.expectRestore(w.timeAt(oldest), oldest)
			w.expectRestore("", w.Last().Index)
			_, err = w.keyless(w.bucket).Prune(t.Context(), options)
			must(t, err)
		}
		if left := w.bucket.Names(""); len(left) != len(whole.bucket.Names(""))-deletions || !slices.Contains(left, dataDir+"notes.txt") {
			t.Errorf("%d objects are left of %d, after %d deletions were foreseen", len(left), len(whole.bucket.Names("")), deletions)
		}
	}
}

func TestNothingIsPrunedForADamagedSnapshot(t *testing.T) {
	w := newWorld(t)
	w.advance(10)
	w.snapshot(DraftOptions{})
	w.advance(10)
	name := w.snapshot(DraftOptions{Full: true}).pieces(cluster.AllPartitions())[0].name
	must(t, w.bucket.Delete(t.Context(), name))
	before := w.bucket.Names("")
	_, err := w.keyless(w.bucket).Prune(t.Context(), PruneOptions{Now: w.now})
	if expectError(t, err, name); !slices.Equal(w.bucket.Names(""), before) {
		t.Error("it has deleted something")
	}
}

var schedules = flag.Uint64("schedules", 200, "how many orders of requests TestPruneBesideBackupsInAnyOrder tries")

func TestPruneBesideBackupsInAnyOrder(t *testing.T) { simtest.Run(t, testPruneBesideBackupsInAnyOrder) }

// An incremental backup, a whole one and two prunes take their decisive requests in a random order. The second prune takes every draft for dead.
func testPruneBesideBackupsInAnyOrder(t *testing.T) {
	start := newWorld(t)
	start.run("SET kept v", "SET changed 1")
	start.snapshot(DraftOptions{})
	start.run("SET changed 2")
	start.run("SET changed 3")
	outcomes := map[string]int{}
	for seed := range *schedules {
		w, random := start.fork(t), rand.New(rand.NewPCG(seed, 0))
		var made [2]*Manifest
		var turns [4]chan struct{}
		var running sync.WaitGroup
		for actor := range turns {
			turns[actor] = make(chan struct{})
			bucket := w.bucket.With(func(verb, name string) error {
				if verb == "list" || verb == "delete" && strings.HasPrefix(name, dataDir) || strings.HasPrefix(name, snapshotsDir) ||
					strings.HasPrefix(name, provisionalDir) || strings.HasSuffix(name, "/begun") {
					<-turns[actor]
				}
				return nil
			})
			running.Go(func() { // any of them may fail
				if actor < len(made) {
					made[actor], _, _ = w.trySnapshot(w.writer(bucket), DraftOptions{Full: actor == 1}, w.Entries[len(w.Entries)-1-actor].Moment)
				} else {
					_, _ = w.keyless(bucket).Prune(t.Context(), PruneOptions{Now: time.Now().Add(time.Duration(actor-2) * 2 * draftLife)})
				}
			})
		}
		for actor, idle := random.IntN(len(turns)), 0; idle < len(turns); {
			synctest.Wait()
			select {
			case turns[actor] <- struct{}{}:
				if idle = 0; random.IntN(6) == 0 {
					actor = random.IntN(len(turns))
				}
			default:
				actor, idle = (actor+1)%len(turns), idle+1
			}
		}
		running.Wait()
		if err := w.verify(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if made[0] != nil {
			w.expectRestore(made[0].ID, w.Last().Index)
		}
		outcomes[fmt.Sprint(made[0] != nil, made[1] != nil)]++
	}
	if len(outcomes) < 3 {
		t.Errorf("the backups' outcomes were only %v", outcomes)
	}
}
