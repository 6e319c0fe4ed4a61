package objstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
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
	} else if !profileIsMeant() {
		return profileKeys{}
	}
	why := "check the name of the profile in AWS_PROFILE and in the files, its aws_access_key_id and aws_secret_access_key, " +
		"and any AWS_CONFIG_FILE, credential_process or SSO login. A role_arn is not supported"
	if ofFile, ok := errors.AsType[*fs.PathError](err); ok && (os.Getenv("AWS_CONFIG_FILE") == "" || !errors.Is(err, fs.ErrNotExist)) { // the library names only the last missing file
		why = ofFile.Error()
	}
	return profileKeys{err: fmt.Errorf("the AWS profile %q gives no S3 credentials: %s", cmp.Or(os.Getenv("AWS_PROFILE"), "default"), why)}
}

// profileIsMeant reports whether somebody has tried to give keys in the profile, which has none.
// Any line of the credentials file counts. The config file may be there just for a region.
func profileIsMeant() bool {
	return os.Getenv("AWS_PROFILE")+os.Getenv("AWS_DEFAULT_PROFILE") != "" ||
		fileIsMeant("AWS_SHARED_CREDENTIALS_FILE", "credentials", func(string) bool { return true }) ||
		fileIsMeant("AWS_CONFIG_FILE", "config", aboutIdentity.MatchString)
}

// aboutIdentity matches the names of AWS's settings that choose an identity, and most ways to mistype them.
var aboutIdentity = regexp.MustCompile(`(?i)key|secret|role|credential|sso_|source_profile`)

// fileIsMeant looks at the lines of the default profile, in any letter case, and at those before the first section.
// It passes over a file in a home folder that cannot be seen, as under the systemd unit.
func fileIsMeant(variable, usualName string, counts func(key string) bool) bool {
	home, _ := os.UserHomeDir() // without one, the file is not found
	named := os.Getenv(variable)
	path := cmp.Or(named, filepath.Join("/", home, ".aws", usualName))
	if info, err := os.Stat(path); err != nil {
		return named != ""
	} else if named != "" && usualName == "credentials" {
		return info.Size() > 0
	}
	file, err := ini.Load(path)
	return err != nil || slices.ContainsFunc(file.Sections(), func(s *ini.Section) bool {
		return strings.EqualFold(strings.TrimPrefix(s.Name(), "profile "), ini.DefaultSection) && slices.ContainsFunc(s.KeyStrings(), counts)
	})
}
