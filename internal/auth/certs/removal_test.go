package certs

import (
	"errors"
	"testing"

	"holdout/internal/auth/users"
	"holdout/internal/lab/known"
)

// The copy of the new file breaks off halfway, so the process even knows that its list may be out of date.
func TestAProcessThatHearsFromNoLogRefusesARemovedUser(t *testing.T) {
	r, _ := newRing(t)
	leaver := users.NewLogin("leaver")
	list, err := r.Users().With(leaver, users.ReadWrite)
	must(t, err)
	must(t, r.folder.SaveUsers(list))
	_, err = r.Reload()
	must(t, err)

	must(t, errors.Join(r.folder.SaveUsers(list.Without(leaver.Name)), halve(r.folder.UsersFile())))
	if _, err := r.Reload(); err == nil {
		t.Fatal("it took half a file")
	}
	var seen error
	if r.Users().Check(leaver).Role != users.Nobody {
		seen = errors.New("the removed user is admitted")
	}
	known.Limit(t, "removed-user-is-admitted", "is admitted", seen)
}
