package objstore_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"holdout/internal/lab/demotest"
	"holdout/internal/lab/s3test"
	"holdout/internal/storage/objstore"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, location string) objstore.Bucket {
	t.Helper()
	b, err := objstore.Open(location)
	must(t, err)
	return b
}

// put tries again while the server is unavailable, as every caller does. SeaweedFS may be, just after its start.
func put(t *testing.T, b objstore.Bucket, name string, data []byte) error {
	for deadline := time.Now().Add(demotest.Patience); ; {
		if err := b.Put(t.Context(), name, data); !errors.Is(err, objstore.ErrUnavailable) || time.Now().After(deadline) {
			return err
		}
	}
}

func TestADirectoryIsABucket(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "not", "made")
	checkBucket(t, open(t, dir), 20)
	must(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has the mode %v", path, info.Mode())
		}
		return err
	}))
}

func TestS3(t *testing.T) {
	server := s3test.Start(t)
	t.Run("is a bucket", func(t *testing.T) {
		must(t, put(t, open(t, server.URL("cluster-2")), "a neighbour", []byte("whose prefix begins alike")))
		checkBucket(t, open(t, server.URL("cluster")), 1100) // a page of a listing has 1,000
	})
	t.Run("tells an outage from a refusal, and shows no credentials", func(t *testing.T) {
		check := func(location, words string, unavailable bool) {
			t.Helper()
			b := open(t, location)
			_, getErr := b.Get(t.Context(), "object")
			_, listErr := objstore.All(t.Context(), b, "")
			for _, err := range []error{getErr, listErr} {
				if text := fmt.Sprint(err); !strings.Contains(text, words) || errors.Is(err, objstore.ErrUnavailable) != unavailable || errors.Is(err, fs.ErrNotExist) ||
					strings.Contains(text, s3test.AccessKey) || strings.Contains(text, "secret-key") {
					t.Errorf("got %v; want %q", err, words)
				}
			}
		}
		server.SetAway(true)
		check(server.URL("cluster"), "unavailable", true)
		server.SetAway(false)
		check(strings.Replace(server.URL("cluster"), "backups", "no-such-bucket", 1), "NoSuchBucket", false)
		t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong-secret-key")
		check(server.URL("cluster"), "SignatureDoesNotMatch", false)
		t.Setenv("AWS_ACCESS_KEY_ID", "")
		t.Setenv("AWS_SECRET_ACCESS_KEY", "")
		if os.Getenv("AWS_EC2_METADATA_DISABLED") != "true" {
			t.Fatal("the next step would ask the metadata service")
		}
		check(server.URL("cluster"), "there are no S3 credentials", false)
	})
}

func checkBucket(t *testing.T, b objstore.Bucket, many int) {
	ctx := t.Context()
	list := func(dir, after string) (names []string) {
		must(t, b.List(ctx, dir, after, func(o objstore.Object) bool { names = append(names, o.Name); return true }))
		return names
	}
	if _, err := b.Get(ctx, "log/absent"); !errors.Is(err, fs.ErrNotExist) || list("", "") != nil {
		t.Fatalf("an empty bucket gives %v, and lists %v", err, list("", ""))
	}
	must(t, b.Delete(ctx, "log/absent"))

	var names []string
	var putting errgroup.Group
	putting.SetLimit(8)
	for i := range many {
		name := fmt.Sprintf("log/%02d/%04d-x", i*10/many, i)
		names = append(names, name)
		putting.Go(func() error { return put(t, b, name, []byte(name)) })
	}
	must(t, putting.Wait())
	large := bytes.Repeat([]byte("more than the library sends in one part "), 500_000)
	must(t, put(t, b, "logs/large", large))
	if got, err := b.Get(ctx, "logs/large"); err != nil || !bytes.Equal(got, large) {
		t.Errorf("got %d of %d bytes, %v", len(got), len(large), err)
	}
	for after, want := range map[string][]string{
		"": names, "log/": names, names[3]: names[4:], strings.TrimSuffix(names[many/2], "-x"): names[many/2:], "log/04z/0": names[many/2:], "log/99/0": nil,
	} {
		if got := list("log/", after); !slices.Equal(got, want) {
			t.Errorf("after %q come %d names, want %d", after, len(got), len(want))
		}
	}

	cancelled, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := b.List(cancelled, "log/", "", func(objstore.Object) bool { cancel(); return true }); err == nil {
		t.Error("a listing that was cut short reports no error")
	}
	must(t, b.Delete(ctx, names[0]))
	if got := list("", ""); !slices.Equal(got, append(names[1:], "logs/large")) {
		t.Errorf("after a deletion there are %d names, from %s on", len(got), got[0])
	}
}

func TestAMalformedLocationIsRefusedAndNotRepeated(t *testing.T) {
	for _, location := range []string{
		"", "s3:/backups/hunter2", "gs://backups/hunter2", "s3://", "s3://key:hunter2@backups/x", "s3://key:hunter2/more@backups/x", "s3://backups/x?secret=hunter2",
		"s3://backups/../hunter2", "s3://backups/x?endpoint=http://key:hunter2@127.0.0.1", "s3://backups/x?endpoint=127.0.0.1:1/hunter2",
	} {
		if _, err := objstore.Open(location); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s gives %v", location, err)
		}
	}
}

func TestAShareThatIsGoneIsNeitherEmptyNorMadeAgain(t *testing.T) {
	ctx, dir := t.Context(), filepath.Join(t.TempDir(), "share")
	must(t, open(t, dir).Put(ctx, "anchor", nil))
	b := objstore.Anchored(open(t, dir), "anchor")
	must(t, b.Put(ctx, "log/a", nil))
	must(t, os.Rename(dir, dir+"-away"))
	must(t, os.Mkdir(dir, 0o700))
	_, getting := b.Get(ctx, "log/a")
	_, listing := objstore.All(ctx, b, "log/")
	for i, err := range []error{getting, listing, b.Put(ctx, "log/b", nil), b.Delete(ctx, "log/a")} {
		if !errors.Is(err, objstore.ErrUnavailable) || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("request %d gives %v", i, err)
		}
	}
	must(t, os.Remove(dir)) // which fails unless it is empty
	must(t, os.Rename(dir+"-away", dir))
	if _, err := b.Get(ctx, "log/b"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("once the share is back, a missing object gives %v", err)
	}
}
