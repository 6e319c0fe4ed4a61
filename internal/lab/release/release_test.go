package release

import (
	"debug/buildinfo"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"holdout/internal/format"
)

const root = "../../.."

func mustRun(t *testing.T, dir string, words ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), words[0], words[1:]...)
	cmd.Dir = dir
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, output)
	}
	return string(output)
}

func TestOneCommandBuildsEveryRelease(t *testing.T) {
	checkout := t.TempDir()
	dist := filepath.Join(checkout, "dist")
	mustRun(t, root, "deploy/release", dist)
	mustRun(t, dist, "sha256sum", "--check", "SHA256SUMS")
	toolchain := strings.TrimSpace(mustRun(t, root, "deploy/toolchain"))
	for _, system := range []string{"linux", "darwin"} {
		for _, arch := range []string{"amd64", "arm64"} {
			unpacked := t.TempDir()
			mustRun(t, unpacked, "tar", "-xzf", filepath.Join(dist, strings.Join([]string{"holdout", format.Release, system, arch}, "-")+".tar.gz"))
			info, err := buildinfo.ReadFile(filepath.Join(unpacked, "holdout"))
			if err != nil {
				t.Fatal(err)
			}
			if info.GoVersion != toolchain && toolchain != "local" {
				t.Errorf("the binary for %s on %s was built with %s, and go.mod names %s", system, arch, info.GoVersion, toolchain)
			}
			for key, value := range map[string]string{"GOOS": system, "GOARCH": arch, "CGO_ENABLED": "0"} {
				if !slices.Contains(info.Settings, debug.BuildSetting{Key: key, Value: value}) {
					t.Errorf("the binary for %s on %s was built with %v", system, arch, info.Settings)
				}
			}
			mustRun(t, unpacked, "test", "-x", "holdout-lab")
			mustRun(t, unpacked, "cp", "THIRD-PARTY-NOTICES.txt", checkout)
			if system != runtime.GOOS || arch != runtime.GOARCH {
				continue
			}
			if !strings.HasPrefix(mustRun(t, unpacked, "./holdout", "--version"), "holdout "+format.Release) {
				t.Error("--version does not name the release")
			}
			mustRun(t, unpacked, "go", "build", "-trimpath", "./examples/go", "./examples/wallet")
		}
	}
	for _, copied := range regexp.MustCompile(`(?m)^COPY (\S+)`).FindAllStringSubmatch(mustRun(t, root, "cat", "deploy/Containerfile"), -1) {
		mustRun(t, checkout, "ls", strings.ReplaceAll(copied[1], "${TARGETARCH}", "arm64"))
	}
}

// This makes a repository of its own, since the checkout may have no history.
func TestAReleaseIsBuiltFromTheCommitThatTheChangelogNames(t *testing.T) {
	t.Chdir(t.TempDir())
	mustRun(t, ".", "sh", "-ec", `git init -q; mkdir -p cmd/holdout; echo "module holdout" >go.mod
		for word in old new; do
			echo "package main; func main() { print(\"$word\") }" >cmd/holdout/main.go
			git add .; git -c user.name=test -c user.email=test@example.com commit -qm $word
		done`)
	changelog := fmt.Sprintf("## 1.0.0\n\nFormat 5, commit `%.40s`.\n", mustRun(t, ".", "git", "rev-parse", "HEAD~"))
	if err := os.WriteFile("CHANGELOG.md", []byte(changelog), 0o644); err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]string{"1.0.0": "old", "HEAD": "new"} {
		if binary, err := Find(t.Context(), name, t.TempDir()); err != nil || mustRun(t, ".", binary) != want {
			t.Errorf("%s is not the %s one: %v", name, want, err)
		}
	}
}

// A heading that is not understood would leave its release out of the tests of upgrades, and its golden files unguarded.
func TestTheChangelogNamesEveryReleasesCommit(t *testing.T) {
	changelog := mustRun(t, root, "cat", "CHANGELOG.md")
	releases := In([]byte(changelog))
	cutting := !strings.HasSuffix(format.Release, "-dev") // its hash comes with the next commit
	for _, name := range regexp.MustCompile(`(?m)^## (\d\S+)`).FindAllStringSubmatch(changelog, -1) {
		if !slices.ContainsFunc(releases, func(r Release) bool { return r.Name == name[1] }) && !(cutting && name[1] == format.Release) {
			t.Errorf("release %s lacks its format and its commit", name[1])
		}
	}
}
