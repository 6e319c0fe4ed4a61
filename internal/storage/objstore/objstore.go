// Package objstore keeps named objects in an S3 bucket or in a directory, behind one small interface.
package objstore

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"time"

	"github.com/minio/minio-go/v7"
)

// MaxObjectBytes bounds an object, which is always held in memory whole. It is far below
// the 5 GiB that S3 takes in one request, so no upload has parts that could be left behind.
const MaxObjectBytes = 128 << 20

// A Bucket holds objects. Their names are paths with forward slashes. Its methods may be called from several goroutines.
//
// Every call sees the effects of all calls that returned before it began. S3 and local file systems promise that.
// An object is missing, or a listing empty, only if the storage itself says so. Any other answer is an error.
type Bucket interface {
	// Put stores an object durably. A reader sees all of it or none of it.
	Put(ctx context.Context, name string, data []byte) error

	// Get returns an error that wraps fs.ErrNotExist if there is no such object.
	Get(ctx context.Context, name string) ([]byte, error)

	// List visits, in the order of their names, the objects under dir whose names sort later than after, until
	// visit returns false. dir is empty or ends in a slash. A listing that was cut short always returns an error.
	List(ctx context.Context, dir, after string, visit func(Object) bool) error

	// Delete removes an object, if it is there.
	Delete(ctx context.Context, name string) error

	// String names the bucket in messages. It never includes credentials.
	String() string
}

// An Object is one item of a listing.
type Object struct {
	Name     string
	Bytes    int64
	Modified time.Time // by the storage's clock
	Cold     bool      // it is in a class of storage that must be thawed before it can be read
}

// ErrUnavailable marks a failure of the network or of the server, after which the same call may succeed.
var ErrUnavailable = errors.New("the object store is unavailable")

var errTooLarge = fmt.Errorf("it is larger than %d MiB, which no object of a backup is", MaxObjectBytes>>20)

// urlScheme allows for one slash, since a script that has cleaned the path leaves only one.
var urlScheme = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]+:/`)

// IsURL tells a URL from the path of a directory.
func IsURL(location string) bool { return urlScheme.MatchString(location) }

// Open takes an s3:// URL or the path of a directory. It checks the location's form, and does no I/O.
func Open(location string) (Bucket, error) {
	switch {
	case location == "":
		return nil, errors.New("the location of the backups is empty")
	case IsURL(location):
		return OpenS3(location, minio.DefaultTransport)
	}
	return directory(location), nil
}

// All returns the whole listing of a directory of the bucket.
func All(ctx context.Context, b Bucket, dir string) (all []Object, err error) {
	err = b.List(ctx, dir, "", func(o Object) bool {
		all = append(all, o)
		return true
	})
	return all, err
}
