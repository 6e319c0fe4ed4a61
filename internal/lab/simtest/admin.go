package simtest

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/net/adminrpc"
)

// AdminClient is an operator's client of a cluster without keys, on the Env's network.
func (e *Env) AdminClient(layout *cluster.Cluster) *adminrpc.Client {
	client, operator := adminrpc.NewClient(layout), e.Config(layout, "operator")
	client.Dial = func(ctx context.Context, _, address string) (net.Conn, error) { return operator.Dial(ctx, address) }
	return client
}

// ServeAdmin has a handler answer at a process's admin address until the test ends or calls stop.
func (e *Env) ServeAdmin(t testing.TB, layout *cluster.Cluster, self cluster.Process, handler http.Handler) (stop func()) {
	t.Helper()
	listener, err := e.Config(layout, self).Listen(layout.Endpoint(self).Admin)
	if err != nil {
		t.Fatal(err)
	}
	// The whole request is read first. Virtual time would stop if a handler waited for it under a mutex.
	whole := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, err := io.ReadAll(r.Body); err == nil {
			r.Body = io.NopCloser(bytes.NewReader(body))
			handler.ServeHTTP(w, r)
		}
	})
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: adminrpc.Identify(layout, self, whole)}}
	server.Start()
	t.Cleanup(server.Close)
	return server.Close
}
