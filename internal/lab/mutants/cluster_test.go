package mutants

import (
	"flag"
	"runtime"
	"testing"

	"holdout/internal/lab/clustersim"
)

var census = flag.Int("census", 0, "run so many schedules on each mutant of the whole system, and count the catches")

// maxSchedules is how long the search for one mutant may go on. The rarest is caught by about one schedule in forty.
const maxSchedules = 2000

// A systemMutant is the whole system without one rule. No story is written for it: random schedules must find it.
type systemMutant struct {
	mutant
	// from is where the search begins. That seed has caught it before, which only saves time.
	from uint64
}

func systemWithout(rule, want string, from uint64, edits ...edit) systemMutant {
	return systemMutant{mutant{rule: rule, want: want, edits: edits}, from}
}

var systemMutants = []systemMutant{
	// These three are the logic that was once shipped.
	systemWithout("a voter keeps the log for its store that is down", clustersim.Durable, 9,
		edit{"../lognode/copies/trim.go", "if recoverable {", "if false && recoverable {"},
		edit{"../lognode/copies/table.go", "Dependent: possible != all", "Dependent: false && possible != all"}),
	systemWithout("ids age only while the cluster is writable", clustersim.PaidOnce, 2,
		edit{"../engine/executor.go", "x.now = max(x.now+1, x.wall)", "x.now = max(x.now+1, x.wall); x.uptime = Uptime(x.now)"}),
	systemWithout("a read is confirmed by a quorum", clustersim.Linearizable, 50,
		edit{"../gateway/upstream/attempt.go", " || a.round > s.router.Rounds.Confirmed(a.term)", ""}),

	systemWithout("the log is synced before it counts", clustersim.Durable, 2,
		edit{"../storage/wal/append.go", "err := t.file.writeAndSync(record, t.end)", "_, err := t.file.WriteAt(record, t.end)"}),
	systemWithout("a write that has left the gateway is not refused for certain", clustersim.NeverGuesses, 26,
		edit{"../gateway/deadline.go", "if r.Write && r.Sent {\n\t\tr.Text", "if false {\n\t\tr.Text"}),
	systemWithout("a reply waits for other sites", clustersim.NeverGuesses, 23,
		edit{"release.go", "durable := n.durable()", "durable := max(n.durable(), l.reached(n.cfg.Host))"}),
	systemWithout("a hedge keeps the slots of its keys", clustersim.Linearizable, 3,
		edit{"../lognode/copies/routes.go", "part.Slots[i] = f.Slots[slot]", "part.Slots[i] = f.Slots[len(f.Slots)-1-int(slot)]"}),
	// A gateway refuses an answer from before what it has itself answered. That hides nearly every such hedge, so it is taken out too.
	systemWithout("a hedge is read at the position of its read", clustersim.Linearizable, 3,
		edit{"../gateway/upstream/attempt.go", "!m.TooLarge && a.position().Lacks(a.floor)", "false"},
		edit{"../lognode/hedge/hedge.go", "h.hedges++", "part.At -= min(part.At-1, 20)"}),
	systemWithout("an account that comes with a hold is the one that it names", clustersim.Crashed, 13,
		edit{"../lognode/sequencer/fetch.go", "came := len(extraKeys) > 0 && bytes.Equal(extraKeys[0], account)", "came := len(extraKeys) > 0 || bytes.Equal(nil, account)"}),
	systemWithout("a log's filter has every settled id", clustersim.CopiesAgree, 1,
		edit{"../lognode/resident/filter.go", "!l.has(b) {", "!l.has(b) && hash%4 != 0 {"}),
	systemWithout("a dead site is voted out", clustersim.Resumes, 1,
		edit{"seats.go", "range (before &^ l.verdict.fit).All()", "range (before &^ before).All()"}),
	systemWithout("a hold that is due is released", clustersim.Expiry, 1,
		edit{"../engine/sweep.go", "m.currentHold(key, new(schema.Decision))", ""}),
}

func TestRandomSchedulesMissEachRuleOfTheSystem(t *testing.T) {
	if testing.Short() {
		t.Skip("the mutated binary has no race detector")
	}
	var all []mutant
	for _, m := range systemMutants {
		all = append(all, m.mutant)
	}
	binary := buildMutants(t, "../clustersim", all)
	for _, m := range systemMutants {
		t.Run(m.rule, func(t *testing.T) {
			t.Parallel()
			sweep := clustersim.Sweep{
				Binary: binary, Test: "TestSchedules", Env: []string{mutantVariable + "=" + m.rule},
				Workers: max(1, runtime.GOMAXPROCS(0)/4), Traces: t.TempDir(),
			}
			if *census > 0 {
				m.count(t, sweep)
				return
			}
			for o := range sweep.Run(t.Context(), clustersim.Seeds(m.from, maxSchedules)) {
				if o.Check == m.want {
					t.Logf("seed %d: %s", o.Seed, o.Why)
					return
				}
			}
			t.Errorf("none of %d schedules breaks %q", maxSchedules, m.want)
		})
	}
}

func (m systemMutant) count(t *testing.T, sweep clustersim.Sweep) {
	seeds := map[string][]uint64{}
	for o := range sweep.Run(t.Context(), clustersim.Seeds(1, *census)) {
		if o.Check != "" {
			seeds[o.Check] = append(seeds[o.Check], o.Seed)
		}
	}
	for check, caught := range seeds {
		t.Logf("%d of %d schedules break %q, such as %v", len(caught), *census, check, caught[:min(len(caught), 8)])
	}
}
