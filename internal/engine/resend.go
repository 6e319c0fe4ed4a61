package engine

import (
	"fmt"
	"strings"
)

// While expiry is paused, clients send again the writes that a restore or a forced recovery has given up. Each of those
// succeeded once. It can fail now only because something that came before it is still missing: another write, or an expiry.
// The exception is a part of a MULTI or a script that was refused the first time too. Nothing here can tell that from a part
// that had succeeded, so it waits as well, and its holds stay open: see journal/bug-script-with-a-fallback-cannot-be-sent-again.md.
//
// Invariant: while expiry is paused, no refusal spends an id. The command is postponed instead: it is undone
// whole, be it a MULTI or a script, and answered UNAVAILABLE.

// postpone has the running command undone. The first reason stands, since the later ones may follow from it.
func (m *machine) postpone(reason string) {
	if m.resending.reason == "" {
		m.resending.reason = reason
	}
}

// unlessResending passes a refusal on, and postpones the running command if expiry is paused.
// The reason leaves out the refusal's code, which a client might search for and take as final.
func (m *machine) unlessResending(id []byte, refusal Reply) Reply {
	if m.expiryPaused {
		_, reason, _ := strings.Cut(string(refusal.Text), " ")
		m.postpone(fmt.Sprintf("%s (id %q)", reason, shownName(id)))
	}
	return refusal
}

func replyPostponed(reason string) Reply {
	return Error("UNAVAILABLE this may depend on money in holds or on a write that is yet to be sent again, " +
		"so it stays undecided until it can run or an operator runs `holdout resume-expiry`: " + reason)
}
