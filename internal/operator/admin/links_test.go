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
		"no recovery":                     {cut: []string{"a-b", "a-x", "b-x"}},
		"a suspended log":                 {log: logapi.Status{Suspended: true}, cut: []string{"b-x"}},
		"a log that heeds a fence":        {log: logapi.Status{Refusal: logapi.MissedRecovery}, cut: []string{"b-x"}},
		"a suspended witness":             {witness: witnessapi.Status{Suspended: true}, cut: []string{"a-b"}},
		"a witness that heeds a fence":    {witness: witnessapi.Status{Fenced: new(true)}, cut: []string{"a-b"}},
		"a gateway that missed --abandon": {gateway: gatewayapi.Status{Era: 1}, witness: witnessapi.Status{Fenced: new(false)}, cut: []string{"a-b", "a-x", "b-x"}},
		"a fenced gateway":                {gateway: gatewayapi.Status{Era: 1}, cut: []string{"a-b"}},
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

func TestAWritableClusterNamesTheRecoveryThatKeepsHostsOut(t *testing.T) {
	for name, c := range map[string]struct {
		log     logapi.Status
		witness witnessapi.Status
	}{
		"suspended":       {logapi.Status{Site: "a", Suspended: true}, witnessapi.Status{Suspended: true}},
		"heeding a fence": {logapi.Status{Site: "a", Refusal: logapi.MissedRecovery}, witnessapi.Status{Fenced: new(true)}},
	} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			s := newScene(t)
			s.logSays(c.log)
			s.logSays(lastSite)
			s.says("x/witness", c.witness)
			s.says("x/gateway", gatewayapi.Status{Writable: true, Leader: "b"})
			status := s.expect("DEGRADED", "b", lastSite.Voters, Down, Voting, Down)
			for _, host := range []string{"a/log", "x/witness"} {
				if !slices.ContainsFunc(status.Concerns, func(c Concern) bool {
					return c.Degrades && strings.HasPrefix(c.Text, host) && strings.Contains(c.Text, "recover --abandon")
				}) {
					t.Errorf("nothing says how to free %s:\n%v", host, status)
				}
			}
			if text := status.String(); strings.Contains(text, "cannot hear") || strings.Contains(text, "leader's reach") {
				t.Errorf("the network is blamed:\n%s", text)
			}
		}))
	}
}
