package upstream

import (
	"slices"

	"holdout/internal/auth/users"
	"holdout/internal/engine"
	"holdout/internal/format"
)

// A session checks its user as it reads each command, but the command may then wait, and the gateway may have missed a file of users.
// So the user is checked again whenever a command leaves. A log with a newer file ignores the request, and sends that file.
//
// Invariant: a batch or a read names the serial of a list that has the users of all its commands.

// ReplyLoginLapsed answers a command that has not run, because its user no longer counts.
var ReplyLoginLapsed = engine.Error("NOAUTH this user was removed or given a new secret; connect again")

// Users lists those whom the gateway admits now. It is nil without keys.
func (s *Shared) Users() *users.List {
	if s.Keys == nil {
		return nil
	}
	return s.Keys.Users()
}

// serialOf is what a request says of the list that it was checked against.
func (s *Shared) serialOf(list *users.List) int64 {
	if list == nil || s.Layout.Current().Format < format.Fifth {
		return 0
	}
	return list.Serial()
}

// checkUsers brings a batch up to date before it is sent again. If the batch has run, the leader still gives the replies of then.
//
// A command that nobody waits for has no user to check, and is left out too.
func (s *Stream) checkUsers(b *batch) {
	list := s.router.Users()
	serial := s.router.serialOf(list)
	if list == b.users && serial == b.message.Users {
		return
	}
	commands := slices.Clone(b.message.Commands)
	for i := range commands {
		if c := b.handles[i].call(); c == nil || c.Login.LapsedIn(list) {
			commands[i] = commands[i].Refused(ReplyLoginLapsed)
		}
	}
	b.users, b.message.Users = list, serial
	b.replaceCommands(commands)
}

// resendTurnedAway follows a log's file of users. It does not wait for a probe, so the other users lose only a round trip.
func (r *Router) resendTurnedAway() {
	serial := r.serialOf(r.Users())
	for _, s := range []*Stream{r.Stream, r.HeavyStream} {
		for n := s.sent.Head; n < s.again; n++ {
			if b := s.sent.At(n); !b.complete && b.message.Users < serial {
				s.again = n
				s.startWaiting()
			}
		}
	}
	for _, s := range []*Reads{r.Reads, r.HeavyReads, r.Local.Ready, r.Local.Waiting} {
		for n := s.attempts.Head; n < s.attempts.Tail; n++ {
			if a := s.attempts.At(n); !a.begun && a.users < serial {
				s.retry(a, 0)
			}
		}
		s.trim()
	}
}
