package setup

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"holdout/internal/auth/certs"
	"holdout/internal/auth/users"
	"holdout/internal/cluster"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func refused(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("got %v, want a refusal with %q", err, words)
	}
}

func plan(sites ...string) Plan {
	return Plan{Name: "kestrel", Sites: sites, Entries: []string{"nyc=a,w", "den=a"}, Stores: 2, FirstPort: 7100, ClientPort: 6379}
}

func founded(t *testing.T) (Office, *cluster.Cluster) {
	c, err := plan("ash=a").Cluster()
	must(t, err)
	o := Office{Keys: certs.Folder(filepath.Join(t.TempDir(), "keys"))}
	must(t, o.Found(c))
	return o, c
}

func TestAPlanDealsOutEachHostsPorts(t *testing.T) {
	c, err := plan("ash=a", "chi=b,fd00::1").Cluster()
	must(t, err)
	for p, want := range map[cluster.Process][]string{
		"ash/store-1": {"a:7104", "a:7105"},
		"chi/store-0": {"[fd00::1]:7100", "[fd00::1]:7101"},
		"chi/store-1": nil,
		"nyc/witness": {"w:7100", "w:7101"},
		"den/gateway": {"a:7108", "a:7109", "a:6380"},
	} {
		if got := c.Addresses(p); !slices.Equal(got, want) {
			t.Errorf("%s is at %v, want %v", p, got, want)
		}
	}
	for _, bad := range []string{"ash", "ash=", "ash=a,,b", "ash=a:7000", "Ash=a", "nyc=a"} {
		if _, err := plan(bad).Cluster(); err == nil {
			t.Errorf("--site %s was taken", bad)
		}
	}
}

func TestOnlyTheListOfAuthoritiesIsPublic(t *testing.T) {
	o, c := founded(t)
	must(t, filepath.WalkDir(filepath.Dir(string(o.Keys)), func(path string, entry fs.DirEntry, _ error) error {
		info, err := entry.Info()
		if err == nil && !entry.IsDir() && path != o.Keys.AuthorityFile() && info.Mode().Perm() != 0o600 {
			t.Errorf("%s has mode %v", path, info.Mode())
		}
		return err
	}))
	if text, err := os.ReadFile(o.Keys.AuthorityFile()); err != nil || strings.Contains(string(text), "KEY") {
		t.Errorf("%v in:\n%s", err, text)
	}
	refused(t, o.Found(c), "exists")
	refused(t, o.Issue(c, []cluster.Process{"../log"}, nil, certs.DefaultLife), "cannot name")
	refused(t, o.AddUser("../ann", users.Admin), "cannot name")
}

func TestTheLastAdminStays(t *testing.T) {
	o, _ := founded(t)
	must(t, o.AddUser("app", users.ReadWrite))
	refused(t, o.AddUser("app", users.Admin), "already")
	refused(t, o.RemoveUser(FirstAdmin), "no admin")
	must(t, errors.Join(o.AddUser("ann", users.Admin), o.RemoveUser(FirstAdmin)))
	refused(t, o.ResetUser(FirstAdmin), "no user")
}

func TestTheStepsOfANewAuthorityKeepTheirOrderAndCanBeRepeated(t *testing.T) {
	o, c := founded(t)
	old, err := o.authority()
	must(t, err)
	refused(t, o.SwitchAuthority(c), "authority add")
	must(t, errors.Join(o.AddAuthority(c), o.AddAuthority(c)))
	refused(t, o.DropAuthorities(), "switch` first")
	must(t, o.SwitchAuthority(c))
	must(t, old.Issue(o.Keys, "ash/log", nil, certs.DefaultLife)) // as if the switch had stopped short of it
	refused(t, o.DropAuthorities(), "switch` again")
	must(t, errors.Join(o.SwitchAuthority(c), o.DropAuthorities(), o.DropAuthorities()))
	for _, p := range c.Processes() {
		ring, err := certs.Open(o.Keys, c.ID, p)
		must(t, err)
		if s := ring.Status(); len(s.Trusts) != 1 || s.Issuer == certs.Fingerprint(old.Certificate().Raw) {
			t.Errorf("%s has %+v", p, s)
		}
	}
}

func TestFoundingOverwritesNoSecretOfAnEarlierCluster(t *testing.T) {
	o, c := founded(t)
	before, err := ReadLogin(FirstAdmin, o.SecretFile(FirstAdmin))
	must(t, err)
	must(t, os.RemoveAll(string(o.Keys)))
	must(t, os.Remove(o.authorityFile()))
	refused(t, o.Found(c), "admin.secret exists")
	if after, err := ReadLogin(FirstAdmin, o.SecretFile(FirstAdmin)); after != before {
		t.Errorf("the secret has changed, and reading it gives %v", err)
	}
}
