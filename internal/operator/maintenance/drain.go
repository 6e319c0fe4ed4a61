package maintenance

import (
	"context"
	"errors"
	"fmt"

	"holdout/internal/api/logapi"
	"holdout/internal/net/adminrpc"
	"holdout/internal/voting"
	"holdout/internal/voting/quorum"
)

// Drain returns once a site neither leads nor votes, and every voter has that on
// its disk. Before then a voter that restarted could still wait for the site.
func Drain(ctx context.Context, client *adminrpc.Client, site string) error {
	return ask(ctx, client, logapi.Drain, site, func(s voting.Status, h quorum.Host) (taken bool, err error) {
		switch {
		case !s.Members.Drained.Has(h) || s.Voters.Has(h):
			err = fmt.Errorf("%s waits until the others can do without it, and will then be voted out; see `holdout status`, or call it off with `holdout undrain %[1]s`", site)
		case s.Unsettled != "":
			err = fmt.Errorf("%s is voted out, but do not stop it yet: %s", site, s.Unsettled)
		}
		return s.Members.Drained.Has(h), err
	})
}

// Undrain lets a site vote again, as soon as it is healthy and current.
func Undrain(ctx context.Context, client *adminrpc.Client, site string) error {
	return ask(ctx, client, logapi.Undrain, site, func(s voting.Status, h quorum.Host) (taken bool, err error) {
		if s.Members.Drained.Has(h) {
			return false, errors.New("the leader cannot change the membership just now; see `holdout status`")
		}
		return true, nil
	})
}

// ask puts a request about a site to each leader until one has taken it into the
// membership, and waits until pending has no complaint. If it is refused at
// the outset, nothing has changed, and that is the answer.
func ask(ctx context.Context, client *adminrpc.Client, op adminrpc.Operation[quorum.Host, struct{}], site string,
	pending func(voting.Status, quorum.Host) (taken bool, err error)) error {
	host, err := hostOfSite(client.Cluster, site)
	if err != nil {
		return err
	}
	request := func(ctx context.Context) error { return tellLeader(ctx, client, op, host) }
	if err := keepTrying(ctx, hiccup, request); err != nil {
		return err
	}
	return keepTrying(ctx, timeout, func(ctx context.Context) error {
		status, err := leadersView(ctx, client)
		if err != nil {
			return err
		}
		taken, err := pending(status, host)
		if !taken {
			if err := request(ctx); err != nil {
				return err
			}
		}
		return err
	})
}
