package scrub

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"holdout/internal/api/scrubapi"
	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/wire"
)

const odd cluster.Partition = 77

// fakeStores hold every partition. What they say of the odd one follows a script:
// a letter for each time that they are asked, the last for ever. 'a' is right, any
// other letter a wrong digest, '!' a failure, '+' a store that is rebuilding, and '-' a store that is out of touch.
// The layout has taken everything from a store with '_', which is out of touch, and from one with '0', which has dropped it.
type fakeStores struct {
	scrubber *Scrubber
	mu       sync.Mutex
	scripts  map[cluster.Process]string
	last     map[cluster.Process]uint64
	told     []cluster.Process
	deaf     int // to so many Outvoted
	// copied is when each store copied its partitions. If it is nil they do not say, as in release 1.0.0.
	copied map[cluster.Process]logpos.Index
	writes logpos.Index
	// rulings is the layout's. If it is nil none are recorded, as before format 7.
	rulings map[cluster.Partition]cluster.Ruling
}

func (f *fakeStores) Released() logpos.Index { return 9 + f.writes }

func (f *fakeStores) Copies() map[cluster.Process]Copy {
	f.mu.Lock()
	defer f.mu.Unlock()
	copies := map[cluster.Process]Copy{}
	for store, script := range f.scripts {
		c := Copy{Placed: cluster.AllPartitions(), Rebuilding: script == "+"}
		if script != "-" && !c.Rebuilding {
			c.Serves = c.Placed
		}
		switch script {
		case "_":
			c = Copy{}
		case "0":
			c = Copy{Lacks: cluster.AllPartitions()}
		}
		copies[store] = c
	}
	return copies
}

func (f *fakeStores) Send(to cluster.Process, m wire.Message) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch m := m.(type) {
	case *wire.Digest:
		f.last[to] = m.ID
		f.scrubber.Receive(to, f.digest(to, m))
	case *wire.Outvoted:
		if f.deaf--; f.deaf < 0 && m.ID == f.last[to] && len(m.Losses) == 1 && m.Losses[0].Partition == odd && !slices.Contains(m.Losses[0].Majority, to) {
			f.told, f.scripts[to] = append(f.told, to), "a"
		}
	}
}

func (f *fakeStores) digest(store cluster.Process, m *wire.Digest) *wire.Digested {
	answer := &wire.Digested{ID: m.ID}
	for p := range m.Partitions.All() {
		letter := byte('a')
		if script := f.scripts[store]; p == odd {
			letter, f.scripts[store] = script[0], script[min(1, len(script)-1):]
		}
		if letter == '!' {
			return &wire.Digested{ID: m.ID, Failure: "it is behind"}
		}
		answer.Sums = append(answer.Sums, wire.Sums{wire.Accounts: {Count: 1, Hash: uint64(letter)}})
		if f.copied != nil {
			answer.Copied = append(answer.Copied, f.copied[store])
		}
	}
	return answer
}

// newStores takes words such as "ash=a". A site that comes twice has two copies.
func newStores(words string, every time.Duration) *fakeStores {
	f := &fakeStores{scripts: map[cluster.Process]string{}, last: map[cluster.Process]uint64{}, copied: map[cluster.Process]logpos.Index{}}
	for n, word := range strings.Fields(words) {
		site, script, _ := strings.Cut(word, "=")
		f.scripts[cluster.StoreAt(site, n)] = script
	}
	f.scrubber = New(f, every, slog.New(slog.DiscardHandler))
	return f
}

func (f *fakeStores) run(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { f.scrubber.Run(ctx) })
	t.Cleanup(func() { stop(); running.Wait() })
}

func (f *fakeStores) await(t *testing.T, holds func(scrubapi.Status) bool) {
	t.Helper()
	for began := time.Now(); !holds(f.scrubber.Status()); time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("gave up at %+v", f.scrubber.Status())
		}
	}
}

func TestOnlyAClearMinorityIsDiscarded(t *testing.T) {
	for words, want := range map[string]string{
		"ash=a chi=a dal=a":             "[] []",
		"ash=a chi=a dal=b":             "[dal/store-2] [repairing]",
		"ash=a chi=a dal=a sjc=b sea=c": "[sea/store-4 sjc/store-3] [repairing]",
		"ash=a chi=a dal=b sjc=- sea=-": "[dal/store-2] [repairing]",
		"ash=a chi=a chi=b":             "[chi/store-2] [repairing]",
		"ash=a chi=a dal=ba":            "[] []",         // once is not enough
		"ash=a chi=a dal=b!":            "[] [disputed]", // nor is it forgotten
		"ash=a chi=ab dal=ba":           "[] [disputed]",
		"ash=a chi=b":                   "[] [disputed]",
		"ash=a chi=b dal=c":             "[] [disputed]",
		"ash=a chi=a dal=b sjc=b":       "[] [disputed]",
		"ash=a chi=a dal=b sjc=! sea=!": "[] [disputed]", // the silent might side with dal
		"ash=b ash=b chi=a":             "[] [disputed]", // one may be a copy of the other
	} {
		f := newStores(words, 0)
		f.scrubber.pass(t.Context())
		states := []scrubapi.State{}
		for _, finding := range f.scrubber.Status().Findings {
			states = append(states, finding.State)
		}
		slices.Sort(f.told)
		if got := fmt.Sprint(f.told, states); got != want {
			t.Errorf("%s: told and found %s, want %s", words, got, want)
		}
	}
}

