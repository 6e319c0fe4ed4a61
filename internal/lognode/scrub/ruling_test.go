package scrub

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"testing"

	"holdout/internal/cluster"
)

func (f *fakeStores) Rulings() map[cluster.Partition]cluster.Ruling {
	f.mu.Lock()
	defer f.mu.Unlock()
	return maps.Clone(f.rulings)
}

func (f *fakeStores) Record(_ context.Context, revisions []cluster.Revision) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range revisions {
		switch {
		case f.rulings == nil:
		case !f.rulings[r.Partition].Equal(r.From):
			return errors.New("it changed meanwhile")
		case r.To.Equal(cluster.Ruling{}):
			delete(f.rulings, r.Partition)
		default:
			f.rulings[r.Partition] = r.To
		}
	}
	return nil
}

// Each step has a letter for the copies of ash, chi, dal and sea, and then says whether the
// partition is refused afterwards, and which copies are suspect. A new leader takes each step.
func TestRulingsOutlastLeadersAndAbsences(t *testing.T) {
	for name, steps := range map[string][]string{
		"the death of a party settles nothing":           {"ab-- refused 01", "a--- refused 01", "-b-- refused 01"},
		"nor does that of two":                           {"aabb refused 0123", "aab- refused 0123", "aa-- refused 0123"},
		"a site that returns settles it":                 {"ab-- refused 01", "aba- served 13", "aaa- served 3", "aaaa served "},
		"it does so while the loser is away":             {"ab-- refused 01", "a-a- served 13", "ab-- served 13", "aa-- served 3", "aa-a served "},
		"a wrong copy is not served when it is the last": {"aab- served 23", "--b- refused 23", "a-b- served 23", "a-a- served 3", "a-aa served "},
		"an operator settles it":                         {"ab-- refused 01", "trust", "ab-- served 123", "aa-b served 23", "aaaa served "},
		"a loser is given the partition back":            {"aab- served 23", "aa_- served 23", "--b- refused 23"},
		"a loser has dropped the partition":              {"aab- served 23", "aa_- served 23", "aa0- served 3", "aa0a served "},
		"an absent copy of the loser is not served":      {"aab- served 23", "aaa- served 3", "---b refused 3", "a--b served 3", "a--a served "},
		"nor is one whose partition was taken away":      {"aab_ served 23", "aaa_ served 3", "---b refused 3", "a--b served 3", "a--a served "},
		"also if a dispute came first":                   {"ab-_ refused 01", "aba_ served 13", "aaa_ served 3", "aaa0 served "},
		"a store that has no copy is not suspected":      {"aab0 served 2", "aaa0 served "},
		"the losers cannot overturn that":                {"ab-- refused 01", "trust", "-bbb refused 123", "abbb served 123"},
	} {
		f := newStores("ash=a chi=a dal=a sea=a", 0)
		f.rulings = map[cluster.Partition]cluster.Ruling{}
		stores := []cluster.Process{"ash/store-0", "chi/store-1", "dal/store-2", "sea/store-3"}
		for _, step := range steps {
			if step == "trust" {
				f.rulings[odd] = cluster.Ruling{Trusted: stores[:1], Suspects: stores[1:]}
				continue
			}
			for n, store := range stores {
				f.scripts[store] = step[n : n+1]
			}
			f.scrubber, f.told = New(f, 0, slog.New(slog.DiscardHandler)), nil
			if recalled := f.scrubber.Status().Disputed == 1; recalled != f.rulings[odd].Disputed {
				t.Errorf("%s: before %q a new leader has the status %+v", name, step, f.scrubber.Status())
			}
			f.scrubber.followService(t.Context())
			f.scrubber.pass(t.Context())

			ruling := f.rulings[odd]
			got := step[:5] + map[bool]string{true: "refused ", false: "served "}[ruling.Disputed]
			for _, store := range ruling.Suspects {
				got += string(store[len(store)-1])
			}
			if got != step || ruling.Disputed && f.told != nil || strings.Contains(fmt.Sprint(f.told), "ash") {
				t.Errorf("%s: got %q, want %q; it discarded %v", name, got, step, f.told)
			}
			if status := f.scrubber.Status(); status.Disputed+status.Repairing != len(f.rulings) {
				t.Errorf("%s: after %q the status is %+v", name, step, status)
			}
		}
	}
}

func TestANewCopyIsComparedWhileTheLoserIsAway(t *testing.T) {
	f := newStores("ash=a chi=- dal=a", 0)
	f.rulings = map[cluster.Partition]cluster.Ruling{odd: {Trusted: []cluster.Process{"ash/store-0"}, Suspects: []cluster.Process{"chi/store-1"}}}
	f.scrubber.recheck(t.Context(), new(rechecks))
	if got := fmt.Sprint(f.rulings[odd]); got != "{false [chi/store-1] [ash/store-0 dal/store-2]}" {
		t.Errorf("the ruling is %s", got)
	}
	if again, _ := f.scrubber.unsettled(); again.Len() > 0 {
		t.Errorf("it would go on comparing %v", again)
	}
}

// A store that is away is suspected too, since it may have kept a copy. This one turns out to have none.
func TestAStoreWithoutACopyIsNotSaidToHaveBeenRepaired(t *testing.T) {
	f := newStores("ash=a chi=a dal=b sea=_", 0)
	f.rulings = map[cluster.Partition]cluster.Ruling{}
	f.scrubber.examine(t.Context(), cluster.AllPartitions(), 0)
	if got := fmt.Sprint(f.rulings[odd].Suspects); got != "[dal/store-2 sea/store-3]" {
		t.Fatalf("the suspects are %s", got)
	}
	f.scripts["sea/store-3"] = "0"
	f.scrubber.examine(t.Context(), cluster.AllPartitions(), 0)
	status := f.scrubber.Status()
	if status.Repaired != 1 || fmt.Sprint(status.Findings[0].Stores) != "[dal/store-2]" {
		t.Errorf("it has repaired %d: %#v", status.Repaired, status.Findings)
	}
}
