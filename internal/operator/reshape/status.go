package reshape

import (
	"context"
	"errors"
	"fmt"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
)

// layoutTimeout is how long status waits for layouts if no answer names a newer one. Distant logs miss it, so nothing is concluded from their silence.
const layoutTimeout = 600 * time.Millisecond

// statusTimeout bounds the wait for the layout and the collection that follows it, since status must end within 2 s.
const statusTimeout = 1800 * time.Millisecond

// Status is admin.Collect for a client whose layout may be old. If a log that answers has a newer one, it asks the processes of that.
func Status(ctx context.Context, client *adminrpc.Client, collect func(context.Context, *adminrpc.Client) admin.Status) (admin.Status, error) {
	briefly, cancel := context.WithTimeout(ctx, layoutTimeout)
	defer cancel()
	inTime, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	layouts, unanswered := make(chan answer), 0
	returned := make(chan struct{})
	defer close(returned)
	askLog := func(client *adminrpc.Client, log cluster.Process) {
		unanswered++
		go func() {
			select {
			case layouts <- askLayout(inTime, client, log):
			case <-returned:
			}
		}()
	}
	for _, log := range client.Cluster.Logs() {
		askLog(client, log)
	}
	// The processes of the file are asked at once, and only once, since distant ones need all the time that there is.
	shared := admin.AskingOnce(inTime)
	begin := func(ctx context.Context, client *adminrpc.Client) <-chan admin.Status {
		collected := make(chan admin.Status, 1)
		go func() { collected <- collect(ctx, client) }()
		return collected
	}
	var status admin.Status
	collecting, awaitingLogs, repeated := begin(shared, client), briefly.Done(), false
	for {
		select {
		case <-awaitingLogs:
			awaitingLogs = nil
		case a := <-layouts:
			if unanswered--; errors.Is(a.err, format.ErrUnsupported) {
				return admin.Status{}, fmt.Errorf("the cluster's %w", a.err)
			} else if a.newer != nil && a.newer.Version > client.Cluster.Version {
				client = client.For(a.newer)
				collecting = begin(shared, client)
			}
		case status = <-collecting:
			if collecting = nil; status.NewerLayoutAt() != "" {
				askLog(client, status.NewerLayoutAt()) // its layout may have changed since it was first asked
			}
		}
		outdated := status.NewerLayoutAt() != ""
		switch {
		case collecting != nil || unanswered > 0 && (outdated || awaitingLogs != nil):
		case status.Denial() != nil:
			return admin.Status{}, fmt.Errorf("%w; no other process has taken the login within a second", status.Denial())
		case !outdated:
			return status, nil
		case repeated || inTime.Err() != nil:
			return status.Incomplete("any processes that it lacks"), nil
		default: // that log has just died
			shared, repeated = admin.AskingOnce(inTime), true
			collecting = begin(shared, client)
		}
	}
}

// WithLayoutOf gives a client with a log's layout, if that is newer.
func WithLayoutOf(ctx context.Context, client *adminrpc.Client, log cluster.Process) (*adminrpc.Client, error) {
	ctx, cancel := context.WithTimeout(ctx, logTimeout)
	defer cancel()
	layout, err := LayoutAt(ctx, client, log)
	if err != nil {
		return nil, fmt.Errorf("the current layout is not known: %w", err)
	}
	return client.For(layout), nil
}
