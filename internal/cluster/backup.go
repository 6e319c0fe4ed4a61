package cluster

import "errors"

// Backup says where the logs and the stores keep backups. It is the table [backup] of a cluster file.
//
// A server takes it from its own file alone. It is no part of the layout, so no request and no peer can make a server write elsewhere.
type Backup struct {
	// URL is s3://BUCKET/PREFIX, or the absolute path of a directory that all machines share.
	//
	// With it, any moment up to a few seconds ago can be restored. It is empty by default, because only the
	// operator can name a bucket and a key. Set it in every real cluster. See journal/backup-repository.md.
	URL string `toml:"url"`
	// Recipients are age public keys. The secret key of any one of them reads the backups.
	Recipients []string `toml:"recipients,omitempty"`
	// Unencrypted spares the operator a key to keep. It is off because whoever can read the bucket could then read
	// every account. Turn it on only if the storage is as private as the stores' disks. See journal/backup-repository.md.
	Unencrypted bool `toml:"unencrypted,omitempty"`
}

// Validate checks that there is a location, and exactly one choice of encryption.
func (b Backup) Validate() error {
	switch {
	case b.URL == "":
		return errors.New("url is missing")
	case len(b.Recipients) == 0 && !b.Unencrypted:
		return errors.New("backups are encrypted, so they need a public key from `holdout backup keygen`, as --recipient or in the cluster file's recipients. " +
			"To do without, give --unencrypted, or unencrypted = true")
	case len(b.Recipients) > 0 && b.Unencrypted:
		return errors.New("backups cannot both have recipients and be unencrypted")
	}
	return nil
}
