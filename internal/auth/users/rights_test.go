package users

import (
	"strings"
	"testing"

	"holdout/internal/engine/rights"
)

func withRights(l *List, login Login, role Role, flags string) (*List, error) {
	r, err := rights.Parse(flags)
	if err != nil {
		return nil, err
	}
	return l.WithRights(login, role, r)
}

func TestRightsSurviveTheFileWhateverTheirBytes(t *testing.T) {
	r, err := rights.New([]string{"resend", "restrict"}, []string{"shop:*", " --read \"*\"\n# end\n"}, []string{"café,\xff\\*", strings.Repeat("x", 300)})
	if err != nil {
		t.Fatal(err)
	}
	app := NewLogin("app")
	written, _ := listOf(t, Admin, NewLogin("admin")).WithRights(app, Payments, r)
	read, err := Parse(written.Marshal())
	if err != nil || read.Check(app).Rights != r {
		t.Fatalf("%v in:\n%s", err, written.Marshal())
	}
	narrower, _ := withRights(read, app, Payments, `--debit "shop:1"`)
	if !(&Admitted{read.Find("app"), read}).LapsedIn(narrower) || read.Intersect(narrower).Check(app).Role != Nobody {
		t.Error("a user outlasts a change of its rights")
	}
}

// Release 1.3.0 skips each line that begins with #, and refuses a whole file for any other line that it cannot read.
func TestTheLastReleaseReadsAFileWithRightsAndAdmitsNoUserWhoHasAny(t *testing.T) {
	plain := listOf(t, Admin, NewLogin("admin"))
	l, _ := withRights(plain, NewLogin("app"), ReadWrite, `--debit "a"`)
	var seen []string
	for line := range strings.Lines(string(l.Marshal())) {
		if line[0] != '#' {
			seen = append(seen, line)
		}
	}
	if len(seen) != 1 || !strings.Contains(string(plain.Roster()), seen[0]) || string(l.WithoutRights().Roster()) != string(plain.Roster()) {
		t.Errorf("it sees %q", seen)
	}
}

func TestRightsThatWouldMisleadAreRefused(t *testing.T) {
	whole, _ := withRights(new(List), NewLogin("app"), Payments, `--allow force`)
	for flags, roles := range map[string][]Role{
		`--allow force`:          {Monitor, ReadOnly, ReadWrite, Admin},
		`--debit "a"`:            {Monitor, ReadOnly, Admin},
		`--read "a"`:             {Monitor, Payments, ReadWrite, Admin},
		`--debit "a" --read "a"`: {Monitor, ReadOnly, Admin},
		`--allow all`:            {Payments},
		`--debit ""`:             {Payments},
		`--debit a`:              {Payments},
		`--debit "a" --hours 9`:  {Payments},
		`--debit "` + strings.Repeat("x", rights.MaxScopeBytes) + `"`: {Payments},
	} {
		for _, role := range roles {
			edited := strings.NewReplacer("payments", role.String(), "--allow force", flags).Replace(string(whole.Marshal()))
			_, added := withRights(new(List), NewLogin("app"), role, flags)
			if _, read := Parse([]byte(edited)); added == nil || read == nil {
				t.Errorf("%s with %.40s: adding gives %v, and a file gives %v", role, flags, added, read)
			}
		}
	}
}
