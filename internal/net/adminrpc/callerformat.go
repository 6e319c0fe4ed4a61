package adminrpc

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"holdout/internal/format"
)

// formatHeader has the newest format that the caller speaks. It is no field of a request, since a process refuses a field that it does not know.
const formatHeader = "Holdout-Format"

type callersFormat struct{}

// errOldCaller is sent as a denial, because the commands of every release give up on one, and retry a refusal.
var errOldCaller = errors.New("run the command again with the cluster's release")

func stateFormat(r *http.Request) { r.Header.Set(formatHeader, fmt.Sprint(format.Newest)) }

// withCallersFormat takes a caller that states no format for release 1.4.0, which is the last such.
func withCallersFormat(r *http.Request) context.Context {
	newest, err := strconv.ParseUint(r.Header.Get(formatHeader), 10, 64)
	if err != nil {
		newest = uint64(format.Fifth)
	}
	return context.WithValue(r.Context(), callersFormat{}, format.Version(newest))
}

// RequireFormat fails if the caller of an Operation does not speak a format. An operation must ask before it answers with anything
// that the caller will store, since the caller drops the fields that it does not know. It may have checked the format long ago.
func RequireFormat(ctx context.Context, active format.Version) error {
	if newest, isRemote := ctx.Value(callersFormat{}).(format.Version); isRemote && newest < active {
		return fmt.Errorf("the cluster now runs in format %d, which this holdout cannot write: %w", active, errOldCaller)
	}
	return nil
}

func statusOf(failure error) int {
	if errors.Is(failure, errOldCaller) {
		return http.StatusForbidden
	}
	return http.StatusConflict
}
