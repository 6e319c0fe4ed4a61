package operation

import (
	"crypto/tls"
	"errors"
	"net/http"
	"strings"

	"holdout/internal/cluster"
	"holdout/internal/keys"
	"holdout/internal/users"
)

// ErrDenied reports a process that was reached, and would not have the login.
var ErrDenied = errors.New("denied")

// KeysPath is where a process gives its keys.Status, which is null if it has none.
const KeysPath = "/keys"

// proofScheme, in an Authorization header, is followed by a user's name and Proof.
const proofScheme = "Holdout "

// Access is how a Client gets into a cluster that has keys.
type Access struct {
	calling func(to cluster.Process) *tls.Config
	login   users.Login // zero for a process
}

// AsUser is an operator's access.
func AsUser(trust keys.Trust, clusterID string, login users.Login) *Access {
	return &Access{calling: func(to cluster.Process) *tls.Config { return trust.Calling(clusterID, to) }, login: login}
}

// Sign adds the login to a request, in a form that is of use at that process alone.
// It gives the TLS configuration to send it with, which is nil without Access.
func (a *Access) Sign(r *http.Request, c *cluster.Cluster, to cluster.Process) *tls.Config {
	if a == nil {
		return nil
	}
	r.URL.Scheme = "https"
	if a.login.Name != "" {
		r.Header.Set("Authorization", proofScheme+a.login.Name+" "+a.login.Proof(identity(c, to)))
	}
	return a.calling(to)
}

// ProvenUser reports whether a request was signed, and by whom: the zero User if wrongly.
func ProvenUser(r *http.Request, list *users.List, c *cluster.Cluster, self cluster.Process) (user users.User, signed bool) {
	words, signed := strings.CutPrefix(r.Header.Get("Authorization"), proofScheme)
	if !signed {
		return users.User{}, false
	}
	name, proof, _ := strings.Cut(words, " ")
	return list.CheckProof(name, identity(c, self), proof), true
}
