package backuprepo

import (
	"context"
	"errors"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
	"holdout/internal/logpos"
)

// begin starts a draft, and saves its first partitions.
func (w *world) begin(options DraftOptions, partitions int) *Draft {
	d, err := w.writer(w.bucket).Begin(w.t.Context(), options)
	must(w.t, err)
	must(w.t, w.save(w.t.Context(), d.repository, d, w.Last().Moment, partitions))
	return d
}

// finish saves all of a draft as of an entry, and commits it.
func (w *world) finish(d *Draft, index int) error {
	at := w.Entries[index].Moment
	err := w.save(w.t.Context(), d.repository, d, at, cluster.Partitions)
	if err == nil {
		_, err = d.Commit(w.t.Context(), at, logpos.History{}, false)
	}
	return err
}

func TestNothingBuildsOnWhatAFullSnapshotReplaces(t *testing.T) {
	for name, begin := range map[string]func(*world) (full, other *Draft){
		"the other begins first": func(w *world) (full, other *Draft) {
			other = w.begin(DraftOptions{}, cluster.Partitions)
			return w.begin(DraftOptions{Full: true}, 0), other
		},
		"the full one has just begun": func(w *world) (full, other *Draft) {
			return w.begin(DraftOptions{Full: true}, 0), w.begin(DraftOptions{}, 0)
		},
		"the full one is under way": func(w *world) (full, other *Draft) {
			return w.begin(DraftOptions{Full: true}, 1), w.begin(DraftOptions{}, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.churn(20)
			pieces := w.snapshot(DraftOptions{}).pieces(cluster.AllPartitions())
			w.alter(pieces[len(pieces)-1].name, flipABit)
			w.run("SET k 1")
			full, other := begin(w)
			w.run("SET k 2")
			_ = w.finish(other, len(w.Entries)-1) // it may have been displaced
			must(t, w.finish(full, len(w.Entries)-2))
			_, _, err := w.restore("")
			must(t, err)
			w.run("SET k 3")
			w.snapshot(DraftOptions{})
			w.prune(PruneOptions{Now: w.now})
			w.expectRestore("", w.Last().Index)
		})
	}
}

func TestADraftThatIsSendingIsNotTakenForDead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		for pulsing, silence := range map[bool]time.Duration{false: draftLife / 2, true: 2 * draftLife} {
			w := newWorld(t)
			w.churn(5)
			slow := w.begin(DraftOptions{Full: true}, 10)
			if pulsing {
				slow.KeepAlive(t.Context())
			}
			time.Sleep(silence)
			if w.snapshot(DraftOptions{}); pulsing {
				w.prune(PruneOptions{Now: time.Now().AddDate(1, 0, 0)})
			}
			must(t, w.finish(slow, len(w.Entries)-1))
		}
	})
}

func TestOnlyAnInterruptedDraftHoldsUpPrune(t *testing.T) {
	for name, c := range map[string]struct {
		interrupted, takesNoMoreWrites, noPulse bool
	}{
		"it failed":                        {},
		"it failed, and cannot say so":     {takesNoMoreWrites: true},
		"it failed before its first pulse": {noPulse: true},
		"it was interrupted":               {interrupted: true},
	} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			w := newWorld(t)
			w.churn(10)
			w.snapshot(DraftOptions{})
			d := w.begin(DraftOptions{Full: true}, cluster.Partitions)
			d.repository.bucket = w.bucket.With(func(verb, _ string) error {
				if verb == "put" && c.takesNoMoreWrites {
					return errors.New("the quota is used up")
				}
				return nil
			})
			ctx, interrupt := context.WithCancel(t.Context())
			defer interrupt()
			if !c.noPulse {
				d.KeepAlive(ctx)
			}
			if c.interrupted {
				interrupt()
			}
			d.Abandon(ctx)
			if pruned := w.prune(PruneOptions{Now: time.Now()}); pruned.Deferred != c.interrupted || (pruned.DataObjects == 0) != c.interrupted {
				t.Errorf("the prune gives %+v", pruned)
			}
		}))
	}
}
