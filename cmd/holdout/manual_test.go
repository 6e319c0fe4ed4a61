package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"holdout/internal/cli/drillcmd"
)

// Many commands of the manual need machines or faults that no test has. They must at least exist, with each of their flags.
func TestEveryCommandInTheManualExists(t *testing.T) {
	pages, err := filepath.Glob("../../docs/*.md")
	if err != nil {
		t.Fatal(err)
	}
	shown := regexp.MustCompile("(?m)(?:^ *|`|\\$ |\\$\\(|; |do |until )(?:\\./)?(holdout|holdout-lab) ([a-z][^`\n#;|&)]*)")
	roots, seen := map[string]*cobra.Command{"holdout": rootCommand(), "holdout-lab": drillcmd.Root()}, 0
	for _, page := range append(pages, "../../README.md") {
		text, err := os.ReadFile(page)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range shown.FindAllStringSubmatch(strings.ReplaceAll(string(text), "\\\n", ""), -1) {
			seen++
			words := strings.Fields(match[2])
			cmd, rest, err := roots[match[1]].Find(words)
			if err != nil || cmd.Hidden || !cmd.Runnable() && len(rest) > 0 && rest[0][0] >= 'a' && rest[0][0] <= 'z' {
				t.Errorf("%s: there is no command `%s %s`", page, match[1], match[2])
				continue
			}
			for _, word := range rest {
				name, isFlag := strings.CutPrefix(strings.Trim(word, "[]"), "--")
				if name, _, _ = strings.Cut(name, "="); isFlag && name != "help" && cmd.Flag(name) == nil {
					t.Errorf("%s: `%s` has no flag --%s", page, cmd.CommandPath(), name)
				}
			}
		}
	}
	if seen < 100 {
		t.Errorf("found only %d commands in the manual", seen)
	}
}
