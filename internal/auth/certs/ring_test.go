package certs

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/auth/users"
	"holdout/internal/cluster"
)

const self cluster.Process = "chi/log"

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newAuthority(t testing.TB, clusterID string) *Authority {
	a, err := CreateAuthority(filepath.Join(t.TempDir(), "authority.pem"), clusterID)
	must(t, err)
	return a
}

func newRing(t testing.TB) (*Ring, *Authority) {
	f, a := Folder(t.TempDir()), newAuthority(t, "ours")
	list, err := new(users.List).With(users.NewLogin("admin"), users.Admin)
	must(t, err)
	must(t, errors.Join(f.SaveAuthorities(Trust{a.Certificate()}), f.SaveUsers(list), a.Issue(f, self, []string{"10.0.0.1"}, time.Hour)))
	r, err := Open(f, "ours", self)
	must(t, err)
	return r, a
}

func halve(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return os.Truncate(path, info.Size()/2)
}

func TestUnfitFilesChangeNothing(t *testing.T) {
	for want, spoil := range map[string]func(Folder, *Authority) error{
		"no such file":      func(f Folder, _ *Authority) error { return os.Remove(f.KeyFile(self)) },
		"PEM":               func(f Folder, _ *Authority) error { return halve(f.KeyFile(self)) },
		"not a whole list":  func(f Folder, _ *Authority) error { return halve(f.AuthorityFile()) },
		"the whole file":    func(f Folder, _ *Authority) error { return halve(f.UsersFile()) },
		"chmod 600":         func(f Folder, _ *Authority) error { return os.Chmod(f.KeyFile(self), 0o644) },
		"expired":           func(f Folder, a *Authority) error { return a.Issue(f, self, nil, -time.Minute) },
		"unknown authority": func(f Folder, _ *Authority) error { return newAuthority(t, "ours").Issue(f, self, nil, time.Hour) },
		"is for ash/log": func(f Folder, a *Authority) error {
			return errors.Join(a.Issue(f, "ash/log", nil, time.Hour), os.Rename(f.KeyFile("ash/log"), f.KeyFile(self)))
		},
	} {
		r, a := newRing(t)
		before, list := r.Status(), r.Users()
		must(t, spoil(r.folder, a))
		changed, _ := r.Reload()
		if after := r.Status(); changed || r.Users() != list || after.Certificate != before.Certificate || !strings.Contains(after.Problem, want) {
			t.Errorf("changed: %v, status %+v; want a problem with %q", changed, after, want)
		}
		if _, err := Open(r.folder, "ours", self); err == nil {
			t.Errorf("a process started despite %q", want)
		}
	}
}

func TestABadCertificateDoesNotHoldUpUsers(t *testing.T) {
	r, _ := newRing(t)
	list, err := r.Users().With(users.NewLogin("ann"), users.Admin)
	must(t, errors.Join(err, r.folder.SaveUsers(list), os.Remove(r.folder.KeyFile(self))))
	if r.Reload(); r.Users().Find("ann").Role != users.Admin {
		t.Error("the new list was not taken up")
	}
}

func TestARenewalKeepsTheHostsAndMovesTheExpiry(t *testing.T) {
	r, a := newRing(t)
	replaced := r.Replaced()
	must(t, a.Issue(r.folder, self, []string{"ledger.example.com"}, DefaultLife))
	_, err := r.Reload()
	must(t, err)
	<-replaced
	if left := time.Until(r.Status().Expires); left < DefaultLife-time.Hour || left > DefaultLife {
		t.Errorf("it expires in %v", left)
	}
	if hosts := Hosts(r.credentials.Load().own.Leaf); !slices.Equal(hosts, []string{"ledger.example.com", "10.0.0.1"}) {
		t.Errorf("it is good for %v", hosts)
	}
}

func TestATrustedAuthorityOfAnotherClusterProvesNothing(t *testing.T) {
	r, ours := newRing(t)
	theirs, elsewhere := newAuthority(t, "theirs"), Folder(t.TempDir())
	must(t, errors.Join(theirs.Issue(elsewhere, self, nil, time.Hour), r.folder.SaveAuthorities(Trust{ours.Certificate(), theirs.Certificate()})))
	_, err := r.Reload()
	must(t, err)
	foreign, err := elsewhere.Certificate(self)
	must(t, err)
	for _, certificate := range []*x509.Certificate{foreign, ours.Certificate()} {
		if who, err := r.Identify(tls.ConnectionState{PeerCertificates: []*x509.Certificate{certificate}}); !errors.Is(err, ErrWrongCertificate) {
			t.Errorf("%s passed as %q, %v", certificate.Subject, who.Process, err)
		}
	}
}

func FuzzParseTrust(f *testing.F) {
	f.Add(encodeCertificate(newAuthority(f, "ours").Certificate().Raw))
	f.Add([]byte(" \n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		if trust, err := parseTrust(text); err == nil && len(trust) == 0 {
			t.Fatalf("%q trusts nobody, and is no error", text)
		}
	})
}

func TestADamagedAuthorityIsNotPassedOver(t *testing.T) {
	first, second := encodeCertificate(newAuthority(t, "ours").Certificate().Raw), encodeCertificate(newAuthority(t, "ours").Certificate().Raw)
	for _, damaged := range [][]byte{first[:len(first)/2], first[len(first)/2:]} {
		if trust, err := parseTrust(slices.Concat(damaged, []byte("\n"), second)); err == nil {
			t.Errorf("it takes %d of two authorities", len(trust))
		}
	}
}
