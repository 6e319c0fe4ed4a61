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
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// attempts is how often the library sends a request that fails with a network error, throttling or a server's error.
const attempts = 4

// After these refusals the same request may succeed. They are those that the library itself repeats, and those for an upload that was damaged on its way.
var (
	passingStatuses = []int{http.StatusRequestTimeout, http.StatusTooManyRequests, 499}
	passingCodes    = []string{
		"RequestError", "RequestTimeout", "Throttling", "ThrottlingException", "RequestLimitExceeded", "RequestThrottled", "InternalError",
		"ExpiredToken", "ExpiredTokenException", "SlowDown", "SlowDownWrite", "SlowDownRead", "BadDigest", "IncompleteBody", "OperationAborted",
	}
)

// s3Bucket is the objects under one prefix of a bucket.
type s3Bucket struct {
	client         *minio.Client
	credentials    *credentials.Credentials
	bucket, prefix string // the prefix is empty or ends in a slash
}

// No error of OpenS3 repeats the URL, in case somebody has put a secret into it.
var (
	errURL = errors.New("the location is a URL, but not s3://BUCKET/PREFIX with at most the parameters endpoint and region. " +
		"Credentials belong in the environment, such as AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	errUnsorted = errors.New("the object store does not list the names that were asked for in their order, as backups need")
	errEndpoint = errors.New("the S3 endpoint must be https://HOST[:PORT] or http://HOST[:PORT]")
)

// OpenS3 sends its requests through what newTransport returns.
func OpenS3(location string, newTransport func(secure bool) (*http.Transport, error)) (Bucket, error) {
	u, err := url.Parse(location)
	if err != nil || u.Scheme != "s3" || strings.ContainsAny(location, "@#") || s3utils.CheckValidBucketNameStrict(u.Host) != nil {
		return nil, errURL
	}
	query, err := url.ParseQuery(u.RawQuery)
	configured := cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"))
	endpointText := cmp.Or(configured, "https://s3.amazonaws.com")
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
	secure := endpoint.Scheme == "https"
	transport, err := newTransport(secure)
	if err != nil {
		return nil, err
	}
	transport.ResponseHeaderTimeout = 0 // impatientTransport has a limit that allows for the size of an upload
	b.client, err = minio.New(endpoint.Host, &minio.Options{
		Creds: b.credentials, Secure: secure, Region: region, MaxRetries: attempts, Transport: vettingTransport{impatientTransport{transport}},
	})
	if err != nil {
		return nil, errEndpoint
	}
	// The library would otherwise replace any host of Amazon's with its dual-stack twin, which a firewall may not allow.
	b.client.SetS3EnableDualstack(configured == "" || strings.Contains(configured, ".dualstack."))
	return b, nil
}

func (b *s3Bucket) String() string { return strings.TrimSuffix("s3://"+b.bucket+"/"+b.prefix, "/") }

// Endpoint is the host and port of a bucket's server, or empty for a directory. Buckets of one name on two servers are two locations.
func Endpoint(b Bucket) string {
	if s3, ok := b.(*s3Bucket); ok {
		return s3.client.EndpointURL().Host
	}
	return ""
}

// call makes one request, and explains its failure. It refuses to go on anonymously, as the library would.
func (b *s3Bucket) call(request func() error) error {
	login, err := b.credentials.GetWithContext(b.client.CredContext())
	if err != nil {
		return err
	} else if login.AccessKeyID == "" || login.SecretAccessKey == "" {
		return errNoCredentials
	}
	if err = request(); err == nil || errors.Is(err, errUnsorted) || errors.Is(err, errUnknownRegion) {
		return err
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
	case slices.Contains(passingStatuses, answer.StatusCode) || slices.Contains(passingCodes, answer.Code):
		if strings.HasPrefix(answer.Code, "ExpiredToken") {
			b.credentials.Expire() // so that the next call reads them anew
		}
	case answer.StatusCode >= 300 && answer.StatusCode < 500:
		return fmt.Errorf("the object store refuses, with %.40q: %.300q", answer.Code, text)
	}
	return fmt.Errorf("%w: %.300q", ErrUnavailable, strings.ReplaceAll(text, `"`, ""))
}

func (b *s3Bucket) Put(ctx context.Context, name string, data []byte) error {
	// With Content-MD5 the server refuses what was damaged on the way. A bucket with Object Lock requires it.
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	return b.call(func() error {
		_, err := b.client.PutObject(ctx, b.bucket, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
		return err
	})
}

func (b *s3Bucket) Get(ctx context.Context, name string) (data []byte, err error) {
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
		last := options.StartAfter
		for o := range b.client.ListObjectsIter(ctx, b.bucket, options) {
			if o.Err != nil {
				return o.Err
			}
			if strings.HasSuffix(o.Key, "/") { // a folder, as consoles and some servers make them
				continue
			} else if o.Key <= last || !strings.HasPrefix(o.Key, options.Prefix) {
				return errUnsorted
			}
			last = o.Key
			cold := o.StorageClass == "GLACIER" || o.StorageClass == "DEEP_ARCHIVE"
			if !visit(Object{Name: strings.TrimPrefix(o.Key, b.prefix), Bytes: o.Size, Modified: o.LastModified, Cold: cold}) {
				return nil
			}
		}
		return ctx.Err() // the library ends a cancelled listing as if it were complete
	})
}

func (b *s3Bucket) Delete(ctx context.Context, name string) error {
	return unlessGone(b.call(func() error { return b.client.RemoveObject(ctx, b.bucket, b.prefix+name, minio.RemoveObjectOptions{}) }))
}

// KeepsVersions reports whether a bucket keeps what is deleted from it, so that a deletion frees no room.
// It looks whether an object has a version, since asking for the bucket's settings would take a further right.
func KeepsVersions(ctx context.Context, bucket Bucket, name string) (keeps bool, err error) {
	b, ok := bucket.(*s3Bucket)
	if !ok {
		return false, nil
	}
	err = b.call(func() error {
		body, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.bucket, b.prefix+name, minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		keeps = info.VersionID != ""
		return body.Close()
	})
	return keeps, err
}
