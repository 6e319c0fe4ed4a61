package acceptance

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"holdout/internal/lab/demotest"
)

func TestTheTutorialsGiveTheAnswersThatTheyShow(t *testing.T) {
	t.Parallel()
	followPages(t, demotest.Start(t, "--no-delay", "--stores", "1"), t.TempDir(), "docs/wallet.md", "README.md")
}

// followPages runs their commands in a directory. A comment behind a command is a part of what it prints. A command without one must succeed.
func followPages(t *testing.T, d *demotest.Demo, dir string, pages ...string) {
	demotest.Require(t, "redis-cli")
	must(t, os.Symlink(demotest.Binary(t), filepath.Join(dir, "holdout")))
	must(t, os.Symlink(d.Dir, filepath.Join(dir, "holdout-demo")))
	port := func(entry string) string {
		_, port, _ := strings.Cut(d.Manifest().Gateways[entry], ":")
		return "-p " + port
	}
	ports := strings.NewReplacer("-p 7001", port("nyc"), "-p 7002", port("den"))

	for _, page := range pages {
		answers := 0
		for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(readFromRepository(t, page), -1) {
			for line := range strings.Lines(block[1]) {
				if strings.HasPrefix(line, "go ") || strings.HasPrefix(line, ".ci/") {
					continue // This test has built the binary and started the demo already.
				}
				command, want, _ := strings.Cut(strings.TrimSpace(line), " # ")
				shell := exec.Command("sh", "-c", `PATH=$PWD:$PATH; `+ports.Replace(command))
				shell.Dir = dir
				output, err := shell.CombinedOutput()
				if want == "" {
					if err != nil {
						t.Fatalf("%s: %s: %v\n%s", page, command, err, output)
					}
					continue
				}
				answers++
				if !regexp.MustCompile(`(^|[ ,])` + regexp.QuoteMeta(want) + `($|[ ,])`).MatchString(strings.Join(strings.Fields(string(output)), " ")) {
					t.Fatalf("%s: %s does not print %q:\n%s", page, command, want, output)
				}
			}
		}
		if answers == 0 {
			t.Errorf("%s shows no answers", page)
		}
	}
}
