package certs

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// Release 1.1.0 goes on taking an operator's overheard proof until its authority has this very word in its name.
func TestOnlyASuccessorHasTheMarkThatTheLastReleaseLooksFor(t *testing.T) {
	marked := func(a *Authority, err error) bool {
		must(t, err)
		return slices.Contains(a.Certificate().Subject.OrganizationalUnit, "successor")
	}
	if marked(CreateAuthority(filepath.Join(t.TempDir(), "first.pem"), "cluster")) {
		t.Error("the first authority is marked as a successor")
	}
	if !marked(CreateSuccessor(filepath.Join(t.TempDir(), "next.pem"), "cluster")) {
		t.Error("its successor is not marked")
	}
}

func TestOnlyAMissingCertificateLosesItsHosts(t *testing.T) {
	f, a, hosts := Folder(t.TempDir()), newAuthority(t, "ours"), []string{"ledger.example.com"}
	renew := func() []string {
		must(t, a.Issue(f, self, nil, time.Hour))
		certificate, err := f.Certificate(self)
		must(t, err)
		return Hosts(certificate)
	}
	must(t, a.Issue(f, self, hosts, time.Hour))
	must(t, os.Chmod(f.KeyFile(self), 0o644))
	if got := renew(); !slices.Equal(got, hosts) {
		t.Errorf("the renewal of a file that all could read covers %v", got)
	}
	must(t, halve(f.KeyFile(self)))
	if a.Issue(f, self, nil, time.Hour) == nil {
		t.Error("a damaged file was renewed, though its hosts are not known")
	}
	must(t, os.Remove(f.KeyFile(self)))
	if got := renew(); len(got) > 0 {
		t.Errorf("a new certificate covers %v", got)
	}
}

func TestOthersCannotChangeTheAuthoritiesWhateverTheUmask(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0))
	r, _ := newRing(t)
	info, err := os.Stat(r.folder.AuthorityFile())
	if must(t, err); info.Mode().Perm() != 0o644 {
		t.Errorf("the file has the mode %v", info.Mode())
	}
}

func TestAnExpiredAuthorityIssuesNothingAndCanBeReplaced(t *testing.T) {
	r, _ := newRing(t)
	path, template := filepath.Join(t.TempDir(), "expired.pem"), *newAuthority(t, "ours").Certificate()
	template.NotAfter, template.PublicKey = time.Now().Add(-time.Hour), nil
	must(t, writePair(path, &template, nil))
	expired, err := LoadAuthority(path)
	must(t, err)
	if err := expired.Issue(r.folder, self, nil, time.Hour); err == nil || !strings.Contains(err.Error(), "holdout authority add") {
		t.Errorf("issuing gives %v", err)
	}
	next := newAuthority(t, "ours")
	must(t, r.folder.SaveAuthorities(Trust{expired.Certificate(), next.Certificate()}))
	must(t, next.Issue(r.folder, self, nil, time.Hour))
	_, err = r.Reload()
	must(t, err)
}
