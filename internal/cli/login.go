package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"holdout/internal/auth/certs"
	"holdout/internal/auth/users"
	"holdout/internal/operator/setup"
)

// KeysFlag says where a cluster's keys are, if it has any.
type KeysFlag struct{ keysDir string }

func (f *KeysFlag) Register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.keysDir, "keys", "", "the `folder` of the cluster's keys (default: keys beside the cluster file, if it is there)")
}

// Find reports false for a cluster without keys. The cluster file may be "".
func (f *KeysFlag) Find(clusterFile string) (certs.Folder, bool) {
	if f.keysDir != "" || clusterFile == "" {
		return certs.Folder(f.keysDir), f.keysDir != ""
	}
	beside := certs.Beside(clusterFile)
	return beside, beside.Exists()
}

// LoginFlags say who the operator is. No flag takes the secret itself, since
// everyone on a machine can read its command lines.
type LoginFlags struct {
	KeysFlag
	user, secretFile string
}

func (f *LoginFlags) Register(cmd *cobra.Command) {
	f.KeysFlag.Register(cmd)
	cmd.Flags().StringVar(&f.user, "user", "", "the `name` to log in with (default: $HOLDOUT_USER, or admin)")
	cmd.Flags().StringVar(&f.secretFile, "secret-file", "", "the `file` with that user's secret (default: the secret in $HOLDOUT_SECRET, or private/USER.secret beside the keys)")
}

// IsGiven reports whether the operator has named a user or a secret.
func (f *LoginFlags) IsGiven() bool {
	return cmp.Or(f.user, f.secretFile, os.Getenv("HOLDOUT_USER"), os.Getenv("HOLDOUT_SECRET")) != ""
}

// Credentials gives no Trust for a cluster without keys.
func (f *LoginFlags) Credentials(clusterFile string) (certs.Trust, users.Login, error) {
	folder, secure := f.Find(clusterFile)
	if !secure {
		return nil, users.Login{}, nil
	}
	trust, err := folder.Authorities()
	if err != nil {
		return nil, users.Login{}, err
	}
	user := cmp.Or(f.user, os.Getenv("HOLDOUT_USER"), setup.FirstAdmin)
	if secret := os.Getenv("HOLDOUT_SECRET"); secret != "" && f.secretFile == "" {
		return trust, users.Login{Name: user, Secret: secret}, nil
	}
	login, err := setup.ReadLogin(user, cmp.Or(f.secretFile, setup.Office{Keys: folder}.SecretFile(user)))
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("this cluster needs a login, and there is no secret for %s (%w); give --user and --secret-file", user, err)
	}
	return trust, login, err
}
