package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/storage/datadir"
	"holdout/internal/textfile"
)

const (
	// DefaultLife is how long a process's certificate lasts.
	DefaultLife   = 365 * 24 * time.Hour
	authorityLife = 10 * DefaultLife
	// backdating lets a machine whose clock is behind take a new certificate.
	backdating = 24 * time.Hour
)

// Authority signs the certificates of one cluster. No process needs it.
type Authority struct{ pair tls.Certificate }

// CreateAuthority writes a new authority, with its key, to a file.
func CreateAuthority(path, clusterID string) (*Authority, error) {
	return createAuthority(path, clusterID, nil)
}

// successorUnit, in its name, marks an authority that was made to replace another.
const successorUnit = "successor"

// CreateSuccessor is CreateAuthority for one that is to replace another. Its name says so, and a process
// of release 1.1.0 then stops taking the operators' proofs that a thief may have kept.
func CreateSuccessor(path, clusterID string) (*Authority, error) {
	return createAuthority(path, clusterID, []string{successorUnit})
}

func createAuthority(path, clusterID string, units []string) (*Authority, error) {
	template := &x509.Certificate{
		// Some clients pick an authority by its name, so two of one cluster must differ in it.
		Subject:  pkix.Name{CommonName: "Holdout authority " + rand.Text()[:8], Organization: []string{clusterID}, OrganizationalUnit: units},
		NotAfter: time.Now().Add(authorityLife),
		KeyUsage: x509.KeyUsageCertSign,
		IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	if err := writePair(path, template, nil); err != nil {
		return nil, err
	}
	return LoadAuthority(path)
}

// LoadAuthority reads what CreateAuthority wrote.
func LoadAuthority(path string) (*Authority, error) {
	pair, err := readPair(path)
	if err != nil {
		return nil, err
	}
	if !pair.Leaf.IsCA {
		return nil, fmt.Errorf("%s is not an authority", path)
	}
	return &Authority{pair}, nil
}

// Certificate is the public part.
func (a *Authority) Certificate() *x509.Certificate { return a.pair.Leaf }

// Issue writes a new key and certificate for a process. It is good for the given
// hosts, and for those of the certificate that it replaces.
func (a *Authority) Issue(into Folder, p cluster.Process, hosts []string, life time.Duration) error {
	if end := a.pair.Leaf.NotAfter; time.Now().After(end) {
		return fmt.Errorf("the authority expired on %s, so nobody would take its certificates: run `holdout authority add` and `holdout authority switch --force`, "+
			"and copy the keys to every machine and authority.crt to every client", end.Format(time.DateOnly))
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: string(p), Organization: a.pair.Leaf.Subject.Organization},
		NotAfter:              time.Now().Add(life),
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}
	// The old file's mode does not matter, since its key is being replaced.
	if old, err := parsePair(into.KeyFile(p)); err == nil {
		hosts = slices.Concat(hosts, Hosts(old.Leaf))
	} else if !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("cannot tell which hosts the certificate of %s covers (%w); put the file back, or delete it and give each further name with --host", p, err)
	}
	for _, host := range slices.Compact(slices.Sorted(slices.Values(hosts))) {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return writePair(into.KeyFile(p), template, &a.pair)
}

// Hosts lists the names and addresses that a certificate is good for.
func Hosts(certificate *x509.Certificate) []string {
	hosts := slices.Clone(certificate.DNSNames)
	for _, ip := range certificate.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return hosts
}

// writePair makes a key and its certificate, which signs itself if there is no signer.
// The key is P-256, since browsers do not take Ed25519.
func writePair(path string, template *x509.Certificate, signer *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-backdating)
	certificate, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return err
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return datadir.WriteSecret(path, append(encodeCertificate(certificate), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})...))
}

func readPair(path string) (tls.Certificate, error) {
	if info, err := os.Stat(path); err == nil && info.Mode().Perm()&0o007 != 0 {
		return tls.Certificate{}, fmt.Errorf("anyone on this machine can get at the key in %s: chmod 600 it", path)
	}
	return parsePair(path)
}

func parsePair(path string) (tls.Certificate, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return tls.Certificate{}, err
	}
	pair, err := tls.X509KeyPair(text, text)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("%s: %w", path, err)
	}
	return pair, nil
}
