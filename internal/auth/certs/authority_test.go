package certs

import (
	"path/filepath"
	"slices"
	"testing"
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
