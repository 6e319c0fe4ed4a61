package objstore

import (
	"context"
	"errors"
	"fmt"
)

// Anchored returns a bucket that is unavailable while its storage is gone. The anchor names an object that is never deleted.
//
// S3 says so itself when a bucket is gone. But a share that is not mounted looks like an empty directory, and takes writes.
func Anchored(b Bucket, anchor string) Bucket {
	if d, ok := b.(directory); ok {
		return anchoredDirectory{d, anchor}
	}
	return b
}

// anchoredDirectory believes an outcome only if the anchor is there afterwards.
type anchoredDirectory struct {
	directory
	anchor string
}

func (d anchoredDirectory) confirm(outcome error) error {
	if errors.Is(outcome, ErrUnavailable) {
		return outcome
	}
	if _, err := d.stat(d.anchor); errors.Is(err, ErrUnavailable) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w, as when a share is not mounted: %v", ErrUnavailable, err) // without wrapping, since no object is known to be missing
	}
	return outcome
}

func (d anchoredDirectory) Put(ctx context.Context, name string, data []byte) error {
	if err := d.confirm(nil); err != nil {
		return err
	}
	return d.confirm(d.directory.Put(ctx, name, data))
}

func (d anchoredDirectory) Get(ctx context.Context, name string) ([]byte, error) {
	data, err := d.directory.Get(ctx, name)
	return data, d.confirm(err)
}

func (d anchoredDirectory) List(ctx context.Context, dir, after string, visit func(Object) bool) error {
	if err := d.confirm(nil); err != nil {
		return err
	}
	return d.confirm(d.directory.List(ctx, dir, after, visit))
}

func (d anchoredDirectory) Delete(ctx context.Context, name string) error {
	return d.confirm(d.directory.Delete(ctx, name))
}
