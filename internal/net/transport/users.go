package transport

import (
	"context"
	"sync"
	"time"

	"holdout/internal/auth/users"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/wire"
)

// A log shows its file of users whenever it compares layouts, so that a process which has missed the file still refuses a removed user.

func (n *Network) showsUsers() bool { return n.keys != nil && wire.MaySendLayout(n.self) }

// usersToShow is empty for any other process. A list that would not fit a frame must not keep layouts from spreading.
func (n *Network) usersToShow() string {
	if !n.showsUsers() {
		return ""
	}
	filed, _ := n.keys.FiledUsers()
	if text := filed.Marshal(); len(text) <= maxLayoutBytes-smallFrameBytes {
		return string(text)
	}
	return ""
}

// usersSerialFor is what a log says of its file when it calls a gateway, and otherwise zero.
func (n *Network) usersSerialFor(to cluster.Process) int64 {
	if !n.showsUsers() || to.Role() != cluster.RoleGateway {
		return 0
	}
	filed, _ := n.keys.FiledUsers()
	return filed.Serial()
}

// catchUpOnUsers fetches the file of a log whose hello names one that this gateway has missed. It comes before
// that log's first frame, so a gateway that was down or cut off follows no leader while it admits a user whom that one has removed.
func (n *Network) catchUpOnUsers(ctx context.Context, log *peer, serial int64) error {
	if n.keys == nil || !n.keys.MissedUsers(serial) {
		return nil
	}
	return n.compareWith(ctx, log)
}

// FetchUsers returns once a log has shown its file of users, or has failed to.
func (n *Network) FetchUsers(log cluster.Process) {
	if p := n.peer(log); p != nil {
		_ = n.compareWith(p.ctx, p) // a log with a new file keeps calling by itself
	}
}

// takeUsers believes whom it would believe about a layout.
func (n *Network) takeUsers(from cluster.Process, text string) {
	if n.keys == nil || text == "" || !wire.MaySendLayout(from) || n.layout.Current().Gone(from) {
		return
	}
	if list, err := users.Parse([]byte(text)); err != nil {
		n.complain("cannot read the users that a log has shown", "from", from, "error", err)
	} else if n.keys.HeedUsers(from, list) {
		n.log.Info("a log has another file of users, which changes who is admitted here", "log", from)
	}
}

// announceUsers has a log call every peer when its file of users changes.
func (n *Network) announceUsers(refiled <-chan struct{}) {
	var again <-chan time.Time // since an exchange that was under way may deliver the older file last
	for {
		select {
		case <-refiled:
			_, refiled = n.keys.FiledUsers()
			again = time.After(n.timing.longAttempt)
		case <-again:
		case <-n.ctx.Done():
			return
		}
		for _, p := range *n.peers.Load() {
			n.compareAgain(p)
		}
	}
}

// recheckUsers keeps asking each log whose file of users is in doubt, and forgets the file of one that does not answer.
func (n *Network) recheckUsers() {
	for clock.Sleep(n.ctx, time.Second) {
		var asking sync.WaitGroup
		for log, list := range n.keys.DoubtedUsers() {
			asking.Go(func() {
				p := n.peer(log)
				if p != nil && n.compareWith(p.ctx, p) == nil || n.ctx.Err() != nil {
					return
				}
				if n.keys.ForgetUsers(log, list) {
					n.log.Info("a log does not answer and its file of users was taken back elsewhere, which changes who is admitted here", "log", log)
				}
				n.compareAgain(p) // for when it returns
			})
		}
		asking.Wait()
	}
}
