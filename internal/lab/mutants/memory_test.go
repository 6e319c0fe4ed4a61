package mutants

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// memoryRules keep a log's memory from calling a used id new, or giving an old balance. Each wants the test that must fail without it.
var memoryRules = []mutant{
	memoryWithout("a page does not overwrite what the log has written since", "TestNoAnswerIsWrong",
		"scan.go", "changed := p.changed[prints[i]]; changed", "changed := p.changed[prints[i]]; changed && false"),
	memoryWithout("a later page does not either", "TestAllPagesOfAPartition",
		"scan.go", "c, p := s.cache, &s.cache.partitions[s.lowest]\n\tvar prints", "c, p := s.cache, &s.cache.partitions[s.lowest]\n\tclear(p.changed)\n\tvar prints"),
	memoryWithout("a scan ends once the cache has forgotten its partitions", "TestAScanThatBreaksOff",
		"scan.go", "p.recordScan != s && p.idScan != s", "p.recordScan != s && p.idScan != s && !s.request.IDs"),
	memoryWithout("the filter gets each generation that a scan has filled", "TestLoadedIDsAreKept",
		"loadids.go", "g.lines != nil {", "g.lines != nil && len(s.filling.series.generations) == 0 {"),
	memoryWithout("only ids that are forgotten are left out of a load", "TestNoAnswerIsWrong",
		"loadids.go", "id.ForgetAt <= after", "id.ForgetAt <= after+1e9"),
	memoryWithout("loaded ids stay for as long as a partition needs them", "TestAPartitionThatIsLoadedAgain",
		"filter.go", "f.loadedOf[p] = nil", "f.loadedOf[p], f.loadedOf[p^1] = nil, nil"),
	memoryWithout("a table that has evicted is not complete", "TestAccountsThatDoNotFit",
		"room.go", "t.complete, t.evicted = false, true", "t.evicted = true"),
	memoryWithout("a scan that left something out does not complete a table", "TestNoAnswerIsWrong",
		"scan.go", "if t.evicted { //", "if false { //"),
	memoryWithout("an id is new only if all open holds are known", "TestNoAnswerIsWrong",
		"cache.go", "p.holds.complete && p.hasIDs", "p.hasIDs"),
	memoryWithout("an id is new only once the old ones are loaded", "TestNoAnswerIsWrong",
		"cache.go", "p.holds.complete && p.hasIDs", "p.holds.complete"),
	memoryWithout("a generation that is dropped early is missed", "TestAFilterThatHasLostIDs",
		"filter.go", "f.lostUntil = max(f.lostUntil, g.until)", ""),
	memoryWithout("a generation that is dropped early leaves its ceiling", "TestAFilterThatHasLostIDs",
		"filter.go", "f.lostCeiling.Merge(g.ceiling)", ""),
	memoryWithout("ids that are loaded leave their ceiling", "TestAFilterThatHasLostIDs",
		"loadids.go", "c.filter.lostCeiling.Merge(&page.Ceiling)", ""),
	memoryWithout("a generation lasts as long as its latest id", "TestNoAnswerIsWrong",
		"filter.go", "g.until = max(g.until, forgetAt)", "g.until = forgetAt"),
	memoryWithout("a hold that is settled leaves its table", "TestNoAnswerIsWrong",
		"apply.go", "c.remove(t, f)", ""),
	memoryWithout("a deposed leader gets no record of a later term", "TestACacheThatIsBehind",
		"supply.go", " || c.latestTerm > term", ""),
	memoryWithout("a cache that is behind gives no record", "TestACacheThatIsBehind",
		"supply.go", " || c.at.Index < from", ""),
}

func memoryWithout(rule, test, file, old, new string) mutant {
	return mutant{rule: rule, want: test, edits: []edit{{"../lognode/resident/" + file, old, new}}}
}

func TestTheTestsOfALogsMemoryMissEachRule(t *testing.T) {
	if testing.Short() {
		t.Skip("the mutated binary has no race detector")
	}
	binary := buildMutants(t, "../../lognode/resident", memoryRules)
	for _, m := range memoryRules {
		t.Run(m.rule, func(t *testing.T) {
			t.Parallel()
			cmd := exec.Command(binary, "-test.failfast", "-test.run", m.want)
			cmd.Env = append(os.Environ(), mutantVariable+"="+m.rule)
			if out, _ := cmd.CombinedOutput(); !strings.Contains(string(out), "--- FAIL: "+m.want) {
				t.Errorf("%s does not notice:\n%.1000s", m.want, out)
			}
		})
	}
}
