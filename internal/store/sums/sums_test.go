package sums

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The files differ in one byte that is far from both edges, and each passes its own checksums unless it is damaged.
func TestALargeFileIsJudgedByAllOfIt(t *testing.T) {
	own := make([]byte, 2*alwaysReadBytes)
	rand.NewChaCha8([32]byte{}).Read(own)
	other := bytes.Clone(own)
	other[alwaysReadBytes] ^= 1
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	dir, damaged := t.TempDir(), false
	path := filepath.Join(dir, "000007.sst")
	open := func() *FS {
		return Open(vfs.Default, dir, func(string) bool { return true }, func(string, int64) bool { return !damaged })
	}
	running := open()
	file, err := running.Create(path, vfs.WriteCategoryUnspecified)
	must(err)
	for _, part := range [][]byte{own[:100], own[100 : len(own)-100], own[len(own)-100:]} {
		_, err := file.Write(bytes.Clone(part))
		must(err)
	}
	must(errors.Join(file.Sync(), file.Close()))

	for n, c := range []struct {
		name    string
		content []byte
		damaged bool
		want    error
	}{
		{"a copy of its own", own, false, nil},
		{"another's", other, false, ErrForeign},
		{"its own, damaged", other, true, nil},
		{"another's, damaged", make([]byte, len(own)), true, ErrForeign},
		{"a shorter one", own[:len(own)-1], false, ErrForeign},
		{"its own, grown", append(bytes.Clone(own), 1), false, nil},
	} {
		damaged = c.damaged
		must(errors.Join(os.WriteFile(path, c.content, 0o600), os.Chtimes(path, time.Time{}, time.Unix(int64(n+1), 0))))
		for _, files := range []*FS{running, running, open()} {
			file, err := files.Open(path)
			if err == nil {
				must(file.Close())
			}
			if !errors.Is(err, c.want) {
				t.Errorf("%s: %v", c.name, err)
			}
		}
	}
}
