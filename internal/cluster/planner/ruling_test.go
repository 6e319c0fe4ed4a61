package planner

import (
	"strings"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/format"
)

func TestAnOperatorTrustsExactlyOneCopy(t *testing.T) {
	type stores = []cluster.Process
	const ash0, ash1, chi = "ash/store-0", "ash/store-1", "chi/store-0"
	for name, test := range map[string]struct {
		parties, earlierWinners stores
		trust                   string
		want                    cluster.Process // empty if the choice must be refused
	}{
		"a site whose two copies are parties":    {parties: stores{ash0, ash1, chi}, trust: "ash"},
		"a site with a loser and a winner away":  {parties: stores{ash1}, earlierWinners: stores{ash0, chi}, trust: "ash"},
		"one store of such a site":               {parties: stores{ash0, ash1, chi}, trust: ash1, want: ash1},
		"a site with one copy":                   {parties: stores{ash0, ash1, chi}, trust: "chi", want: chi},
		"a site whose second copy was not heard": {parties: stores{ash0, chi}, trust: "ash", want: ash0},
	} {
		c := cluster.Loopback([]string{"ash", "chi"}, []string{"nyc"}, 2, 1000)
		c.Format, c.Sites[0].Copies = format.Third, 2
		c.Sites[0].Deal()
		c.SetRuling(0, cluster.Ruling{Disputed: true, Suspects: test.parties, Trusted: test.earlierWinners})
		next, _, err := Change{Trust: test.trust, TrustFor: c.Disputed}.Apply(c)
		if test.want == "" {
			if err == nil || !strings.Contains(err.Error(), ash0) || !strings.Contains(err.Error(), ash1) {
				t.Errorf("%s: got %v, want a refusal that names both stores", name, err)
			}
		} else if err != nil {
			t.Errorf("%s: %v", name, err)
		} else if r := next.RulingOn(0); r.Disputed || len(r.Trusted) != 1 || r.Trusted[0] != test.want {
			t.Errorf("%s: the ruling is %+v", name, r)
		}
	}
}
