package certs

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"time"

	"holdout/internal/cluster"
)

// ErrWrongCertificate reports a certificate that is not that of the process expected.
var ErrWrongCertificate = errors.New("wrong certificate")

// Trust is the authorities whose certificates count.
type Trust []*x509.Certificate

func parseTrust(text []byte) (trust Trust, err error) {
	begun, ended := bytes.Count(text, []byte("-----BEGIN")), bytes.Count(text, []byte("-----END")) // pem.Decode passes over a damaged block
	for len(bytes.TrimSpace(text)) > 0 || len(trust) < max(1, begun, ended) {
		var block *pem.Block
		if block, text = pem.Decode(text); block == nil {
			return nil, errors.New("it is not a whole list of certificates")
		}
		authority, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		trust = append(trust, authority)
	}
	return trust, nil
}

// Has reports whether an authority is among them.
func (t Trust) Has(authority *x509.Certificate) bool { return slices.ContainsFunc(t, authority.Equal) }

// Fingerprints names them.
func (t Trust) Fingerprints() (names []string) {
	for _, authority := range t {
		names = append(names, Fingerprint(authority.Raw))
	}
	return names
}

func (t Trust) pool() *x509.CertPool {
	pool := x509.NewCertPool()
	for _, authority := range t {
		pool.AddCert(authority)
	}
	return pool
}

// Identity is what a certificate has proved.
type Identity struct {
	Process   cluster.Process
	Authority *x509.Certificate
}

// identify checks that a certificate is in date, from one of the authorities, and
// for a process of the cluster.
func (t Trust) identify(clusterID string, certificates []*x509.Certificate) (Identity, error) {
	if len(certificates) == 0 {
		return Identity{}, fmt.Errorf("%w: there is none", ErrWrongCertificate)
	}
	return t.identifyAt(time.Now(), clusterID, certificates[0])
}

func (t Trust) identifyAt(when time.Time, clusterID string, leaf *x509.Certificate) (Identity, error) {
	chains, err := leaf.Verify(x509.VerifyOptions{Roots: t.pool(), CurrentTime: when})
	if err != nil {
		return Identity{}, fmt.Errorf("%w: %w", ErrWrongCertificate, err)
	}
	p := cluster.Process(leaf.Subject.CommonName)
	if !slices.Equal(leaf.Subject.Organization, []string{clusterID}) || !p.WellFormed() {
		return Identity{}, fmt.Errorf("%w: it is for %.64q of cluster %.64q, and this is cluster %s", ErrWrongCertificate, p, leaf.Subject.Organization, clusterID)
	}
	return Identity{Process: p, Authority: chains[0][len(chains[0])-1]}, nil
}

// baseConfig has no resumption, so that every connection shows its certificate.
// Records are of full size from the start: small ones help only a reader that can
// use half a message.
func baseConfig() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true}
}

// Calling configures a connection that succeeds only with the given process.
func (t Trust) Calling(clusterID string, to cluster.Process) *tls.Config {
	config := baseConfig()
	config.InsecureSkipVerify = true // leaves out Go's check, which is by host, for the one below
	config.VerifyConnection = func(state tls.ConnectionState) error {
		who, err := t.identify(clusterID, state.PeerCertificates)
		if err == nil && who.Process != to {
			err = fmt.Errorf("%w: it is for %s, not %s", ErrWrongCertificate, who.Process, to)
		}
		return err
	}
	return config
}

// ForClients configures a client's connections, which check the host that they dial.
func (t Trust) ForClients() *tls.Config {
	config := baseConfig()
	config.RootCAs = t.pool()
	return config
}
