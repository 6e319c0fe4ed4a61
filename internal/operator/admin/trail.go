package admin

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"strings"

	"holdout/internal/api/logapi"
	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/net/adminrpc"
	"holdout/internal/process"
	"holdout/internal/trail"
)

// recordedBodyBytes is the longest request that is recorded as its operation's arguments. A longer one has a layout, and perhaps a signature.
const recordedBodyBytes = 200

// serveRecorded syncs an entry before it lets an operation act. One that comes without a tool's report is an action by itself.
func serveRecorded(cfg process.Config, who login, handler http.Handler, w http.ResponseWriter, r *http.Request) {
	operation := adminrpc.OperationOf(r)
	report, reported := adminrpc.ReportOf(r)
	switch {
	case operation == "" || adminrpc.IsQuestion(operation):
	case reported:
		cfg.Trail.Report(report.Entry(who.name, r.RemoteAddr))
	case adminrpc.AsksFor(r, string(storeapi.Export), string(storeapi.Upload), string(storeapi.Unpin)): // each needs a pin, which was recorded
	default:
		if operation == string(storeapi.Pin) {
			operation = "backup"
		}
		answer := &observed{ResponseWriter: w}
		end := cfg.Trail.Begin(trail.Entry{User: who.name, Address: r.RemoteAddr, Action: operation, Arguments: shortBody(r)})
		outcome := trail.Unknown
		defer func() { end(outcome) }()
		handler.ServeHTTP(answer, r)
		outcome = cmp.Or(strings.TrimSpace(answer.failure.String()), trail.OK)
		return
	}
	handler.ServeHTTP(w, r)
}

// shortBody leaves the request able to be read again.
func shortBody(r *http.Request) string {
	start, _ := io.ReadAll(io.LimitReader(r.Body, recordedBodyBytes+1)) // the handler meets any error again
	r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(start), r.Body))
	if len(start) > recordedBodyBytes {
		return ""
	}
	return string(start)
}

// observed keeps the text of an answer that is a failure.
type observed struct {
	http.ResponseWriter
	failed  bool
	failure bytes.Buffer
}

func (o *observed) WriteHeader(status int) {
	o.failed = status != http.StatusOK
	o.ResponseWriter.WriteHeader(status)
}

func (o *observed) Write(b []byte) (int, error) {
	if o.failed {
		o.failure.Write(b)
	}
	return o.ResponseWriter.Write(b)
}

func (o *observed) Unwrap() http.ResponseWriter { return o.ResponseWriter }

// refusalOf gives all the refusals that one run of a tool meets the same ID, since a tool asks many processes, and asks again.
func refusalOf(r *http.Request, user, outcome string) trail.Entry {
	e := trail.Entry{User: user, Address: r.RemoteAddr, Action: cmp.Or(adminrpc.OperationOf(r), r.URL.Path), Outcome: outcome}
	if report, ok := adminrpc.ReportOf(r); ok {
		e.ID, e.Action, e.Arguments = trail.IDOf("refused", user, report.Run, report.Action, report.Arguments, outcome), report.Action, report.Arguments
	}
	return e
}

func recordNOPERM(cfg process.Config, who login, r *http.Request, why string) {
	cfg.Trail.Refused(refusalOf(r, who.name, "NOPERM "+why))()
}

// recordRefusedLogin takes nothing from the request but a known user's name. An unknown one may be a secret in the wrong field.
func recordRefusedLogin(cfg process.Config, r *http.Request) {
	if name, tries := adminrpc.ClaimedUser(r); tries {
		e := refusalOf(r, cfg.Keys.Users().Find(name).Name, "WRONGPASS a wrong user or secret")
		e.Action, e.Arguments = "login", ""
		cfg.Trail.Refused(e)()
	}
}

// isProcess reports whether the login is that of the connection's certificate.
func (l login) isProcess(cfg process.Config, r *http.Request) bool {
	who, err := cfg.Keys.Identify(*r.TLS)
	return err == nil && string(who.Process) == l.name
}

// ForwardTrail returns nil once the leader has released some entries. It asks all logs at once, so one that hangs delays nothing.
func ForwardTrail(ctx context.Context, client *adminrpc.Client, entries []trail.Entry) (failure error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	logs, encoded := client.Cluster.Logs(), trail.Encode(entries)
	results := make(chan error, len(logs))
	for _, log := range logs {
		go func() {
			_, err := logapi.KeepTrail.Call(ctx, client, log, encoded)
			results <- err
		}()
	}
	for range logs {
		err := <-results
		if err == nil {
			return nil
		} else if failure == nil || !strings.HasSuffix(err.Error(), logapi.NotLeading) {
			failure = err
		}
	}
	return failure
}

// trailConcerns quotes one process for each kind of trouble. Without a writable cluster, entries are expected to wait.
func (a answers) trailConcerns(c *cluster.Cluster, writable bool) (list concerns) {
	var failing, overdue []cluster.Process
	for _, p := range c.Processes() {
		if a.trails[p].DiskProblem != "" {
			failing = append(failing, p)
		}
		if a.trails[p].Overdue > 0 && writable {
			overdue = append(overdue, p)
		}
	}
	if failing != nil {
		list.notice("HoldoutDiskFilling", "The disk has failed the trail at %s, where a crash loses the entries that are not yet forwarded: %s.", andProcesses(c, failing), a.trails[failing[0]].DiskProblem)
	}
	if overdue != nil {
		list.notice("HoldoutLinkCut", "Entries of the trail have waited for over a minute at %s. Each process must reach the logs' admin addresses: %s.", andProcesses(c, overdue), a.trails[overdue[0]].ForwardProblem)
	}
	return list
}
