package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"filippo.io/age"

	"holdout/internal/storage/backupfile"
	"holdout/internal/storage/backuprepo"
	"holdout/internal/storage/objstore"
)

// A Choice is what an operator has said of the backup to read.
type Choice struct {
	From     string // a repository, or a folder that Take wrote
	Until    string // as backuprepo.ParseTarget reads it
	Identity string // the file with the secret key, if any
	Unproven bool   // see backuprepo.Target
	// Default stands in for an empty Until, if From is a repository.
	Default  string
	Progress func(done, total int)
}

// Repository opens the repository at c.From.
func (c Choice) Repository(ctx context.Context) (*backuprepo.Repository, error) {
	bucket, err := objstore.Open(c.From)
	if err != nil {
		return nil, err
	}
	var identities []age.Identity
	if c.Identity != "" {
		if identities, err = backuprepo.ReadIdentities(c.Identity); err != nil {
			return nil, err
		}
	}
	r, err := backuprepo.Open(ctx, bucket, identities...)
	if err != nil {
		return nil, err
	}
	r.Progress = c.Progress
	return r, nil
}

// MayBeFolder reports whether an error of Repository leaves it open that c.From is a folder that Take wrote.
func (c Choice) MayBeFolder(err error) bool {
	return errors.Is(err, backuprepo.ErrNoRepository) && !objstore.IsURL(c.From) && !backuprepo.HasSnapshots(c.From)
}

// Open finds what is to be restored. It reads the manifest, and none of the records.
func (c Choice) Open(ctx context.Context) (backupfile.Source, error) {
	r, err := c.Repository(ctx)
	if c.MayBeFolder(err) {
		return c.openFolder()
	} else if err != nil {
		return nil, err
	}
	target, err := backuprepo.ParseTarget(cmp.Or(c.Until, c.Default))
	if err != nil && c.Until == "" {
		return nil, fmt.Errorf("the cluster file is for backup %.64q, which is no point in %s", c.Default, r)
	} else if err != nil {
		return nil, err
	}
	target.Unproven = c.Unproven
	return r.Resolve(ctx, target)
}

func (c Choice) openFolder() (backupfile.Source, error) {
	b, err := backupfile.Open(c.From)
	if err == nil && c.Until != "" && c.Until != "latest" && c.Until != b.ID {
		return nil, fmt.Errorf("%s is a backup of one moment, without the log; only a backup repository can be restored with --until", c.From)
	}
	return b, err
}
