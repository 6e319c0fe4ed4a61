package lognode

import (
	"log/slog"
	"strings"
	"testing"

	"holdout/internal/engine/money"
	"holdout/internal/posting"
)

func TestTheReportOfAFaultNamesNoAccount(t *testing.T) {
	var logged strings.Builder
	r := &leadership{server: &Server{logger: slog.New(slog.NewTextHandler(&logged, nil))}}
	func() {
		defer func() { r.reportFault(recover()) }()
		money.Apply(&posting.Posting{Kind: posting.Release, Amount: 1, From: money.Account{Name: []byte("alice@example.com")}})
	}()
	if line := logged.String(); strings.Contains(line, "alice@") || !strings.Contains(line, "is drawn on a hold") {
		t.Errorf("the leader logs %s", line)
	}
}
