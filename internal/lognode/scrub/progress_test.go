package scrub

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/wire"
)

// largeStores take a minute for each partition.
type largeStores struct {
	*fakeStores
	asked map[uint64]time.Time // first, for each digest
}

func (l largeStores) Send(to cluster.Process, m wire.Message) {
	if digest, ok := m.(*wire.Digest); ok {
		if l.asked[digest.ID].IsZero() {
			l.asked[digest.ID] = time.Now()
		}
		if time.Since(l.asked[digest.ID]) < time.Duration(digest.Partitions.Len())*time.Minute {
			return
		}
	}
	l.fakeStores.Send(to, m)
}

func TestAPassOverLargeStoresOutlastsItsLeaders(t *testing.T) {
	const term = 10 * time.Minute
	for name, every := range map[string]time.Duration{"ordered": 0, "unasked": 6 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			f := largeStores{newStores("ash=a chi=a dal=b", every), map[uint64]time.Time{}}
			for leaders := 0; f.scrubber.Status().Last.Number == 0; leaders++ {
				if leaders > 40 {
					t.Fatalf("%s: after %d leaders the status is %+v", name, leaders, f.scrubber.Status())
				}
				told := f.scrubber.Progress()
				if f.scrubber = New(f, every, slog.New(slog.DiscardHandler)); told != nil {
					f.scrubber.Adopt(told)
				} else if every == 0 {
					f.scrubber.Order()
				}
				ctx, stop := context.WithTimeout(t.Context(), term)
				f.scrubber.Run(ctx)
				stop()
			}
			if last := f.scrubber.Status().Last; last.Number != 1 || last.Copies != 3*cluster.Partitions || last.Differing != 1 || len(f.told) != 1 {
				t.Errorf("%s: the pass is %+v, and it has discarded %v", name, last, f.told)
			}
		})
	}
}

// pacedStores take two minutes for each request, and note the pace of each look.
type pacedStores struct {
	*fakeStores
	began time.Time
	paces map[string]bool
}

func (l pacedStores) Send(to cluster.Process, m wire.Message) {
	if digest, ok := m.(*wire.Digest); ok {
		l.paces[fmt.Sprint("late ", time.Since(l.began) > hurryAfter, ", saved ", digest.SkipsSealed, ", rest ", digest.RestPerWork)] = true
		defer time.Sleep(2 * time.Minute)
	}
	l.fakeStores.Send(to, m)
}

func TestAPassTakesMoreOfTheStoresTimeOnlyIfItIsLateOrFindsADifference(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := pacedStores{newStores("ash=a chi=a dal=b", time.Hour), time.Now(), map[string]bool{}}
		f.scrubber = New(f, time.Hour, slog.New(slog.DiscardHandler))
		f.scrubber.examine(t.Context(), cluster.AllPartitions(), background.rest)
		f.scrubber.pass(t.Context())
		for pace, want := range map[string]bool{
			"late false, saved true, rest 49": true, "late false, saved true, rest 19": false,
			"late false, saved false, rest 19": true, "late true, saved true, rest 19": true,
		} {
			if f.paces[pace] != want {
				t.Errorf("the paces were %v", f.paces)
			}
		}
	})
}

func TestNeitherAnOrderNorNewerProgressIsOverwritten(t *testing.T) {
	leader, other := newStores("ash=a", 0).scrubber, newStores("ash=a", 0).scrubber
	leader.pass(t.Context())
	older := leader.Progress()
	leader.pass(t.Context())
	if leader.Adopt(older); leader.Status().Last.Number != 2 {
		t.Errorf("it has gone back to %+v", leader.Status())
	}
	number := other.Order()
	if other.Adopt(leader.Progress()); other.Status().Last.Number >= number {
		t.Errorf("an earlier pass has met the order: %+v", other.Status())
	}
}

// workingStores need some work for each request, and rest as they are told.
type workingStores struct {
	*fakeStores
	work time.Duration
}

func (w workingStores) Send(to cluster.Process, m wire.Message) {
	if digest, ok := m.(*wire.Digest); ok {
		defer time.Sleep(w.work * time.Duration(digest.Partitions.Len()*(1+digest.RestPerWork)))
	}
	w.fakeStores.Send(to, m)
}

func TestAPassWithTwoHoursOfWorkEndsWithinADay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, began := workingStores{newStores("ash=a", time.Hour), 2 * time.Hour / cluster.Partitions}, time.Now()
		f.scrubber = New(f, time.Hour, slog.New(slog.DiscardHandler))
		if f.scrubber.pass(t.Context()); f.scrubber.Status().Last.Partitions != cluster.Partitions || time.Since(began) > 24*time.Hour {
			t.Errorf("after %v the pass is %+v", time.Since(began), f.scrubber.Status().Last)
		}
	})
}

// deposingStores end the leader's term while it records a ruling.
type deposingStores struct {
	*fakeStores
	depose  context.CancelFunc
	failure error
}

func (d deposingStores) Record(ctx context.Context, revisions []cluster.Revision) error {
	if d.depose(); d.failure != nil {
		return d.failure
	}
	return d.fakeStores.Record(ctx, revisions)
}

// If the ruling was recorded, the wrong copy is discarded, and the next leader would find no difference to count.
// If it was not, the next leader must look again.
func TestAPassCountsADifferenceOnceThoughItsLeaderGoesAsItRules(t *testing.T) {
	for _, failure := range []error{nil, context.Canceled} {
		f := newStores("ash=a chi=a dal=b", 0)
		term, depose := context.WithCancel(t.Context())
		f.scrubber = New(deposingStores{f, depose, failure}, 0, slog.New(slog.DiscardHandler))
		f.scrubber.pass(term)
		if f.scrubber.Status().Last.Number == 0 { // unless the difference was in the last step
			told := f.scrubber.Progress()
			f.scrubber = New(f, 0, slog.New(slog.DiscardHandler))
			f.scrubber.Adopt(told)
			f.scrubber.pass(t.Context())
		}
		if last := f.scrubber.Status().Last; last.Number != 1 || last.Differing != 1 || len(f.told) != 1 {
			t.Errorf("after a record that gave %v, the pass is %+v, and it has discarded %v", failure, last, f.told)
		}
	}
}
