package objstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	// requestTimeout ends a transfer that has stalled. It allows the largest object 1 MiB a second.
	requestTimeout = 2 * time.Minute
	// attempts is how often the library sends a request that fails with a network error, throttling or a server's error.
	attempts = 4
)

// s3Bucket is the objects under one prefix of a bucket.
type s3Bucket struct {
	client         *minio.Client
	credentials    *credentials.Credentials
	bucket, prefix string // the prefix is empty or ends in a slash
}

// No error of openS3 repeats the URL, in case somebody has put a secret into it.
var (
	errURL = errors.New("the location is a URL, but not s3://BUCKET/PREFIX with at most the parameters endpoint and region. " +
		"Credentials belong in the environment, such as AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	errEndpoint      = errors.New("the S3 endpoint must be https://HOST[:PORT] or http://HOST[:PORT]")
	errNoCredentials = errors.New("there are no S3 credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, " +
		"or provide ~/.aws/credentials or an IAM role")
)

func openS3(location string) (Bucket, error) {
	u, err := url.Parse(location)
	if err != nil || u.Scheme != "s3" || strings.ContainsAny(location, "@#") || s3utils.CheckValidBucketNameStrict(u.Host) != nil {
		return nil, errURL
	}
	query, err := url.ParseQuery(u.RawQuery)
	endpointText := cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	region := cmp.Or(query.Get("region"), os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"))
	query.Del("endpoint")
	query.Del("region")
	b := &s3Bucket{bucket: u.Host, prefix: strings.Trim(u.Path, "/"), credentials: usualCredentials()}
	if err != nil || len(query) > 0 || b.prefix != "" && !fs.ValidPath(b.prefix) {
		return nil, errURL
	}
	if b.prefix != "" {
		b.prefix += "/"
	}
	endpoint, err := url.Parse(endpointText)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.TrimSuffix(endpointText, "/") != endpoint.Scheme+"://"+endpoint.Host {
		return nil, errEndpoint
	}
	b.client, err = minio.New(endpoint.Host, &minio.Options{Creds: b.credentials, Secure: endpoint.Scheme == "https", Region: region, MaxRetries: attempts})
	if err != nil {
		return nil, errEndpoint
	}
	return b, nil
}

// usualCredentials looks where AWS's own tools do. The library ignores AWS_EC2_METADATA_DISABLED, so that is handled here.
func usualCredentials() *credentials.Credentials {
	providers := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
	hasRole := cmp.Or(os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE"), os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"), os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI")) != ""
	if hasRole || !strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true") {
		providers = append(providers, &credentials.IAM{Client: &http.Client{Timeout: 5 * time.Second}})
	}
	return credentials.NewChainCredentials(providers)
}

func (b *s3Bucket) String() string { return strings.TrimSuffix("s3://"+b.bucket+"/"+b.prefix, "/") }

// call makes one request, and explains its failure. It refuses to go on anonymously, as the library would.
func (b *s3Bucket) call(request func() error) error {
	login, err := b.credentials.GetWithContext(b.client.CredContext())
	if err != nil || login.AccessKeyID == "" || login.SecretAccessKey == "" {
		return errNoCredentials
	}
	if err = request(); err == nil {
		return nil
	}
	text := err.Error() // a server may quote the request in its message
	for _, secret := range []string{login.SessionToken, login.SecretAccessKey, login.AccessKeyID} {
		if secret != "" {
			text = strings.ReplaceAll(text, secret, "[credentials]")
		}
	}
	switch answer := minio.ToErrorResponse(err); {
	case answer.Code == minio.NoSuchKey:
		return fs.ErrNotExist
	case answer.StatusCode == http.StatusTooManyRequests || answer.StatusCode == http.StatusRequestTimeout || answer.Code == "RequestTimeout":
	case answer.StatusCode >= 300 && answer.StatusCode < 500:
		return fmt.Errorf("the object store refuses, with %.40q: %.300q", answer.Code, text)
	}
	return fmt.Errorf("%w: %.300q", ErrUnavailable, strings.ReplaceAll(text, `"`, ""))
}

func (b *s3Bucket) Put(ctx context.Context, name string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	// With Content-MD5 the server refuses what was damaged on the way. A bucket with Object Lock requires it.
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	return b.call(func() error {
		_, err := b.client.PutObject(ctx, b.bucket, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
		return err
	})
}

func (b *s3Bucket) Get(ctx context.Context, name string) (data []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var size int64
	err = b.call(func() error {
		body, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.bucket, b.prefix+name, minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		defer body.Close()
		if size = info.Size; size > MaxObjectBytes {
			return nil
		}
		buffer := bytes.NewBuffer(make([]byte, 0, size+bytes.MinRead))
		size, err = buffer.ReadFrom(io.LimitReader(body, MaxObjectBytes+1))
		data = buffer.Bytes()
		return err
	})
	if err == nil && size > MaxObjectBytes {
		return nil, errTooLarge
	}
	return data, err
}

func (b *s3Bucket) List(ctx context.Context, dir, after string, visit func(Object) bool) error {
	options := minio.ListObjectsOptions{Prefix: b.prefix + dir, Recursive: true}
	if after != "" {
		options.StartAfter = b.prefix + after
	}
	return b.call(func() error {
		for o := range b.client.ListObjectsIter(ctx, b.bucket, options) {
			if o.Err != nil {
				return o.Err
			}
			isFolder := strings.HasSuffix(o.Key, "/") // as consoles and some servers make them
			if !isFolder && !visit(Object{Name: strings.TrimPrefix(o.Key, b.prefix), Bytes: o.Size, Modified: o.LastModified}) {
				return nil
			}
		}
		return ctx.Err() // the library ends a cancelled listing as if it were complete
	})
}

func (b *s3Bucket) Delete(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return unlessGone(b.call(func() error { return b.client.RemoveObject(ctx, b.bucket, b.prefix+name, minio.RemoveObjectOptions{}) }))
}
