package certs

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/cluster"
)

// reloadEvery is how soon a changed file takes effect. Polling needs no signal, and
// works however the file got there.
const reloadEvery = time.Second

// Ring is the keys of one running process. A file that is missing, half copied or
// unfit changes nothing: the process goes on with what it had, and says so.
type Ring struct {
	folder    Folder
	clusterID string
	self      cluster.Process

	credentials atomic.Pointer[credentials]
	admission

	reloading sync.Mutex
	problem   atomic.Pointer[string]
}

// credentials are a certificate and the authorities, which are replaced together so
// that a process always trusts itself.
type credentials struct {
	own      tls.Certificate
	issuer   *x509.Certificate
	trust    Trust
	replaced chan struct{}
}

// Open reads a process's keys.
func Open(f Folder, clusterID string, self cluster.Process) (*Ring, error) {
	r := &Ring{folder: f, clusterID: clusterID, self: self}
	if _, err := r.Reload(); err != nil {
		return nil, fmt.Errorf("the keys of %s: %w", self, err)
	}
	return r, nil
}

// Watch reloads the files until ctx ends.
func (r *Ring) Watch(ctx context.Context, log *slog.Logger) {
	ticker := time.NewTicker(reloadEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		before := *r.problem.Load()
		changed, err := r.Reload()
		if changed {
			s := r.Status()
			log.Info("took up new keys", "certificate", s.Certificate, "expires", s.Expires, "trusts", s.Trusts, "users", s.Users)
		}
		if err != nil && err.Error() != before {
			log.Warn("cannot use the keys on disk; going on with those in memory", "error", err)
		}
	}
}

// Reload reads the files now. A bad certificate does not hold up the removal of a user.
func (r *Ring) Reload() (changed bool, err error) {
	r.reloading.Lock()
	defer r.reloading.Unlock()
	newCredentials, credentialsErr := r.reloadCredentials()
	newUsers, usersErr := r.reloadUsers()
	problem := ""
	if err = errors.Join(credentialsErr, usersErr); err != nil {
		problem = err.Error()
	}
	r.problem.Store(&problem)
	return newCredentials || newUsers, err
}

func (r *Ring) reloadCredentials() (changed bool, err error) {
	next := &credentials{replaced: make(chan struct{})}
	if next.trust, err = r.folder.Authorities(); err != nil {
		return false, err
	}
	if next.own, err = readPair(r.folder.KeyFile(r.self)); err != nil {
		return false, err
	}
	old := r.credentials.Load()
	if old != nil && old.own.Leaf.Equal(next.own.Leaf) && slices.EqualFunc(old.trust, next.trust, (*x509.Certificate).Equal) {
		return false, nil
	}
	who, err := next.trust.identify(r.clusterID, []*x509.Certificate{next.own.Leaf})
	if err == nil && who.Process != r.self {
		err = fmt.Errorf("%w: it is for %s", ErrWrongCertificate, who.Process)
	}
	if err != nil {
		return false, fmt.Errorf("%s: %w; make a new one with `holdout cert issue %s`", r.folder.KeyFile(r.self), err, r.self)
	}
	next.issuer = who.Authority
	r.credentials.Store(next)
	if old != nil {
		close(old.replaced)
	}
	return true, nil
}

func (r *Ring) reloadUsers() (changed bool, err error) {
	next, err := r.folder.Users()
	return err == nil && r.file(next), err
}

// Replaced is closed when the certificate or the authorities next change.
func (r *Ring) Replaced() <-chan struct{} { return r.credentials.Load().replaced }

// Trusts reports whether the authority behind an identity still counts.
func (r *Ring) Trusts(who Identity) bool { return r.credentials.Load().trust.Has(who.Authority) }

// Identify says which process is at the other end of a connection.
func (r *Ring) Identify(state tls.ConnectionState) (Identity, error) {
	return r.credentials.Load().trust.identify(r.clusterID, state.PeerCertificates)
}

// Calling configures one connection to a process, which is shown this one's certificate.
func (r *Ring) Calling(to cluster.Process) *tls.Config {
	c := r.credentials.Load()
	config := c.trust.Calling(r.clusterID, to)
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.own, nil }
	return config
}

// Answering configures a listener, each of whose connections gets the keys of its
// moment. If it asks for certificates, Identify says whose they are.
func (r *Ring) Answering(ask tls.ClientAuthType) *tls.Config {
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		c, config := r.credentials.Load(), baseConfig()
		if config.Certificates, config.ClientAuth = []tls.Certificate{c.own}, ask; ask != tls.NoClientCert {
			config.ClientCAs = c.trust.pool() // each connection keeps its own
		}
		return config, nil
	}}
}

// Status tells which keys a process is using. They are named by Fingerprint.
type Status struct {
	Certificate string    `json:"certificate"`
	Issuer      string    `json:"issuer"`
	Expires     time.Time `json:"expires"` // the certificate or its issuer, whichever is first
	Trusts      []string  `json:"trusts"`
	Users       string    `json:"users"`               // without those who have rights, so that every release gives the same
	AllUsers    string    `json:"all_users,omitempty"` // empty from release 1.4.0 and earlier
	Problem     string    `json:"problem,omitempty"`   // why the files on disk are not in use

	OverruledBy cluster.Process `json:"overruled_by,omitempty"` // a log whose newer file shuts out some of those users
}

// Status is nil for a process that has no keys.
func (r *Ring) Status() *Status {
	if r == nil {
		return nil
	}
	c := r.credentials.Load()
	filed, _ := r.FiledUsers()
	return &Status{
		Certificate: Fingerprint(c.own.Leaf.Raw),
		Issuer:      Fingerprint(c.issuer.Raw),
		Expires:     slices.MinFunc([]time.Time{c.own.Leaf.NotAfter, c.issuer.NotAfter}, time.Time.Compare),
		Trusts:      c.trust.Fingerprints(),
		Users:       Fingerprint(filed.WithoutRights().Roster()),
		AllUsers:    Fingerprint(filed.Roster()),
		Problem:     *r.problem.Load(),
		OverruledBy: r.overruledBy(),
	}
}
