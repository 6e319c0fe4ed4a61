package cluster

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

func TestEveryKeyIsSpelledExactlyOrRefused(t *testing.T) {
	c := Loopback([]string{"ash", "chi", "dal"}, []string{"nyc"}, 2, 7000)
	c.Backup = &Backup{URL: "/backups", Unencrypted: true}
	text, err := c.Marshal()
	if _, unread := Parse(text); err != nil || unread != nil {
		t.Fatal(err, unread)
	}
	keys := regexp.MustCompile(`(\w+)(?: =|\]\]?\n)`).FindAllSubmatchIndex(text, -1)
	if len(keys) < 50 {
		t.Fatalf("only %d keys were found in %s", len(keys), text)
	}
	for _, at := range keys {
		key := string(text[at[2]:at[3]])
		for _, wrong := range []string{strings.ToUpper(key), strings.ToUpper(key[:1]) + key[1:]} {
			_, err := Parse([]byte(string(text[:at[2]]) + wrong + string(text[at[3]:])))
			if want := fmt.Sprintf("unknown field %q: spell it %q", wrong, key); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%s at byte %d gave %v", wrong, at[2], err)
			}
		}
	}
	for _, again := range []string{"log_size = '8GiB'", "Log_Size = '8GiB'", "'LOG_SIZE' = '8GiB'", "[settings]", "[Settings]"} {
		if _, err := Parse([]byte(string(text) + again)); err == nil {
			t.Errorf("a file with a second %s is accepted", again)
		}
	}
}
