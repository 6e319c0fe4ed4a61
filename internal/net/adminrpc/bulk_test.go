package adminrpc

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"holdout/internal/cluster"
)

func TestOnlyABulkOperationCarriesLongBodies(t *testing.T) {
	const double BulkOperation[string, string] = "double"
	c, mux := cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, 1), http.NewServeMux()
	double.Handle(mux, func(_ context.Context, text string) (string, error) { return text + text, nil })
	server := httptest.NewServer(Identify(c, self, mux))
	defer server.Close()
	c.Sites[0].Log.Admin = server.Listener.Addr().String()
	client, long := NewClient(c), strings.Repeat("x", maxBodyBytes)

	if got, err := double.Call(t.Context(), client, self, long); err != nil || got != long+long {
		t.Errorf("got %d bytes, and %v", len(got), err)
	}
	if _, err := Operation[string, string](double).Call(t.Context(), client, self, long); err == nil || !strings.Contains(err.Error(), "longer than 4 MiB") {
		t.Errorf("an answer that is too long gave %v", err)
	}
	if _, err := Operation[string, string]("triple").Call(t.Context(), client, self, ""); !errors.Is(err, ErrUnknownOperation) || !errors.Is(err, ErrRefused) {
		t.Errorf("an unknown operation gave %v", err)
	}
}
