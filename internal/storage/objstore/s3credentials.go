package objstore

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// renewalPause is how long credentials that are still valid are used after a failure to renew them, before the next attempt.
const renewalPause = 30 * time.Second

var (
	errNoCredentials = errors.New("there are no S3 credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, " +
		"or provide ~/.aws/credentials or an IAM role")
	// errRoleAway leaves out the service's own words, which may quote a token.
	errRoleAway = fmt.Errorf("%w: the service that issues the IAM role's credentials gives none", ErrUnavailable)
)

// usualProvider looks for credentials where AWS's own tools do.
type usualProvider struct {
	given givenKeys
	role  *credentials.IAM // nil if none may be asked for

	hasRole bool              // the environment names one, or one has answered
	ofRole  credentials.Value // the last that it gave
}

// usualCredentials handles AWS_EC2_METADATA_DISABLED, which the library ignores.
func usualCredentials() *credentials.Credentials {
	p := new(usualProvider)
	p.hasRole = cmp.Or(os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE"), os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"), os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI")) != ""
	if p.hasRole || !strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true") {
		p.role = &credentials.IAM{Client: &http.Client{Timeout: 5 * time.Second}}
	}
	return credentials.New(p) // which makes one call of p at a time
}

func (p *usualProvider) RetrieveWithCredContext(cc *credentials.CredContext) (credentials.Value, error) {
	if login, err := p.given.retrieve(cc); err != nil || isWhole(login) {
		p.ofRole = credentials.Value{}
		return login, err
	} else if p.role == nil {
		return login, errNoCredentials
	}
	login, err := p.role.RetrieveWithCredContext(cc)
	switch left := time.Until(p.ofRole.Expiration); {
	case err == nil:
		p.hasRole, p.ofRole = true, login
	case left > 0:
		p.role.SetExpiration(time.Now().Add(min(left, renewalPause)), 0)
	case p.hasRole:
		return login, errRoleAway
	default:
		return login, errNoCredentials
	}
	return p.ofRole, nil
}

func (p *usualProvider) Retrieve() (credentials.Value, error) { return p.RetrieveWithCredContext(nil) }

func (p *usualProvider) IsExpired() bool {
	if p.ofRole.AccessKeyID != "" {
		return p.role.IsExpired()
	}
	return p.given.isExpired()
}
