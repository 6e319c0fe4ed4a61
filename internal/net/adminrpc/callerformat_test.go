package adminrpc

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/format"
)

func TestACallerIsDeniedAFormatThatItDoesNotSpeak(t *testing.T) {
	const require Operation[format.Version, struct{}] = "require"
	for statesIt, newest := range map[bool]format.Version{true: format.Newest, false: format.Fifth} {
		c, mux := cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, 1), http.NewServeMux()
		require.Handle(mux, func(ctx context.Context, active format.Version) (struct{}, error) {
			return struct{}{}, RequireFormat(ctx, active)
		})
		server := httptest.NewServer(Identify(c, self, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !statesIt {
				r.Header.Del(formatHeader)
			}
			mux.ServeHTTP(w, r)
		})))
		defer server.Close()
		c.Sites[0].Log.Admin = server.Listener.Addr().String()
		_, own := require.Call(t.Context(), NewClient(c), self, newest)
		_, later := require.Call(t.Context(), NewClient(c), self, newest+1)
		if own != nil || !errors.Is(later, ErrDenied) {
			t.Errorf("a caller of format %d gets %v for that, and %v for the next", newest, own, later)
		}
	}
}
