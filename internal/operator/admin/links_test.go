package admin

import (
	"slices"
	"strings"
	"testing"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/api/logapi"
	"holdout/internal/api/witnessapi"
	"holdout/internal/lab/simtest"
)

// No probe is answered in any of these cases.
func TestTheSilenceOfAFencedHostIsNotCalledACut(t *testing.T) {
	for name, c := range map[string]struct {
		log     logapi.Status
		witness witnessapi.Status
		gateway gatewayapi.Status
		cut     []string
	}{
		"no recovery":              {cut: []string{"a-b", "a-x", "b-x"}},
		"a suspended log":          {log: logapi.Status{Suspended: true}, cut: []string{"b-x"}},
		"a log that heeds a fence": {log: logapi.Status{Refusal: logapi.MissedRecovery}, cut: []string{"b-x"}},
		"a suspended witness":      {witness: witnessapi.Status{Suspended: true}, cut: []string{"a-b"}},
		"a fenced gateway":         {gateway: gatewayapi.Status{Era: 1}, cut: []string{"a-b"}},
	} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			s := newScene(t)
			c.log.Site = "a"
			s.logSays(c.log)
			s.logSays(logapi.Status{Site: "b", Voters: everybody})
			s.says("x/witness", c.witness)
			s.says("x/gateway", c.gateway)
			status := Collect(t.Context(), s.env.AdminClient(s.Cluster))
			if cut := status.cutLinks(); !slices.Equal(cut, c.cut) || !strings.Contains(status.String(), "No answer crosses "+and(c.cut)+",") {
				t.Errorf("the cut links are %v, want %v:\n%v", cut, c.cut, status)
			}
		}))
	}
}
