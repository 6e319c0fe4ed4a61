package hedge

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lognode/copies"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

const (
	ms   = time.Millisecond
	slow = cluster.Process("chi/store-0")
)

type sent struct {
	to cluster.Process
	*wire.Fetch
}

// rig is chi's hedger. The nearest other site is ash, which has three stores to chi's two.
type rig struct {
	*Hedger
	t      *testing.T
	layout *cluster.Cluster
	table  *copies.Table
	now    voting.Time
	ids    uint64
	sent   []sent
}

func newRig(t *testing.T, sites ...string) *rig {
	c := cluster.Loopback(sites, []string{"nyc"}, 3, 1000)
	c.Sites[0].Stores = c.Sites[0].Stores[:2]
	c.Sites[0].Deal()
	r := &rig{t: t, layout: c, table: copies.NewTable(c, "chi")}
	r.table.SetLink("ash", copies.Link{RoundTrip: 18 * ms})
	r.table.SetLink("sea", copies.Link{RoundTrip: 44 * ms})
	r.Hedger = New("chi/log", r.routes, func(to cluster.Process, f *wire.Fetch) { r.sent = append(r.sent, sent{to, f}) })
	return r
}

func (r *rig) routes() *copies.Routes {
	for _, p := range r.layout.Processes() {
		r.table.Observe(r.now, p, wire.Report{Serving: true, Serves: r.layout.PartitionsOf(p)})
	}
	return r.table.Routes(r.now, nil)
}

// ask sends a fetch of 40 keys to the stores, and returns the slow store's part.
func (r *rig) ask(exact bool) (part *wire.Fetch) {
	r.ids++
	whole := &wire.Fetch{ID: r.ids, At: 7, Exact: exact}
	for i := range 40 {
		whole.Keys = append(whole.Keys, fmt.Append(nil, "a", i))
	}
	for store, f := range r.routes().Divide(whole) {
		if r.Fetch(r.now, store, f); store == slow {
			part = f
		}
	}
	return part
}

// answer has some stores answer all that they were sent.
func (r *rig) answer(stores ...cluster.Process) {
	r.sent = slices.DeleteFunc(r.sent, func(s sent) bool {
		if slices.Contains(stores, s.to) {
			r.Answered(r.now, s.to, s.ID)
		}
		return slices.Contains(stores, s.to)
	})
}

func (r *rig) pass(d time.Duration) {
	r.now += d
	r.Tick(r.now)
}

// wantAsked checks that a site was sent each key of f once, in its slot and to a store that has it, or else none.
func (r *rig) wantAsked(site string, f *wire.Fetch, want bool) {
	r.t.Helper()
	var slots []uint32
	for _, s := range r.sent {
		if s.to.Place() != site || s.ID != f.ID || s.to == "chi/store-1" {
			continue
		}
		for i, key := range s.Keys {
			slots = append(slots, s.Slots[i])
			if j := slices.Index(f.Slots, s.Slots[i]); j < 0 || !slices.Equal(key, f.Keys[j]) || s.At != f.At || s.Exact != f.Exact ||
				!r.layout.PartitionsOf(s.to).Has(cluster.PartitionOf(cluster.KnownSecret, key)) {
				r.t.Fatalf("%s is asked for %q in slot %d, at %d", s.to, key, s.Slots[i], s.At)
			}
		}
	}
	if slices.Sort(slots); want && !slices.Equal(slots, f.Slots) || !want && slots != nil {
		r.t.Fatalf("at %v, %s is asked for slots %v of %v", r.now, site, slots, f.Slots)
	}
}

func forReadsAndPrefetches(t *testing.T, test func(r *rig, exact bool)) {
	for name, exact := range map[string]bool{"reads": true, "prefetches": false} {
		t.Run(name, func(t *testing.T) { test(newRig(t, "chi", "sea", "ash"), exact) })
	}
}

func TestTheNearestCopyStandsInForAPausedStore(t *testing.T) {
	forReadsAndPrefetches(t, func(r *rig, exact bool) {
		first := r.ask(exact)
		r.answer("chi/store-1")
		r.pass(leastTimeout)
		r.wantAsked("ash", first, false)
		r.pass(ms)
		r.wantAsked("ash", first, true)
		r.wantAsked("sea", first, false)

		second := r.ask(exact) // both are asked at once, since a short pause ends before ash can answer
		r.wantAsked("ash", second, true)
		r.wantAsked("chi", second, true)

		r.answer("chi/store-1")
		r.pass(bypassFactor * leastTimeout)
		third := r.ask(exact)
		r.wantAsked("ash", third, true)
		r.wantAsked("chi", third, false)
		r.wantAsked("ash", first, true) // and only once

		r.answer(slow, "chi/store-1")
		after := r.ask(exact)
		r.wantAsked("chi", after, true)
		r.wantAsked("ash", after, false)
	})
}

func TestALostAnswerDoesNotMakeAStoreLateForGood(t *testing.T) {
	forReadsAndPrefetches(t, func(r *rig, exact bool) {
		r.ask(exact)
		r.answer("chi/store-1")
		r.sent = nil
		r.pass(2 * TickEvery)
		r.ask(exact)
		r.answer(slow, "chi/store-1")
		r.wantAsked("ash", r.ask(exact), false)
	})
}

func TestStoresThatAreAllSlowAreNotHedged(t *testing.T) {
	forReadsAndPrefetches(t, func(r *rig, exact bool) {
		var before uint64
		for round := range 20 {
			if round == 10 {
				before = r.Hedges()
			}
			r.ask(exact)
			r.pass(30 * ms)
			r.answer(slow, "chi/store-1")
		}
		if more := r.Hedges() - before; more > 0 {
			r.t.Fatalf("%d hedges add to a load that is even", more)
		}
	})
}

func TestAFullLinkGetsNoHedges(t *testing.T) {
	r := newRig(t, "chi", "sea", "ash")
	r.table.SetLink("ash", copies.Link{RoundTrip: 18 * ms, Limited: true})
	f := r.ask(false)
	r.answer("chi/store-1")
	r.pass(2 * leastTimeout)
	r.wantAsked("ash", f, false)
	r.wantAsked("sea", f, true)
}

func TestTheLastCopyIsAskedHoweverLate(t *testing.T) {
	r := newRig(t, "chi")
	r.ask(true)
	r.pass(2 * bypassFactor * leastTimeout)
	r.wantAsked("chi", r.ask(true), true)
}
