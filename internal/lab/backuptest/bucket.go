// Package backuptest has what the tests of backups share: a bucket in memory, an imitation of S3 that fails, and a made-up log.
package backuptest

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"holdout/internal/storage/objstore"
)

// A Bucket is an objstore.Bucket in memory.
type Bucket struct {
	*contents
	// before is called ahead of each request, with its verb and its name or directory. An error fails the request.
	before func(verb, name string) error
}

type contents struct {
	mu      sync.Mutex
	objects map[string]object
}

type object struct {
	data     []byte
	modified time.Time
	cold     bool
}

var errCold = errors.New("InvalidObjectState")

// NewBucket returns an empty bucket that never fails.
func NewBucket() Bucket {
	return Bucket{&contents{objects: map[string]object{}}, func(_, _ string) error { return nil }}
}

// With returns another client of the same objects, which calls before ahead of each request.
func (b Bucket) With(before func(verb, name string) error) Bucket { return Bucket{b.contents, before} }

// Clone returns a bucket with copies of the objects.
func (b Bucket) Clone() Bucket {
	b.mu.Lock()
	defer b.mu.Unlock()
	clone := NewBucket()
	clone.objects = maps.Clone(b.objects)
	return clone
}

// Freeze moves an object to a class of storage from which it cannot be read.
func (b Bucket) Freeze(name string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	o := b.objects[name]
	o.cold = true
	b.objects[name] = o
}

// Names lists the objects under a directory.
func (b Bucket) Names(dir string) (names []string) {
	for _, o := range b.listing(dir, "") {
		names = append(names, o.Name)
	}
	return names
}

func (b Bucket) listing(dir, after string) (all []objstore.Object) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for name, o := range b.objects {
		if strings.HasPrefix(name, dir) && name > after {
			all = append(all, objstore.Object{Name: name, Bytes: int64(len(o.data)), Modified: o.modified, Cold: o.cold})
		}
	}
	slices.SortFunc(all, func(x, y objstore.Object) int { return strings.Compare(x.Name, y.Name) })
	return all
}

func (b Bucket) request(ctx context.Context, verb, name string, do func() error) error {
	if err := b.before(verb, name); err != nil {
		return err
	} else if ctx.Err() != nil {
		return ctx.Err()
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return do()
}

func (b Bucket) String() string { return "memory" }

// Put implements objstore.Bucket.
func (b Bucket) Put(ctx context.Context, name string, data []byte) error {
	return b.request(ctx, "put", name, func() error {
		b.objects[name] = object{data: bytes.Clone(data), modified: time.Now()}
		return nil
	})
}

// Get implements objstore.Bucket.
func (b Bucket) Get(ctx context.Context, name string) (data []byte, err error) {
	err = b.request(ctx, "get", name, func() error {
		o, ok := b.objects[name]
		if data = bytes.Clone(o.data); !ok {
			return fs.ErrNotExist
		} else if o.cold {
			return errCold
		}
		return nil
	})
	return data, err
}

// Delete implements objstore.Bucket.
func (b Bucket) Delete(ctx context.Context, name string) error {
	return b.request(ctx, "delete", name, func() error {
		delete(b.objects, name)
		return nil
	})
}

// List implements objstore.Bucket.
func (b Bucket) List(ctx context.Context, dir, after string, visit func(objstore.Object) bool) error {
	if err := b.request(ctx, "list", dir, func() error { return nil }); err != nil {
		return err
	}
	for _, o := range b.listing(dir, after) {
		if !visit(o) {
			break
		}
	}
	return nil
}
