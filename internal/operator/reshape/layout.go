// Package reshape is the operator's side of a change of layout: it learns the
// current one, has the leader make the change, and follows it to its end.
//
// The cluster finishes a change by itself, so following it can stop at any time.
package reshape

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/net/adminrpc"
	"holdout/internal/wire"
)

const (
	layoutPath = "/layout"
	// logTimeout is how long a log has to give its layout. It is no less than any survey of the processes
	// allows, or a far operator would hear from those of an old file, and take them for all.
	logTimeout = 3 * time.Second
	// laterTimeout is how long Refresh waits for a newer layout, once it has one.
	laterTimeout = 100 * time.Millisecond
)

// HandleLayout has a process give its encoded layout to a caller whose own is older, and its settings.
func HandleLayout(mux *http.ServeMux, live *cluster.Live) {
	handleSettings(mux, live)
	mux.HandleFunc("GET "+layoutPath, func(w http.ResponseWriter, r *http.Request) {
		var encoded []byte
		known, _ := strconv.ParseUint(r.FormValue("known"), 10, 64)
		if c := live.Current(); c.Version > known {
			encoded = c.EncodeLayout()
		}
		adminrpc.WriteJSON(w, encoded)
	})
}

// Refresh gives a client with the newest layout that any log has. So an old
// cluster file will do, while one of its logs is still there. It fails only
// if that layout is of a format that this binary lacks, or if none answers and one
// denies the login, which would look like a dead cluster.
func Refresh(ctx context.Context, client *adminrpc.Client) (refreshed *adminrpc.Client, denial error) {
	ctx, cancel := context.WithTimeout(ctx, logTimeout)
	defer cancel()
	newest, processes, heard := client.Cluster, client.Cluster.Processes(), false
	answers := make(chan answer, len(processes))
	for _, p := range processes {
		go func() { answers <- askLayout(ctx, client, p) }()
	}
	for range processes {
		a := <-answers
		if errors.Is(a.err, format.ErrUnsupported) {
			return client, fmt.Errorf("the cluster's %w", a.err)
		}
		if a.err == nil {
			heard, denial = true, nil
		}
		if a.err == nil && a.fromLog {
			defer time.AfterFunc(laterTimeout, cancel).Stop()
		}
		if a.newer != nil && a.newer.Version > newest.Version {
			newest = a.newer
		}
		if errors.Is(a.err, adminrpc.ErrDenied) && !heard {
			denial = a.err
		}
	}
	return client.For(newest), denial
}

// Current is the newest layout of the logs that answer. Unlike Refresh it waits
// for slow ones, asks the logs that it learns of, and never falls back on the client's own,
// which may be of an old file. A command that speaks for every process starts from it.
func Current(ctx context.Context, client *adminrpc.Client) (*cluster.Cluster, error) {
	for {
		newest, err := newestAtLogs(ctx, client)
		if err != nil || slices.Equal(newest.Logs(), client.Cluster.Logs()) {
			return newest, err
		}
		client = client.For(newest)
	}
}

func newestAtLogs(ctx context.Context, client *adminrpc.Client) (*cluster.Cluster, error) {
	ctx, cancel := context.WithTimeout(ctx, logTimeout)
	defer cancel()
	layouts := adminrpc.FromAll(client.Cluster.Logs(), func(log cluster.Process) (*cluster.Cluster, error) { return LayoutAt(ctx, client, log) })
	if len(layouts) == 0 {
		return nil, errors.New("no log answers, so the current layout is not known; see `holdout status`")
	}
	return slices.MaxFunc(slices.Collect(maps.Values(layouts)), func(a, b *cluster.Cluster) int { return cmp.Compare(a.Version, b.Version) }), nil
}

// LayoutAt gives the newer of the client's layout and one process's.
func LayoutAt(ctx context.Context, client *adminrpc.Client, p cluster.Process) (*cluster.Cluster, error) {
	a := askLayout(ctx, client, p)
	return cmp.Or(a.newer, client.Cluster), a.err
}

// ClaimedLayout is LayoutAt, but takes the word of any process. What a log has not confirmed only says where to look.
func ClaimedLayout(ctx context.Context, client *adminrpc.Client, p cluster.Process) (*cluster.Cluster, error) {
	encoded, err := askNewer(ctx, client, p)
	if err != nil || encoded == nil {
		return client.Cluster, err
	}
	claimed, err := client.Cluster.WithLayout(encoded)
	if err != nil && !wire.MaySendLayout(p) && !errors.Is(err, format.ErrUnsupported) {
		return client.Cluster, nil // no leader can have released that layout, so it names no member
	}
	return claimed, err
}

// askNewer gives a process's encoded layout, or nil if that is no newer than the client's.
func askNewer(ctx context.Context, client *adminrpc.Client, p cluster.Process) (encoded []byte, err error) {
	err = client.Get(ctx, p, layoutPath+"?known="+strconv.FormatUint(client.Cluster.Version, 10), &encoded)
	return encoded, err
}

type answer struct {
	fromLog bool // only a log is believed about the layout
	newer   *cluster.Cluster
	err     error
}

func askLayout(ctx context.Context, client *adminrpc.Client, p cluster.Process) (a answer) {
	var encoded []byte
	encoded, a.err = askNewer(ctx, client, p)
	if a.fromLog = wire.MaySendLayout(p); a.fromLog && a.err == nil && encoded != nil {
		a.newer, a.err = client.Cluster.WithLayout(encoded)
	}
	return a
}
