package backuprepo

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"
)

func TestKeyFilesAsPeopleSaveThem(t *testing.T) {
	identity, err := age.GenerateX25519Identity()
	must(t, err)
	hybrid, err := age.GenerateHybridIdentity()
	must(t, err)
	key, public := identity.String(), identity.Recipient().String()
	file := "# public key: " + public + "\n" + key + "\n"
	read := func(content string) ([]age.Identity, error) {
		path := filepath.Join(t.TempDir(), "backup.key")
		must(t, os.WriteFile(path, []byte(content), 0o600))
		return ReadIdentities(path)
	}
	for how, content := range map[string]string{
		"as it was made":         file,
		"with CRLF":              strings.ReplaceAll(file, "\n", "\r\n"),
		"with a byte order mark": "\xef\xbb\xbf" + file,
		"in UTF-16":              "\xff\xfe" + strings.Join(strings.Split(file, ""), "\x00") + "\x00",
		"between spaces":         "  " + key + " \n \n",
		"in lower case":          strings.ToLower(key),
		"below a note":           "Public key: " + public + "\n" + file,
		"after another key":      hybrid.String() + "\n" + file,
	} {
		if got, err := read(content); err != nil || got[len(got)-1].(*age.X25519Identity).String() != key {
			t.Errorf("a key that is saved %s is not read: %v", how, err)
		}
	}

	_, onlyPublic := read(public)
	_, cutShort := read(key[:len(key)-1])
	_, givenAsName := ReadIdentities(file)
	for want, err := range map[string]error{"no file of age secret keys": onlyPublic, "cut short": cutShort, "not the key itself": givenAsName} {
		if expectError(t, err, want); strings.Contains(err.Error(), key[20:40]) {
			t.Errorf("the error %q shows the key", err)
		}
	}
}
