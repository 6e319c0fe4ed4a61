package engine

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/engine/glob"
	"holdout/internal/engine/paging"
)

func TestScanShowsOnlyLiveClientKeys(t *testing.T) {
	w := newWorld(t)
	w.x.Register()
	for _, line := range []string{"MSET apple 1 avocado 1 berry 1 deleted 1", "DEL deleted", "SET expired 1 EX 1", "OPEN account 1", "RELEASE id"} {
		w.execute(mustParse(t, line))
	}
	w.wait(2 * time.Second)
	var keys, records [][]byte
	for _, key := range slices.Sorted(maps.Keys(w.stored)) {
		keys, records = append(keys, []byte(key)), append(records, w.stored[key].Value)
	}
	for line, want := range map[string]string{
		"SCAN 0":                     `["7", ["apple", "avocado", "berry"]]`,
		"SCAN 0 COUNT 5 match a*":    `["7", ["apple", "avocado"]]`,
		`SCAN 0 MATCH ""`:            `["7", []]`,
		"SCAN 0 TYPE list":           `["7", []]`,
		"SCAN":                       "ERR wrong number of arguments for 'scan' command",
		"SCAN x":                     "ERR invalid cursor",
		"SCAN 0 COUNT 0":             "ERR syntax error",
		"SCAN 0 COUNT x":             "ERR value is not an integer or out of range",
		"SCAN 0 MATCH":               "ERR syntax error",
		"SCAN 18446744073709551615 ": `["7", ["apple", "avocado", "berry"]]`,
	} {
		scan, err := paging.ParseScan(words(line))
		got := show(scan.Reply(7, keys, records, w.last.Time))
		if err != nil {
			got = err.Error()
		}
		if got != want {
			t.Errorf("%s: got %s, want %s", line, got, want)
		}
	}
}

// Walking such a pattern anew at each byte of each name would take hours.
func TestAHugePatternIsReadOnceAScan(t *testing.T) {
	w, name := newWorld(t), strings.Repeat("a", MaxNameBytes-1)+"z"
	w.execute(mustParse(t, "SET "+name+" 1"))
	w.wait(time.Second)
	key := []byte("k" + name)
	keys, records := slices.Repeat([][]byte{key}, MaxWeight), slices.Repeat([][]byte{w.stored[string(key)].Value}, MaxWeight)
	for pattern, want := range map[string]int{
		"*[" + strings.Repeat("z", MaxValueBytes-3) + "]": MaxWeight,
		strings.Repeat("*", MaxValueBytes-1) + "y":        0,
		strings.Repeat("?", MaxNameBytes-1) + "z":         MaxWeight,
		strings.Repeat("?", MaxValueBytes):                0,
	} {
		scan, err := paging.ParseScan([][]byte{[]byte("SCAN"), []byte("0"), []byte("MATCH"), []byte(pattern)})
		if got := len(scan.Reply(0, keys, records, w.last.Time).Items[1].Items); err != nil || got != want {
			t.Errorf("%.8s...: %d names and %v, want %d", pattern, got, err, want)
		}
	}
}

func TestMatch(t *testing.T) {
	for _, tc := range []struct {
		pattern, name string
		want          bool
	}{
		{"*", "", true}, {"?", "", false}, {"", "a", false}, {"a**", "a", true},
		{"h?llo", "hello", true}, {"h?llo", "hllo", false}, {"h*llo", "hllllo", true}, {"*ab", "aab", true}, {"*a", "ab", false},
		{"[ae]", "e", true}, {"[^ae]", "e", false}, {"[c-a]", "b", true}, {"[a-c]", "d", false}, {"[]", "]", false},
		{`[\]]`, "]", true}, {"[ab", "b", true}, {`\*`, "*", true}, {`\*`, "a", false}, {`a\`, `a\`, true},
		{"a*b*c", "abcbc", true}, {"*b*", "abc", true}, {"*b?", "abc!", false}, {"**", "", false},
		{"[ -\xc1]", "\xc1", true}, {"[ -\xc1]", "\xc2", false}, {"[ -\xc1]", "\x1f", false}, {"[ -\xc1]", "a", true},
		{strings.Repeat("a*", 100) + "b", strings.Repeat("a", MaxNameBytes), false},
	} {
		if got := glob.Match([]byte(tc.pattern), []byte(tc.name)); got != tc.want {
			t.Errorf("%.20q on %.20q: got %v", tc.pattern, tc.name, got)
		}
	}
}
