package setup

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"holdout/internal/cluster"
)

func TestFilesMeanTheSameHoweverAnEditorSavesThem(t *testing.T) {
	for name, resave := range map[string]func(string) string{
		"with a byte order mark":   func(text string) string { return "\ufeff" + text },
		"with CRLF":                func(text string) string { return strings.ReplaceAll(text, "\n", "\r\n") },
		"with CR":                  func(text string) string { return strings.ReplaceAll(text, "\n", "\r") },
		"with trailing spaces":     func(text string) string { return strings.ReplaceAll(text, "\n", " \n") },
		"without the last newline": strings.TrimSpace,
		"with blank lines":         func(text string) string { return " \n" + text + " \n\n" },
		"as UTF-16": func(text string) string {
			text, _ = unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
			return text
		},
	} {
		t.Run(name, func(t *testing.T) {
			o, c := founded(t)
			clusterFile := filepath.Join(t.TempDir(), "cluster.toml")
			text, err := c.Marshal()
			must(t, err)
			must(t, os.WriteFile(clusterFile, text, 0o600))
			meaning := func() string {
				c, err := cluster.Load(clusterFile)
				must(t, err)
				list, err := o.Keys.Users()
				must(t, err)
				trust, err := o.Keys.Authorities()
				must(t, err)
				certificate, err := o.Keys.Certificate("ash/log")
				must(t, err)
				login, err := ReadLogin(FirstAdmin, o.SecretFile(FirstAdmin))
				must(t, err)
				return fmt.Sprint(string(c.EncodeLayout()), c.Settings, list.All(), trust.Fingerprints(), certificate.SerialNumber, login.Secret)
			}
			want := meaning()
			for _, path := range []string{clusterFile, o.Keys.UsersFile(), o.Keys.AuthorityFile(), o.Keys.KeyFile("ash/log"), o.SecretFile(FirstAdmin)} {
				text, err := os.ReadFile(path)
				must(t, err)
				must(t, os.WriteFile(path, []byte(resave(string(text))), 0o600))
			}
			if got := meaning(); got != want {
				t.Errorf("the files meant\n%s\nand now mean\n%s", want, got)
			}
		})
	}
}
