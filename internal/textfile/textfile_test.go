package textfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func read(t *testing.T, content string) (string, error) {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	text, err := Read(path)
	return string(text), err
}

func TestEveryWayOfSavingGivesTheSameText(t *testing.T) {
	for _, saved := range []string{
		"a\nb\n", "a\r\nb\r\n", "a\rb\r", "a\rb\r\n", "\ufeffa\n\ufeffb\n",
		"\xff\xfea\x00\r\x00b\x00\r\x00\n\x00", "\xfe\xff\x00a\x00\n\x00b\x00\n",
	} {
		if text, err := read(t, saved); err != nil || text != "a\nb\n" {
			t.Errorf("%q is read as %q, %v", saved, text, err)
		}
	}
}

func TestWhatIsNoTextIsRefusedWithTheCause(t *testing.T) {
	for saved, cause := range map[string]string{
		"":                              "is empty",
		"\ufeff \r\n":                   "is empty",
		"a\x00\n\x00":                   "zero bytes", // UTF-16 without its mark
		"\xff\xfe\x00\x00a\x00\x00\x00": "zero bytes", // UTF-32
		"a\n\x00\x00\x00":               "zero bytes", // as a power cut leaves it
		strings.Repeat("a", maxBytes+1): "over 16 MiB",
	} {
		if _, err := read(t, saved); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%.20q gives the error %v, and not %q", saved, err, cause)
		}
	}
}
