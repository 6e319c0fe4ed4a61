// Package certs makes a cluster's certificates, keeps a process's own up to date,
// and turns them into TLS 1.3 connections.
//
// A certificate's subject names one process of one cluster, and that is all that
// processes check of each other: addresses may change, or lead through a proxy. It
// also lists the process's hosts, which is what clients and browsers check.
package certs

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"holdout/internal/auth/users"
	"holdout/internal/cluster"
	"holdout/internal/storage/datadir"
	"holdout/internal/textfile"
)

// Folder holds what a machine needs of the keys:
//
//	authority.crt       the authorities to trust, for every machine and client
//	users               for every machine
//	PLACE/PROCESS.pem   a certificate and its key, for that process's machine alone
//
// A certificate and its key share a file so that one rename replaces both.
type Folder string

// Beside is where the keys of a cluster file are, unless told otherwise.
func Beside(clusterFile string) Folder {
	return Folder(filepath.Join(filepath.Dir(clusterFile), "keys"))
}

// Exists is true in any doubt, so that an unreadable folder is an error later, and
// never a reason to go without keys.
func (f Folder) Exists() bool {
	_, err := os.Lstat(string(f))
	return !errors.Is(err, fs.ErrNotExist)
}

// AuthorityFile lists the authorities to trust: one, or two while it is being replaced.
func (f Folder) AuthorityFile() string { return filepath.Join(string(f), "authority.crt") }

// UsersFile lists the users.
func (f Folder) UsersFile() string { return filepath.Join(string(f), "users") }

// KeyFile holds a process's certificate and key.
func (f Folder) KeyFile(p cluster.Process) string { return filepath.Join(string(f), string(p)+".pem") }

// Processes lists those that have a key file here.
func (f Folder) Processes() []cluster.Process {
	var found []cluster.Process
	files, _ := fs.Glob(os.DirFS(string(f)), "*/*.pem") // fails only for a bad pattern
	for _, file := range files {
		if p := cluster.Process(strings.TrimSuffix(file, ".pem")); p.WellFormed() {
			found = append(found, p)
		}
	}
	return found
}

// Users reads the list of users.
func (f Folder) Users() (*users.List, error) {
	text, err := textfile.Read(f.UsersFile())
	if err != nil {
		return nil, err
	}
	list, err := users.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.UsersFile(), err)
	}
	return list, nil
}

// SaveUsers replaces the list of users.
func (f Folder) SaveUsers(list *users.List) error {
	return datadir.WriteSecret(f.UsersFile(), list.Marshal())
}

// Authorities reads the authorities to trust.
func (f Folder) Authorities() (Trust, error) {
	text, err := textfile.Read(f.AuthorityFile())
	if err != nil {
		return nil, err
	}
	trust, err := parseTrust(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.AuthorityFile(), err)
	}
	return trust, nil
}

// SaveAuthorities replaces the authorities to trust.
func (f Folder) SaveAuthorities(trust Trust) error {
	if err := os.MkdirAll(string(f), 0o755); err != nil {
		return err
	}
	var text []byte
	for _, authority := range trust {
		text = append(text, encodeCertificate(authority.Raw)...)
	}
	return datadir.WritePublic(f.AuthorityFile(), text)
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

// Fingerprint is a short name for a certificate or a file, for people to compare.
func Fingerprint(content []byte) string {
	sum := sha256.Sum256(content)
	return hex.EncodeToString(sum[:6])
}

// Certificate reads a process's certificate.
func (f Folder) Certificate(p cluster.Process) (*x509.Certificate, error) {
	pair, err := readPair(f.KeyFile(p))
	return pair.Leaf, err
}
