// Package golden keeps, for each format, files that were written in it, and holds the
// present code to them. They lie in testdata/format-N. Those of a released format never change.
//
// Its own tests cover whole folders and backups. Those of messages and records are in
// the packages that encode them.
package golden

import (
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"holdout/internal/format"
	"holdout/internal/lab/release"
)

// writeVariable, if set in the environment, has the tests write the files of the newest format.
const writeVariable = "HOLDOUT_WRITE_GOLDEN"

// Each calls check with a file of each format that has one. Every released format must.
// The working directory must be within the repository, as a test's is.
func Each(t *testing.T, name string, write func(*testing.T) []byte, check func(t *testing.T, v format.Version, content []byte)) {
	EachSince(t, format.First, name, func(t *testing.T, released string) []byte {
		if released != "" {
			t.Skip("only its release could write this file")
		}
		return write(t)
	}, check)
}

// EachSince is Each for a file that the formats before first lack. If that of a released format is
// missing, write is given the name of the release, whose binary must write it. Otherwise the name is empty.
func EachSince(t *testing.T, first format.Version, name string, write func(t *testing.T, released string) []byte, check func(t *testing.T, v format.Version, content []byte)) {
	root := "."
	changelog, err := os.ReadFile("CHANGELOG.md")
	for ; err != nil && len(root) < 30; changelog, err = os.ReadFile(filepath.Join(root, "CHANGELOG.md")) {
		root = filepath.Join(root, "..")
	}
	if err != nil {
		t.Fatal(err)
	}
	for v := first; v <= format.Newest; v++ {
		t.Run(fmt.Sprint("format-", v), func(t *testing.T) {
			path := filepath.Join(root, "internal/lab/golden/testdata", fmt.Sprint("format-", v), name)
			var writer string
			for _, r := range release.In(changelog) {
				if r.Format >= v {
					writer = r.Name // the earliest comes last
				}
			}
			released := writer != ""
			if os.Getenv(writeVariable) != "" {
				if _, err := os.Stat(path); released && err == nil {
					t.Skip("the files of a released format are never written again")
				}
				os.MkdirAll(filepath.Dir(path), 0o755) // the write will say why not
				if err := os.WriteFile(path, write(t, writer), 0o644); err != nil {
					t.Fatal(err)
				}
			}
			if content, err := os.ReadFile(path); err == nil {
				defer func() {
					if t.Failed() && !released {
						t.Logf("Format %d is not released. If you meant to change it, run internal/lab/golden/rewrite.", v)
					}
				}()
				check(t, v, content)
			} else if released {
				t.Error(err)
			}
		})
	}
}

// Encodings checks that what each format's samples were encoded to still decodes to
// the same values, and is encoded the same again, so that an older release can read it.
func Encodings[T any](t *testing.T, name string, samples []T, encode func(T) []byte, decode func([]byte) (T, error)) {
	line := func(value T) string { return fmt.Sprintf("%x\t%s\n", encode(value), valuesOf(reflect.ValueOf(value))) }
	Each(t, name, func(*testing.T) (text []byte) {
		for _, sample := range samples {
			text = append(text, line(sample)...)
		}
		return text
	}, func(t *testing.T, _ format.Version, text []byte) {
		for want := range strings.Lines(string(text)) {
			digits, _, _ := strings.Cut(want, "\t")
			encoded, _ := hex.DecodeString(digits)
			if value, err := decode(encoded); err != nil {
				t.Errorf("%v: %s", err, want)
			} else if got := line(value); got != want {
				t.Errorf("%T was\n%sand is now\n%s", value, want, got)
			}
		}
	})
}

// valuesOf lists what is not zero, without names. So a field may be renamed, or added, but not moved or read otherwise.
func valuesOf(v reflect.Value) (text string) {
	switch {
	case !v.IsValid() || v.IsZero():
	case v.Kind() == reflect.Pointer || v.Kind() == reflect.Interface:
		return valuesOf(v.Elem())
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			if v.Type().Field(i).Name != "state" && v.Type().Field(i).Name != "sizeCache" { // protobuf's own
				text += valuesOf(v.Field(i))
			}
		}
	case v.Kind() == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8:
		return fmt.Sprintf("%q ", v.Bytes())
	case v.Kind() == reflect.Slice || v.Kind() == reflect.Array:
		for i := range v.Len() {
			text += valuesOf(v.Index(i))
		}
	case v.Kind() == reflect.String:
		return fmt.Sprintf("%q ", v.String())
	case v.CanInt():
		return fmt.Sprint(v.Int(), " ")
	case v.CanUint():
		return fmt.Sprint(v.Uint(), " ")
	default:
		return fmt.Sprint(v, " ")
	}
	return text
}