func TestARepairIsFollowedUpThoughItsOrderIsLost(t *testing.T) {
	t.Parallel()
	f := newStores("ash=a chi=a dal=b", 0)
	f.deaf = 1
	f.run(t)
	number := f.scrubber.Order()
	f.await(t, func(s scrubapi.Status) bool { return s.Repaired == 1 && s.Repairing == 0 })
	if s := f.scrubber.Status(); s.Begun != number || s.Last.Differing != 1 || s.Last.Copies != 3*cluster.Partitions {
		t.Errorf("the status is %+v", s)
	}
}

func TestADisputeStaysOpenUntilAllItsPartiesAgree(t *testing.T) {
	f := newStores("ash=a chi=b", 0)
	for _, step := range []struct {
		chi      string
		disputed int
	}{{"b", 1}, {"-", 1}, {"!", 1}, {"a", 0}} {
		f.scripts["chi/store-1"] = step.chi
		f.scrubber.pass(t.Context())
		if s := f.scrubber.Status(); s.Disputed != step.disputed || len(s.Findings) != 1 {
			t.Fatalf("after chi=%s the status is %+v", step.chi, s)
		}
	}
}

func TestACopyOfACopyIsNoSecondOpinion(t *testing.T) {
	// Each step is one pass, with a letter for ash, chi, dal and sea. A capital is a copy that has just been made.
	for _, c := range []struct {
		steps, want string
		oldStores   bool
	}{
		{steps: "-a-b Ba-b", want: "[]"},
		{steps: "-a-b Ba-b", want: "[]", oldStores: true},
		{steps: "Ba-b", want: "[]", oldStores: true},
		{steps: "Ba-b", want: "[]"}, // as a new leader finds it
		{steps: "BaBb", want: "[]"},
		{steps: "aa-a -a-a Ba-b", want: "[]"},       // what agreed was ash's earlier copy
		{steps: "B--b ba-b", want: "[]"},            // it has agreed only with its source
		{steps: "Baab", want: "[]"},                 // nor does it make a tie into a majority
		{steps: "-a-b aa-b", want: "[sea/store-3]"}, // a site that returns with its own copy
		{steps: "Aa-a aa-b", want: "[sea/store-3]"},
		{steps: "AA-A aa-b", want: "[sea/store-3]"},
		{steps: "Aaab", want: "[sea/store-3]"},
		{steps: "aa-B", want: "[sea/store-3]"},
	} {
		f := newStores("ash=a chi=a dal=a sea=a", 0)
		if c.oldStores {
			f.copied = nil
		}
		for step := range strings.FieldsSeq(c.steps) {
			f.writes += 10
			for n, site := range []string{"ash", "chi", "dal", "sea"} {
				store, letter := cluster.StoreAt(site, n), step[n:n+1]
				if f.scripts[store] = strings.ToLower(letter); f.scripts[store] != letter && !c.oldStores {
					f.copied[store] = f.Released() - 1
				}
			}
			f.scrubber.pass(t.Context())
			f.scrubber.pass(t.Context())
		}
		if got := fmt.Sprint(f.told); got != c.want {
			t.Errorf("%+v: it discarded %s", c, got)
		}
	}
}

func TestPassesComeUnasked(t *testing.T) {
	f := newStores("ash=a chi=a", time.Millisecond)
	f.run(t)
	f.await(t, func(s scrubapi.Status) bool { return s.Last.Number >= 2 })
}

func TestAPassFollowsTheEndOfARebuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newStores("ash=a chi=a", 6*time.Hour)
		f.run(t)
		for _, step := range []struct {
			script string
			passes uint64
		}{{"a", 1}, {"-", 1}, {"a", 1}, {"+", 1}, {"-", 1}, {"a", 2}, {"a", 2}} {
			f.mu.Lock()
			f.scripts["chi/store-1"] = step.script
			f.mu.Unlock()
			time.Sleep(2 * firstPassAfter)
			if begun := f.scrubber.Status().Begun; begun != step.passes {
				t.Fatalf("%d passes have begun at %+v", begun, step)
			}
		}
	})
}
