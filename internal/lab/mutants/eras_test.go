package mutants

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// The servers heed word of a later era outside the core, and no random schedule forces a recovery.
// So a test of the log's own must miss these rules, and want is what it then says.
var eraRules = []mutant{
	without("a host that was cleared before it could ask heeds a later era", "", "the old voters serve, or do not say why not",
		edit{"../net/transport/spread.go", "p == nil || p.agreed.Load()", "p == nil || true"}),
	without("a log that has heard of a later era counts no restored witness", "", "suspect = true: heeded = true",
		edit{"../lognode/era.go", "if m.FromSuspect() && (", "if false && ("}),
}

func TestTheLogsTestMissesEachRuleOfALaterEra(t *testing.T) {
	if testing.Short() {
		t.Skip("the mutated binary has no race detector")
	}
	binary := buildMutants(t, "../../lognode", eraRules)
	for _, m := range eraRules {
		t.Run(m.rule, func(t *testing.T) {
			t.Parallel()
			run := exec.CommandContext(t.Context(), binary, "-test.run=^TestVotersThatHearOfARecoveryLateServeNobody$/nyc/witness")
			run.Env = append(os.Environ(), mutantVariable+"="+m.rule)
			if out, err := run.CombinedOutput(); err == nil || !strings.Contains(string(out), m.want) {
				t.Errorf("it does not fail with %q: %v\n%s", m.want, err, out)
			}
		})
	}
}
