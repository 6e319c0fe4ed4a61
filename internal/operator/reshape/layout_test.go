package reshape

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/lognode"
	"holdout/internal/lognode/planner"
	"holdout/internal/operation"
	"holdout/internal/voting"
)

func TestOnlyARefusalMeansThatNothingWasChanged(t *testing.T) {
	for name, c := range map[string]struct {
		leader  func() error
		unknown bool
	}{
		"the leader refuses":              {func() error { return errors.New("no") }, false},
		"the leader dies before it tells": {func() error { panic(http.ErrAbortHandler) }, true},
	} {
		layout, mux := cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, 1), http.NewServeMux()
		mux.HandleFunc("/status", func(w http.ResponseWriter, _ *http.Request) {
			operation.WriteJSON(w, lognode.Status{Voting: voting.Status{Leading: true}})
		})
		lognode.ChangeLayout.Handle(mux, func(context.Context, planner.Change) (lognode.Changed, error) { return lognode.Changed{}, c.leader() })
		server := httptest.NewServer(operation.Identify(layout, "ash/log", mux))
		defer server.Close()
		layout.Sites[0].Log.Admin = server.Listener.Addr().String()

		_, err := Make(t.Context(), operation.NewClient(layout), planner.Change{Retire: "nyc"})
		if err == nil || strings.Contains(err.Error(), "may yet take effect") != c.unknown {
			t.Errorf("if %s, the operator is told: %v", name, err)
		}
	}
}
