package admin

import (
	"strings"
	"testing"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/net/adminrpc"
)

func TestAProcessThatDeniesTheLoginIsNotTakenForDead(t *testing.T) {
	c := cluster.Loopback(everybody, []string{"x", "y"}, 1, 8000)
	for headline, gateway := range map[string]*gatewayapi.Status{
		"DEGRADED: writable, 3 of 3 sites voting, margin unknown": {Writable: true, Leader: "a"},
		"NOT WRITABLE": {Leader: "a"},
	} {
		heard := newAnswers()
		for _, p := range c.Processes() {
			switch {
			case p.Place() == "a" || p.Place() == "y":
				heard.denials[p] = adminrpc.ErrDenied
			case p.Role() == cluster.RoleLog:
				heard.add(p, &logapi.Status{Site: p.Place(), Voters: everybody, Leader: "a", Refusal: "a leads"})
			case p.Role() == cluster.RoleGateway:
				heard.add(p, gateway)
			default:
				heard.add(p, BlankStatus(p.Role()))
			}
		}
		if text := heard.sumUp(c).String(); !strings.HasPrefix(text, headline) || strings.Contains(text, "Start ") || !strings.Contains(text, "other keys or users") {
			t.Errorf("want %q, the denials, and no advice to start anything; got:\n%s", headline, text)
		}
	}
}
