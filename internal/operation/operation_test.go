package operation

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/format"
)

const (
	self cluster.Process  = "ash/log"
	zero Download[string] = "zero"
)

func serve(t *testing.T, meddle func(http.Handler) http.Handler, send func(context.Context, string, io.WriteCloser) error) *Client {
	c, mux := cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, 1), http.NewServeMux()
	zero.Handle(mux, send)
	server := httptest.NewServer(meddle(Identify(c, self, mux)))
	t.Cleanup(server.Close)
	c.Sites[0].Log.Admin = server.Listener.Addr().String()
	return NewClient(c)
}

func plainly(h http.Handler) http.Handler { return h }

func TestADownloadThatStopsShortSaysWhy(t *testing.T) {
	client := serve(t, plainly, func(_ context.Context, text string, to io.WriteCloser) error {
		if text != "" {
			io.WriteString(to, text)
		}
		return errors.New("out of\nink")
	})
	for _, text := range []string{"", "some", strings.Repeat("much", 1<<18)} {
		body, err := zero.Open(t.Context(), client, self, text)
		if err == nil {
			_, err = io.ReadAll(body)
			body.Close()
		}
		if !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), "out of\nink") {
			t.Errorf("after %d bytes: %v", len(text), err)
		}
	}
}

func TestAnotherVersionIsRefusedByEitherEnd(t *testing.T) {
	obey := func(context.Context, string, io.WriteCloser) error {
		t.Error("the request was obeyed")
		return nil
	}
	newerClient := serve(t, func(h http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.Header.Set(versionHeader, "99")
			h.ServeHTTP(w, r)
		})
	}, obey)
	if _, err := zero.Open(t.Context(), newerClient, self, ""); err == nil || !strings.Contains(err.Error(), "admin format 99") {
		t.Errorf("an older server answered %v", err)
	}
	olderClient := serve(t, func(http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(identityHeader, r.Header.Get(identityHeader))
			w.Header().Set(versionHeader, "99")
			io.WriteString(w, "{}")
		})
	}, obey)
	if err := olderClient.Get(t.Context(), self, "/status", new(struct{})); !errors.Is(err, format.ErrMismatch) {
		t.Errorf("a newer server's answer gave %v", err)
	}
}
