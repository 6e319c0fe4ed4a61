// Package setup is the operator's side of a cluster's keys: it makes the first
// ones, issues and replaces certificates, and keeps the list of users.
//
// It only writes files. Getting them to the machines is left to whatever the
// operator already trusts with that, so no process can be talked into new keys.
package setup

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"holdout/internal/auth/certs"
	"holdout/internal/auth/users"
	"holdout/internal/cluster"
	"holdout/internal/engine/rights"
	"holdout/internal/storage/datadir"
	"holdout/internal/textfile"
)

// FirstAdmin is the user that a new cluster has.
const FirstAdmin = "admin"

// Office is a keys folder with every process's keys, and beside it the folder
// "private", which never leaves the operator:
//
//	authority.pem        signs certificates
//	next-authority.pem   will, while the authority is being replaced
//	USER.secret          what that user logs in with
type Office struct{ Keys certs.Folder }

// Private is the folder that no server needs.
func (o Office) Private() string { return filepath.Join(string(o.Keys), "..", "private") }

func (o Office) authorityFile() string { return filepath.Join(o.Private(), "authority.pem") }

// SecretFile is where a user's secret is written when it is made.
func (o Office) SecretFile(user string) string { return filepath.Join(o.Private(), user+".secret") }

// Found makes an authority, a certificate for each process, and the first admin.
func (o Office) Found(c *cluster.Cluster) error {
	for _, path := range []string{string(o.Keys), o.authorityFile(), o.SecretFile(FirstAdmin)} {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s exists, and a cluster may depend on it; give another folder", path)
		}
	}
	if err := os.MkdirAll(o.Private(), 0o700); err != nil {
		return err
	}
	authority, err := certs.CreateAuthority(o.authorityFile(), c.ID)
	if err != nil {
		return err
	}
	if err := o.Keys.SaveAuthorities(certs.Trust{authority.Certificate()}); err != nil {
		return err
	}
	if err := o.Issue(c, c.Processes(), nil, certs.DefaultLife); err != nil {
		return err
	}
	return o.grant(new(users.List), FirstAdmin, users.Admin, rights.Rights{})
}

// Issue gives each process a new key and certificate. It is good for the process's
// hosts in c, for those of its last certificate, and for moreHosts.
func (o Office) Issue(c *cluster.Cluster, processes []cluster.Process, moreHosts []string, life time.Duration) error {
	authority, err := o.authority()
	if err != nil {
		return err
	}
	for _, p := range processes {
		if !p.WellFormed() {
			return fmt.Errorf("%q cannot name a process: use SITE/log, SITE/store-N, ENTRY/gateway, ENTRY/gateway-N or ENTRY/witness", p)
		}
	}
	for _, p := range processes {
		if err := authority.Issue(o.Keys, p, append(hostsOf(c, p), moreHosts...), life); err != nil {
			return err
		}
	}
	return nil
}

func hostsOf(c *cluster.Cluster, p cluster.Process) (hosts []string) {
	for _, address := range c.Addresses(p) {
		if host, _, _ := net.SplitHostPort(address); host != "" {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func (o Office) authority() (*certs.Authority, error) {
	authority, err := certs.LoadAuthority(o.authorityFile())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("there is no %s: run this on the folder that `holdout init` wrote", o.authorityFile())
	}
	return authority, err
}

// AddUser makes a user, and writes its secret to its SecretFile.
func (o Office) AddUser(name string, role users.Role) error {
	return o.AddUserWithRights(name, role, rights.Rights{})
}

// AddUserWithRights is AddUser for a user who may have rights.
func (o Office) AddUserWithRights(name string, role users.Role, r rights.Rights) error {
	return o.changeUsers(func(list *users.List) error {
		if list.Find(name).Role != users.Nobody {
			return fmt.Errorf("there is a user %s already; `holdout user reset` gives it a new secret", name)
		}
		return o.grant(list, name, role, r)
	})
}

// ResetUser gives a user a new secret.
func (o Office) ResetUser(name string) error {
	return o.changeUsers(func(list *users.List) error {
		if user := list.Find(name); user.Role != users.Nobody {
			return o.grant(list, name, user.Role, user.Rights)
		}
		return errNoUser(name)
	})
}

// RemoveUser refuses to remove the last admin.
func (o Office) RemoveUser(name string) error {
	return o.changeUsers(func(list *users.List) error {
		rest := list.Without(name)
		switch {
		case list.Find(name).Role == users.Nobody:
			return errNoUser(name)
		case !slices.ContainsFunc(rest.All(), func(u users.User) bool { return u.Role == users.Admin }):
			return errors.New("that would leave no admin; add another first")
		}
		if err := o.Keys.SaveUsers(rest); err != nil {
			return err
		}
		return os.RemoveAll(o.SecretFile(name))
	})
}

func errNoUser(name string) error {
	return fmt.Errorf("there is no user %s; see `holdout user list`", name)
}

// changeUsers holds a lock, or two changes at once could bring a removed user back.
func (o Office) changeUsers(change func(*users.List) error) error {
	if _, err := os.Stat(o.Private()); err != nil {
		return fmt.Errorf("%w: run this on the folder that `holdout init` wrote", err)
	}
	lock, err := datadir.Lock(o.Private())
	if err != nil {
		return err
	}
	defer lock.Close()
	list, err := o.Keys.Users()
	if err != nil {
		return err
	}
	return change(list)
}

func (o Office) grant(list *users.List, name string, role users.Role, r rights.Rights) error {
	login := users.NewLogin(name)
	list, err := list.WithRights(login, role, r)
	if err != nil {
		return err
	}
	if err := datadir.WriteSecret(o.SecretFile(name), []byte(login.Secret+"\n")); err != nil {
		return err
	}
	return o.Keys.SaveUsers(list)
}

// ReadLogin reads a user's secret from a file.
func ReadLogin(user, secretFile string) (users.Login, error) {
	text, err := textfile.Read(secretFile)
	return users.Login{Name: user, Secret: strings.TrimSpace(string(text))}, err
}
