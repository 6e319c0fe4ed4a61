package dashboard

import (
	"context"
	_ "embed"
	"errors"
	"html/template"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/redis/go-redis/v9"

	"holdout/internal/auth/users"
	"holdout/internal/engine"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/ledgerclient"
	"holdout/internal/posting"
	"holdout/internal/trail"
	"holdout/internal/trail/action"
	"holdout/internal/trail/recorder"
)

const (
	postingsPerPage = 50
	searchTimeout   = 12 * time.Second
)

var (
	//go:embed ledger.html
	ledgerText string
	ledgerPage = template.Must(template.New("ledger").Option("missingkey=zero").Funcs(template.FuncMap{"timeOf": ledgerclient.TimeOf}).Parse(ledgerText))
)

// search is what the page shows. One name can be an account, an id and a reference.
type search struct {
	Cluster, Name, Before   string
	After                   string // the id that the page of holds follows
	Failure                 string
	Account, ID             []ledgerclient.Field
	Statement, Postings     []ledgerclient.Posting
	Older                   string // the cursor of the statement's next page
	Holds                   []ledgerclient.Hold
	Found                   []ledgerclient.Posting // with the reference
	FoundBefore, FoundOlder string                 // as Before and Older
	MoreHolds               string                 // the After of their next page
	withheld                bool                   // see unlessWithheld
}

// serveLedger reads with the viewer's own login, and never with this process's. So the
// gateway decides what the viewer may see, by the same rules as for any other client.
func serveLedger(w http.ResponseWriter, r *http.Request, cluster *adminrpc.Client, record *recorder.Recorder) {
	var login users.Login
	if cluster.Access != nil {
		var given bool
		if login.Name, login.Secret, given = r.BasicAuth(); !given {
			w.Header().Set("WWW-Authenticate", `Basic realm="Holdout", charset="UTF-8"`)
			http.Error(w, "the ledger needs the name and secret of a user who may read", http.StatusUnauthorized)
			return
		}
	}
	s, status := search{Cluster: cluster.Cluster.Name, Name: r.FormValue("find"), Before: r.FormValue("before"), After: r.FormValue("after"), FoundBefore: r.FormValue("ref-before")}, http.StatusOK
	entry := trail.Entry{User: login.Name, Address: r.RemoteAddr, Action: "search", Arguments: s.Name}
	if len(s.Name) > engine.MaxNameBytes {
		s.Name, s.Failure, status = "", "An account or an id has at most "+strconv.Itoa(engine.MaxNameBytes)+" bytes.", http.StatusBadRequest
	} else if s.Name != "" && !record.Admits(entry) {
		s.Failure, status = "The trail can record no more searches just now. Try again in a minute.", http.StatusTooManyRequests
	} else if s.Name != "" {
		ctx, cancel := context.WithTimeoutCause(r.Context(), searchTimeout, errors.New("no gateway could answer in time"))
		defer cancel()
		client := ledgerclient.New(ledgerclient.GatewaysOf(cluster.Cluster, cluster.Access.Calling), login)
		defer client.Close()
		if err := s.runRecorded(ctx, client, record, entry); redis.HasErrorPrefix(err, "NOPERM") || redis.HasErrorPrefix(err, "WRONGPASS") {
			s.Failure, status = "This login may not read the ledger. That needs at least the role read-only, and gateways of release 1.3.0 or later.", http.StatusForbidden
		} else if err != nil {
			s.Failure, status = err.Error(), http.StatusBadGateway
		} else if s.withheld && s.Account == nil && s.ID == nil {
			s.Failure, status = "This login may read only some accounts and ids, and none of those has this name.", http.StatusForbidden
		}
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", policy+"; form-action 'self'")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(status)
	ledgerPage.Execute(w, s) // fails only if the viewer has left
}

// runRecorded has a gateway record the search if the page is the demo's, which belongs to no process of the cluster.
func (s *search) runRecorded(ctx context.Context, client *ledgerclient.Client, record *recorder.Recorder, entry trail.Entry) error {
	if record == nil {
		return action.Run(ctx, entry.Action, entry.Arguments, func(ctx context.Context) error {
			if err := client.BeginAction(ctx); err != nil {
				return err
			}
			return s.run(ctx, client)
		})
	}
	end := record.Begin(entry)
	err := s.run(ctx, client)
	end(trail.OutcomeOf(err))
	return err
}

func (s *search) run(ctx context.Context, client *ledgerclient.Client) (err error) {
	if s.Account, err = client.FieldsOfAccount(ctx, s.Name); s.unlessWithheld(err) != nil {
		return err
	}
	if s.ID, err = client.FieldsOfID(ctx, s.Name); s.unlessWithheld(err) != nil {
		return err
	}
	if s.Account != nil {
		if s.Statement, err = client.Statement(ctx, s.Name, s.Before, postingsPerPage+1); err != nil {
			return err
		}
		s.Statement, s.Older = onePage(s.Statement)
		if err = s.listHolds(ctx, client); err != nil {
			return err
		}
	}
	if len(s.Name) <= posting.MaxRefBytes {
		if s.Found, err = client.WithRef(ctx, s.Name, s.FoundBefore, postingsPerPage+1); !awaitsUpgrade(err, "FIND") && s.unlessWithheld(err) != nil {
			return err
		}
		s.Found, s.FoundOlder = onePage(s.Found)
	}
	if i := slices.IndexFunc(s.ID, func(f ledgerclient.Field) bool { return f.Name == "cursor" }); i >= 0 {
		s.Postings, err = client.From(ctx, s.ID[i].Value, postingsPerPage)
		if end := slices.IndexFunc(s.Postings, func(p ledgerclient.Posting) bool { return p.ID != s.Name }); end >= 0 {
			s.Postings = s.Postings[:end]
		}
		if !redis.HasErrorPrefix(err, "TRIMMED") { // a hold can outlive its first posting
			return s.unlessWithheld(err)
		}
	}
	return nil
}

// unlessWithheld passes an error on, unless the viewer's --read forbids that part of the page, which is then left out.
func (s *search) unlessWithheld(err error) error {
	if redis.HasErrorPrefix(err, "NOPERM this user may read") || redis.HasErrorPrefix(err, "NOPERM this user may not read") {
		s.withheld, err = true, nil
	}
	return err
}

// onePage takes one posting more than a page has, and also gives the cursor of any next page.
func onePage(postings []ledgerclient.Posting) (page []ledgerclient.Posting, older string) {
	if len(postings) <= postingsPerPage {
		return postings, ""
	}
	return postings[:postingsPerPage], postings[postingsPerPage-1].Cursor.String()
}

// awaitsUpgrade reports that a cluster does not have a command yet. The page then leaves out its list.
func awaitsUpgrade(err error, command string) bool {
	return redis.HasErrorPrefix(err, command+" needs format 9") || redis.HasErrorPrefix(err, "unknown command")
}

func (s *search) listHolds(ctx context.Context, client *ledgerclient.Client) (err error) {
	if s.Holds, err = client.Holds(ctx, s.Name, s.After, postingsPerPage+1); awaitsUpgrade(err, "HOLDS") {
		return nil
	}
	if len(s.Holds) > postingsPerPage {
		s.Holds, s.MoreHolds = s.Holds[:postingsPerPage], s.Holds[postingsPerPage-1].ID
	}
	return err
}
