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

// Status is admin.Collect for a client whose layout may be old. If a log that answers has a newer one, it asks the processes of that.
func Status(ctx context.Context, client *adminrpc.Client, collect func(context.Context, *adminrpc.Client) admin.Status) (admin.Status, error) {
	briefly, cancel := context.WithTimeout(ctx, layoutPatience)
	defer cancel()
	client, err := Refresh(briefly, client)
	denied := errors.Is(err, adminrpc.ErrDenied)
	if err != nil && !denied {
		return admin.Status{}, err
	}
	status := collect(ctx, client)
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
