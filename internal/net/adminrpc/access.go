package adminrpc

import (
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptrace"
	"strings"

	"holdout/internal/auth/certs"
	"holdout/internal/auth/users"
	"holdout/internal/cluster"
)

// ErrDenied reports a process that was reached, and would not have the login.
var ErrDenied = errors.New("denied")

// KeysPath is where a process gives its certs.Status, which is null if it has none.
const KeysPath = "/keys"

const (
	// proofScheme, in an Authorization header, is followed by a user's name.
	proofScheme = "Holdout "
	// boundHeader has the user's Proof for this very connection.
	boundHeader = "Holdout-Proof"
)

// Access is how a Client gets into a cluster that has keys.
type Access struct {
	calling func(to cluster.Process) *tls.Config
	login   users.Login // zero for a process
}

// AsUser is an operator's access.
func AsUser(trust certs.Trust, clusterID string, login users.Login) *Access {
	return &Access{calling: func(to cluster.Process) *tls.Config { return trust.Calling(clusterID, to) }, login: login}
}

// AsUserWithFolder is AsUser for a command that may outlast a change of the authority. It reads the folder's authorities anew for each connection.
func AsUserWithFolder(folder certs.Folder, trust certs.Trust, clusterID string, login users.Login) *Access {
	return &Access{login: login, calling: func(to cluster.Process) *tls.Config {
		if current, err := folder.Authorities(); err == nil { // otherwise the file may be half copied
			return current.Calling(clusterID, to)
		}
		return trust.Calling(clusterID, to)
	}}
}

// Sign adds the login to a request, in a form that is of use on its one connection alone.
// It gives the TLS configuration to send it with, which is nil without Access.
func (a *Access) Sign(r *http.Request, c *cluster.Cluster, to cluster.Process) *tls.Config {
	if a == nil {
		return nil
	}
	r.URL.Scheme = "https"
	if header := r.Header; a.login.Name != "" {
		header.Set("Authorization", proofScheme+a.login.Name)
		*r = *r.WithContext(httptrace.WithClientTrace(r.Context(), &httptrace.ClientTrace{
			GotConn: func(got httptrace.GotConnInfo) { // before the request is written
				state := got.Conn.(*tls.Conn).ConnectionState()
				if audience, err := boundTo(&state, c, to); err == nil {
					header.Set(boundHeader, a.login.Proof(audience))
				}
			},
		}))
	}
	return a.calling(to)
}

// Calling is the TLS configuration for any connection to a process, which is nil without Access.
func (a *Access) Calling(to cluster.Process) *tls.Config {
	if a == nil {
		return nil
	}
	return a.calling(to)
}

// boundTo is the audience of a proof that holds on one connection: see RFC 9266.
func boundTo(connection *tls.ConnectionState, c *cluster.Cluster, p cluster.Process) (string, error) {
	binding, err := connection.ExportKeyingMaterial("EXPORTER-Channel-Binding", nil, 32)
	return identity(c, p) + " " + string(binding), err
}

// ProvenUser reports whether a request was signed, and by whom: the zero User if wrongly.
// Only a proof for this very connection counts, since whoever broke into a machine may have kept those that were sent there.
func ProvenUser(r *http.Request, ring *certs.Ring, c *cluster.Cluster, self cluster.Process) (user users.User, signed bool) {
	words, signed := strings.CutPrefix(r.Header.Get("Authorization"), proofScheme)
	if !signed {
		return users.User{}, false
	}
	name, _, _ := strings.Cut(words, " ") // the commands of release 1.1.0 send more after the name
	if audience, err := boundTo(r.TLS, c, self); err == nil {
		user = ring.Users().CheckProof(name, audience, r.Header.Get(boundHeader))
	}
	return user, true
}

// Order signs the order for an era, for cluster.Layout.
func (a *Access) Order(c *cluster.Cluster) string {
	if a == nil {
		return "unsigned"
	}
	return a.login.Name + " " + a.login.Proof(c.OrderText(c.Era.Number))
}
