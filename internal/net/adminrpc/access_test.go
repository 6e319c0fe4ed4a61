package adminrpc

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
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

func TestAProofThatWasOverheardIsVoid(t *testing.T) {
	for _, active := range []format.Version{format.Oldest, format.Newest} {
		t.Run(fmt.Sprint("format ", active), func(t *testing.T) {
			layout, folder, admin := cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, 1), certs.Folder(t.TempDir()), users.NewLogin("admin")
			layout.Format = active
			authority, err := certs.CreateAuthority(filepath.Join(t.TempDir(), "authority.pem"), layout.ID)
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

			body, err := (&Client{Cluster: layout, Access: AsUser(trust, layout.ID, admin)}).Do(t.Context(), self, http.MethodGet, "/", nil)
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
			lasting := admin.Proof(string(self) + " " + layout.FullID())
			if strings.Contains(overheard.Get("Authorization"), lasting) {
				t.Error("the command sent a proof that is not tied to its connection")
			}
			if admits(http.Header{"Authorization": {"Holdout admin " + lasting}}) {
				t.Error("a proof that is not tied to a connection is taken")
			}
		})
	}
}

func TestACommandOutlastsAChangeOfTheAuthority(t *testing.T) {
	layout, folder, admin := cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, 1), certs.Folder(t.TempDir()), users.NewLogin("admin")
	client := NewClient(layout)
	for range 2 {
		authority, err := certs.CreateAuthority(filepath.Join(t.TempDir(), "authority.pem"), layout.ID)
		must(t, err)
		list, err := new(users.List).With(admin, users.Admin)
		trust := certs.Trust{authority.Certificate()}
		must(t, errors.Join(err, folder.SaveAuthorities(trust), folder.SaveUsers(list), authority.Issue(folder, self, nil, time.Hour)))
		if client.Access == nil {
			client.Access = AsUserWithFolder(folder, trust, layout.ID, admin)
		}
		ring, err := certs.Open(folder, layout.ID, self)
		must(t, err)
		server := httptest.NewUnstartedServer(Identify(layout, self, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})))
		server.Listener = tls.NewListener(server.Listener, ring.Answering(tls.NoClientCert))
		layout.Sites[0].Log.Admin = server.Listener.Addr().String()
		server.Start()
		t.Cleanup(server.Close)
		body, err := client.Do(t.Context(), self, http.MethodGet, "/", nil)
		must(t, err)
		body.Close()
	}
}
