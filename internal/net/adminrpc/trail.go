package adminrpc

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"holdout/internal/cluster"
	"holdout/internal/trail"
	"holdout/internal/trail/action"
)

// reportHeader has the trail.Report of the action that a request is part of.
const reportHeader = "Holdout-Action"

// Report does nothing but carry that header.
const Report Operation[struct{}, struct{}] = "report"

// questions are the operations that change nothing and give no client's data. Any other is recorded in the trail.
var questions = []string{"hearsay", "survey", "remains", "inventory", "evidence", "released-history", "sum-holds", "list-holds", "keep-trail"}

// IsQuestion reports whether an operation leaves no entry in the trail.
func IsQuestion(operation string) bool { return slices.Contains(questions, operation) }

// OperationOf gives the name of the operation that a request asks for, or nothing.
func OperationOf(r *http.Request) string {
	if name, ok := strings.CutPrefix(r.URL.Path, pathOf("")); ok && r.Method == http.MethodPost {
		return name
	}
	return ""
}

// ReportOf gives what a request says of its action. One from curl, or from a command of release 1.4.0, says nothing.
func ReportOf(r *http.Request) (trail.Report, bool) {
	return trail.ParseReport(r.Header.Get(reportHeader))
}

type reportKey struct{}

func addReport(r *http.Request) {
	report, ok := r.Context().Value(reportKey{}).(trail.Report)
	if !ok {
		report, ok = action.Of(r.Context()).Report()
	}
	if ok {
		r.Header.Set(reportHeader, report.String())
	}
}

func (c *Client) teller(p cluster.Process) action.Tell {
	return func(ctx context.Context, report trail.Report) error {
		answer, err := c.exchange(context.WithValue(ctx, reportKey{}, report), p, http.MethodPost, pathOf(string(Report)), strings.NewReader("{}"))
		if err != nil {
			return err
		}
		return answer.Body.Close()
	}
}

// OfferReports lets the action of a context leave its outcome at the logs and gateways, if no process that has acted for it takes that.
func (c *Client) OfferReports(ctx context.Context) {
	for _, p := range slices.Concat(c.Cluster.Logs(), c.Cluster.AllGateways()) {
		action.Of(ctx).MayTell(string(p), c.teller(p))
	}
}

// ClaimedUser is the name that a request logs in with, rightly or not. It reports false if the request tries no login.
func ClaimedUser(r *http.Request) (name string, tries bool) {
	if name, _, ok := r.BasicAuth(); ok {
		return name, true
	}
	words, signed := strings.CutPrefix(r.Header.Get("Authorization"), proofScheme)
	name, _, _ = strings.Cut(words, " ")
	return name, signed
}
