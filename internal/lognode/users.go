package lognode

import (
	"cmp"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/net/transport"
	"holdout/internal/wire"
)

// showUsersEvery keeps the requests that a gateway has under way from each getting a copy of the file.
const showUsersEvery = 250 * time.Millisecond

// usersShown is the last file of users that a gateway was sent.
type usersShown struct {
	serial int64
	at     time.Duration
}

// turnsAway reports whether a batch or a read was checked against an outdated file of users, and if so sends the gateway the newest.
//
// Invariant: once a log knows of a file, it takes no request of a user whom that has removed, however long the gateway was stalled or cut off.
// The file goes with the refusal, so that no payment has to wait for a new connection.
func (s *Server) turnsAway(gateway cluster.Process, serial int64) bool {
	if s.keys == nil || serial >= s.keys.Users().Serial() || s.layout.Current().Format < format.Fifth {
		return false
	}
	newest, shownBy := s.keys.NewestUsers()
	now := usersShown{newest.Serial(), s.clock.Monotonic()}
	value, _ := s.usersShown.Load(gateway)
	if last, _ := value.(usersShown); last.serial != now.serial || now.at-last.at >= showUsersEvery {
		s.usersShown.Store(gateway, now)
		send(s.net, gateway, transport.Bulk, &wire.Users{Of: cmp.Or(shownBy, s.self), Text: string(newest.Marshal())})
	}
	return true
}
