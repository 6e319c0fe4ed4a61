package demo

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"syscall"

	"holdout/internal/operator/admin"
)

const (
	faultPath = "/fault"
	// clusterHeader carries the cluster's id, which only a reader of the demo's
	// folder or its own page knows. So neither another web page, nor a command meant
	// for an earlier demo on the same ports, can kill anything.
	clusterHeader   = "Holdout-Cluster"
	maxControlBytes = 64 << 10
)

// controlHandler serves the dashboard, and takes faults from other processes.
func (d *Demo) controlHandler() http.Handler {
	mux := http.NewServeMux()
	d.handleLoad(mux)
	admin.HandleProfiles(mux) // of the link simulator, which carries all the traffic
	mux.Handle("POST "+faultPath, d.forThisDemo(func(w http.ResponseWriter, r *http.Request) {
		var fault Fault
		err := json.NewDecoder(io.LimitReader(r.Body, maxControlBytes)).Decode(&fault)
		if err == nil {
			err = d.Inject(fault)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		}
	}))
	return admin.Guard(d.asProcess(), d.dashboard(), mux)
}

func (d *Demo) forThisDemo(act http.HandlerFunc) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(clusterHeader) != d.Cluster().ID {
			http.Error(w, "that demo is not running; another one has its ports", http.StatusForbidden)
			return
		}
		act(w, r)
	})
}

// InjectInto is Inject for the demo that another process runs in dir.
func InjectInto(ctx context.Context, dir string, fault Fault) error {
	c, err := LoadCluster(dir)
	if err != nil {
		return err
	}
	body, err := json.Marshal(fault)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+dashboardAddress(c)+faultPath, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set(clusterHeader, c.ID)
	direct := &http.Transport{DisableKeepAlives: true, TLSClientConfig: OperatorOf(dir, c).Access.Sign(request, c, dashboardIdentity)}
	response, err := direct.RoundTrip(request)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return fmt.Errorf("the demo in %s is not running; start it with `holdout demo`", dir)
	}
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, maxControlBytes))
		return errors.New(string(bytes.TrimSpace(reason)))
	}
	return nil
}
