package adminrpc

import (
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"holdout/internal/auth/certs"
	"holdout/internal/auth/users"
	"holdout/internal/cluster"
	"holdout/internal/format"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAProofThatWasOverheardIsVoidAfterTheCure(t *testing.T) {
	for name, c := range map[string]struct {
		format  format.Version
		create  func(path, clusterID string) (*certs.Authority, error)
		lasting bool
	}{
		"in the middle of an upgrade": {format.First, certs.CreateAuthority, true},
		"then, with a new authority":  {format.First, certs.CreateSuccessor, false},
		"after the upgrade":           {format.Second, certs.CreateAuthority, false},
	} {
		t.Run(name, func(t *testing.T) {
			layout, folder, admin := cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, 1), certs.Folder(t.TempDir()), users.NewLogin("admin")
			layout.Format = c.format
			authority, err := c.create(filepath.Join(t.TempDir(), "authority.pem"), layout.ID)
			must(t, err)
			list, err := new(users.List).With(admin, users.Admin)
			trust := certs.Trust{authority.Certificate()}
			must(t, errors.Join(err, folder.SaveAuthorities(trust), folder.SaveUsers(list), authority.Issue(folder, self, nil, time.Hour)))
			ring, err := certs.Open(folder, layout.ID, self)
			must(t, err)

			heard := make(chan http.Header, 3)
			server := httptest.NewUnstartedServer(Identify(layout, self, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				heard <- r.Header.Clone()
				if user, _ := ProvenUser(r, ring, layout, self); user.Role != users.Admin {
					w.WriteHeader(http.StatusUnauthorized)
				}
			})))
			server.Listener = tls.NewListener(server.Listener, ring.Answering(tls.NoClientCert))
			layout.Sites[0].Log.Admin = server.Listener.Addr().String()
			server.Start()
			defer server.Close()

			body, err := (&Client{layout, AsUser(trust, layout.ID, admin)}).Do(t.Context(), self, http.MethodGet, "/", nil)
			must(t, err)
			body.Close()
			overheard := <-heard
			admits := func(header http.Header) bool {
				request, err := http.NewRequest(http.MethodGet, "https://"+layout.Sites[0].Log.Admin, nil)
				must(t, err)
				request.Header = header
				response, err := (&http.Transport{DisableKeepAlives: true, TLSClientConfig: trust.Calling(layout.ID, self)}).RoundTrip(request)
				must(t, err)
				defer response.Body.Close()
				return response.StatusCode == http.StatusOK
			}
			if admits(overheard) {
				t.Error("all that was overheard is good on another connection")
			}
			ofRelease1 := "Holdout admin " + admin.Proof(string(self)+" "+layout.FullID())
			if overheard.Get("Authorization") != ofRelease1 {
				t.Error("a process of release 1.0.0 would not take this login")
			}
			if got := admits(http.Header{"Authorization": {ofRelease1}}); got != c.lasting {
				t.Errorf("the lasting proof, which is all that release 1.0.0 sends, is taken: %v", got)
			}
		})
	}
}
