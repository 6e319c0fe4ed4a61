package adminrpc

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"holdout/internal/cluster"
)

const (
	self cluster.Process  = "ash/log"
	zero Download[string] = "zero"
)

func serve(t *testing.T, send func(context.Context, string, io.WriteCloser) error) *Client {
	c, mux := cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, 1), http.NewServeMux()
	zero.Handle(mux, send)
	server := httptest.NewServer(Identify(c, self, mux))
	t.Cleanup(server.Close)
	c.Sites[0].Log.Admin = server.Listener.Addr().String()
	return NewClient(c)
}

func TestADownloadThatStopsShortSaysWhy(t *testing.T) {
	client := serve(t, func(_ context.Context, text string, to io.WriteCloser) error {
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
