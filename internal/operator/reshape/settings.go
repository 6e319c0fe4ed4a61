package reshape

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
)

const settingsPath = "/settings"

// handleSettings has a process give the settings of the file that it was started with.
func handleSettings(mux *http.ServeMux, live *cluster.Live) {
	mux.HandleFunc("GET "+settingsPath, func(w http.ResponseWriter, _ *http.Request) {
		if text, err := live.Current().MarshalSettings(); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		} else {
			adminrpc.WriteJSON(w, string(text))
		}
	})
}

// CurrentFile is Current, with the settings that the cluster runs with. It tells in notes where they are not the client's.
// The notes are TOML comments, so they do no harm if they end up in the file.
//
// Invariant: putting it on every machine shortens no retention, however old the client's file is.
func CurrentFile(ctx context.Context, client *adminrpc.Client, notes io.Writer) (*cluster.Cluster, error) {
	given, err := Current(ctx, client)
	if err != nil {
		return nil, err
	}
	client = client.For(given)
	logs := given.Logs()
	leader, status, err := admin.AskLeader(ctx, client)
	knowsRetentions := err == nil && status.IDRetention.Seconds > 0
	if knowsRetentions {
		logs = []cluster.Process{leader}
	} else if given.Format < format.Sixth { // release 1.4.0 may yet lead, and takes an omitted posting_retention for the shortest
		return nil, errors.New("no leader tells the retentions in force, and a file without them could delete postings until `holdout finish-upgrade`; see `holdout status`")
	}
	current, err := settingsAt(ctx, client, logs)
	if errors.Is(err, adminrpc.ErrUnknownOperation) && knowsRetentions {
		current = given.Clone()
		fmt.Fprintln(notes, "# The leader runs an earlier release, so the settings other than the retentions are those of the file that was given.")
	} else if err != nil {
		return nil, fmt.Errorf("the settings in force are not known; see `holdout status`: %w", err)
	}
	if knowsRetentions {
		current.Settings.StateRetentions(secondsToDuration(status.IDRetention.Seconds), secondsToDuration(status.PostingRetention.Seconds))
	} else {
		current.Settings.OmitRetentions()
		fmt.Fprintln(notes, "# No leader tells the retentions in force, so they are left out, which keeps them.")
	}
	return current, noteDifferences(notes, given, current)
}

func secondsToDuration(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second)).Round(time.Millisecond)
}

// settingsAt gives the client's layout with the settings of the first of some logs that tells them.
func settingsAt(ctx context.Context, client *adminrpc.Client, logs []cluster.Process) (*cluster.Cluster, error) {
	var failures []error
	for _, log := range logs {
		var text string
		briefly, cancel := context.WithTimeout(ctx, logTimeout)
		err := client.Get(briefly, log, settingsPath, &text)
		if cancel(); err == nil {
			return client.Cluster.WithSettings([]byte(text))
		}
		failures = append(failures, err)
	}
	return nil, errors.Join(failures...)
}

func noteDifferences(notes io.Writer, given, current *cluster.Cluster) error {
	before, err := given.MarshalSettings()
	after, failure := current.MarshalSettings()
	note := func(what string, text, other []byte) {
		for line := range strings.Lines(string(text)) {
			if strings.Contains(line, "=") && !slices.Contains(slices.Collect(strings.Lines(string(other))), line) {
				fmt.Fprint(notes, what, line)
			}
		}
	}
	note("# Only in the file that was given, and not printed: ", before, after)
	note("# In force, and printed instead: ", after, before)
	return errors.Join(err, failure)
}
