package datadir

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FuzzIdentity demands that a folder is taken up only if its file names its owner.
func FuzzIdentity(f *testing.F) {
	f.Add([]byte(`{"format":1,"cluster":"ours","process":"chi/log"}`))
	f.Add([]byte(`{"format":2,"cluster":null,"process":["chi/log"]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, identityFile), text, 0o600); err != nil {
			t.Fatal(err)
		}
		folder, err := Open(vfs.Default, dir, "ours", "chi/log")
		if err != nil {
			return
		}
		folder.Close()
		named := bytes.Contains(text, []byte(`"ours"`)) && bytes.Contains(text, []byte(`"chi/log"`))
		if escaped := bytes.ContainsRune(text, '\\'); !named && !escaped {
			t.Fatalf("took up a folder whose identity is %q", text)
		}
	})
}
