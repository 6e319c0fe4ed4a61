package reshape

import (
	"context"
	"errors"
	"fmt"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
)

// layoutPatience keeps status quick while every log hangs. Distant logs miss it, so nothing is concluded from their silence.
const layoutPatience = 600 * time.Millisecond

// statusPatience bounds the wait for the layout and the collection that follows it, since status must end within 2 s.
const statusPatience = 1800 * time.Millisecond

// Status is admin.Collect for a client whose layout may be old. If a log that answers has a newer one, it asks the processes of that.
func Status(ctx context.Context, client *adminrpc.Client, collect func(context.Context, *adminrpc.Client) admin.Status) (admin.Status, error) {
	// The processes of the file are asked at once, since distant ones need all the time that there is.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	filed, ofFile := client, make(chan admin.Status, 1)
	go func() { ofFile <- collect(ctx, filed) }()
	briefly, cancel := context.WithTimeout(ctx, layoutPatience)
	defer cancel()
	inTime, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	client, err := Refresh(briefly, client)
	denied := errors.Is(err, adminrpc.ErrDenied)
	if err != nil && !denied {
		return admin.Status{}, err
	}
	var status admin.Status
	if client.Cluster.Version == filed.Cluster.Version {
		status = <-ofFile
	} else {
		status = collect(inTime, client)
	}
	if denied && len(status.Software.Processes) == 0 {
		return admin.Status{}, fmt.Errorf("%w; no other process has taken the login within a second", err)
	}
	if status.NewerLayoutAt() == "" {
		return status, nil
	}
	current, err := WithLayoutOf(ctx, client, status.NewerLayoutAt())
	if err == nil {
		return collect(ctx, current), nil
	}
	if status = collect(ctx, client); status.NewerLayoutAt() == "" {
		return status, nil // that log has just died
	}
	return admin.Status{}, err
}

// WithLayoutOf gives a client with a log's layout, if that is newer.
func WithLayoutOf(ctx context.Context, client *adminrpc.Client, log cluster.Process) (*adminrpc.Client, error) {
	ctx, cancel := context.WithTimeout(ctx, logPatience)
	defer cancel()
	layout, err := LayoutAt(ctx, client, log)
	if err != nil {
		return nil, fmt.Errorf("the current layout is not known: %w", err)
	}
	return client.For(layout), nil
}
