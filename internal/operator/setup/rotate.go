package setup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"holdout/internal/auth/certs"
	"holdout/internal/cluster"
	"holdout/internal/storage/datadir"
)

// The authority is replaced in three steps, so that at each moment every process
// trusts the certificate of every other: all trust both, all use the new, all drop
// the old. A step is safe once the one before has reached every process, and any
// step may be run again if it was interrupted.

func (o Office) nextAuthorityFile() string { return filepath.Join(o.Private(), "next-authority.pem") }

// AddAuthority makes the next authority, and has it trusted beside the present one.
func (o Office) AddAuthority(c *cluster.Cluster) error {
	trust, err := o.Keys.Authorities()
	if err != nil {
		return err
	}
	if _, err := o.authority(); err != nil {
		return err
	}
	next, err := certs.LoadAuthority(o.nextAuthorityFile())
	if errors.Is(err, fs.ErrNotExist) {
		next, err = certs.CreateSuccessor(o.nextAuthorityFile(), c.ID)
	}
	if err != nil || trust.Has(next.Certificate()) {
		return err
	}
	return o.Keys.SaveAuthorities(append(trust, next.Certificate()))
}

// SwitchAuthority lets the next authority sign from now on, and has it issue every
// certificate anew. The key of the old one is destroyed.
func (o Office) SwitchAuthority(c *cluster.Cluster) error {
	trust, err := o.Keys.Authorities()
	if err != nil {
		return err
	}
	next, err := certs.LoadAuthority(o.nextAuthorityFile())
	switch {
	case errors.Is(err, fs.ErrNotExist) && len(trust) > 1: // it was interrupted after the rename
	case errors.Is(err, fs.ErrNotExist), err == nil && !trust.Has(next.Certificate()):
		return errors.New("there is no next authority to switch to; start with `holdout authority add`")
	case err != nil:
		return err
	default:
		if err := errors.Join(os.Rename(o.nextAuthorityFile(), o.authorityFile()), datadir.SyncDir(o.Private())); err != nil {
			return err
		}
	}
	return o.Issue(c, o.Keys.Processes(), nil, certs.DefaultLife)
}

// DropAuthorities leaves only the one that signs to be trusted.
func (o Office) DropAuthorities() error {
	authority, err := o.authority()
	if err != nil {
		return err
	}
	if _, err := os.Stat(o.nextAuthorityFile()); err == nil {
		return errors.New("the next authority is not in use yet; run `holdout authority switch` first")
	}
	for _, p := range o.Keys.Processes() {
		if certificate, err := o.Keys.Certificate(p); err != nil || certificate.CheckSignatureFrom(authority.Certificate()) != nil {
			return fmt.Errorf("%s is not from the new authority; run `holdout authority switch` again", o.Keys.KeyFile(p))
		}
	}
	return o.Keys.SaveAuthorities(certs.Trust{authority.Certificate()})
}

// lacks names the office's files that a process has yet to take up.
func (o Office) lacks(p cluster.Process, has *certs.Status) (files []string, err error) {
	trust, err := o.Keys.Authorities()
	if err != nil {
		return nil, err
	}
	list, err := o.Keys.Users()
	if err != nil {
		return nil, err
	}
	if !slices.Equal(has.Trusts, trust.Fingerprints()) {
		files = append(files, filepath.Base(o.Keys.AuthorityFile()))
	}
	if certificate, err := o.Keys.Certificate(p); err != nil || has.Certificate != certs.Fingerprint(certificate.Raw) {
		files = append(files, string(p)+".pem")
	}
	if has.Users != certs.Fingerprint(list.WithoutRights().Roster()) || has.AllUsers != "" && has.AllUsers != certs.Fingerprint(list.Roster()) {
		files = append(files, filepath.Base(o.Keys.UsersFile()))
	}
	return files, nil
}
