package objstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

// givenKeys looks for keys in the environment, and then in the profile of AWS's files.
//
// Invariant: it reports that there are none only if nobody has tried to give any. Otherwise a mistake would make backups run as
// the machine's role. The library's Chain cannot do that, since it drops every error.
type givenKeys struct {
	source  credentials.Provider // of the last keys
	reading chan profileKeys     // while a read of the profile is under way, or its result has not been taken
}

type profileKeys struct {
	source *credentials.FileAWSCredentials
	login  credentials.Value
	err    error
}

// retrieve gives the zero Value if there are no keys.
func (g *givenKeys) retrieve(cc *credentials.CredContext) (credentials.Value, error) {
	g.source = nil
	environment := new(credentials.EnvAWS)
	if login, _ := environment.RetrieveWithCredContext(cc); isWhole(login) { // it never fails
		g.source = environment
		return login, nil
	} else if login.AccessKeyID+login.SecretAccessKey != "" {
		return credentials.Value{}, errors.New("the S3 credentials need both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and only one is set")
	}
	if g.reading == nil { // nothing can interrupt a credential_process, so a later call waits for the same one
		g.reading = make(chan profileKeys, 1)
		go func(result chan<- profileKeys) { result <- readProfile(cc) }(g.reading)
	}
	select {
	case read := <-g.reading:
		if g.reading = nil; isWhole(read.login) {
			g.source = read.source
		}
		return read.login, read.err
	case <-time.After(StallLimit):
		return credentials.Value{}, fmt.Errorf("%w: the AWS profile gave no S3 credentials for %v", ErrUnavailable, StallLimit)
	}
}

func (g *givenKeys) isExpired() bool { return g.source == nil || g.source.IsExpired() }

func isWhole(login credentials.Value) bool {
	return login.AccessKeyID != "" && login.SecretAccessKey != ""
}

// readProfile repeats no error of the library but a file's, since the others may quote a line with a secret.
func readProfile(cc *credentials.CredContext) profileKeys {
	source := new(credentials.FileAWSCredentials)
	login, err := source.RetrieveWithCredContext(cc)
	if err == nil && isWhole(login) {
		return profileKeys{source: source, login: login}
	} else if !profileIsMeant(err != nil) {
		return profileKeys{}
	}
	why := "check the name of the profile, its aws_access_key_id and aws_secret_access_key, and any credential_process or SSO login"
	if ofFile, ok := errors.AsType[*fs.PathError](err); ok {
		why = ofFile.Error()
	}
	return profileKeys{err: fmt.Errorf("the AWS profile %q gives no S3 credentials: %s", cmp.Or(os.Getenv("AWS_PROFILE"), "default"), why)}
}

// profileIsMeant reports whether somebody has tried to give keys in the profile, which has none. A default profile
// in the config file counts only if it has failed, because it may be there just for its region.
func profileIsMeant(failed bool) bool {
	return os.Getenv("AWS_PROFILE") != "" || fileIsMeant("AWS_SHARED_CREDENTIALS_FILE", "credentials") || failed && fileIsMeant("AWS_CONFIG_FILE", "config")
}

// fileIsMeant passes over an empty file, and one in a home folder that cannot be seen, as under the systemd unit.
func fileIsMeant(variable, usualName string) bool {
	home, _ := os.UserHomeDir() // without one, the file is not found
	named := os.Getenv(variable)
	path := cmp.Or(named, filepath.Join("/", home, ".aws", usualName))
	info, err := os.Stat(path)
	if named != "" && usualName == "credentials" {
		return err != nil || info.Size() > 0
	} else if err != nil {
		return false
	}
	file, err := ini.Load(path)
	return err != nil || file.HasSection("default") || file.HasSection("profile default")
}
