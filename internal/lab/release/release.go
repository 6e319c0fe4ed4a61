// Package release builds the binary of an older release, from the git checkout that
// the working directory is in. CHANGELOG.md says which commit each release is.
package release

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"

	"holdout/internal/format"
)

// Release is one heading of the changelog.
type Release struct {
	Name, Commit string
	Format       format.Version
}

var heading = regexp.MustCompile("(?m)^## ([0-9.]+)\\s+Format ([0-9]+), commit `([0-9a-f]{40})`")

// In lists the releases of a changelog, the latest first.
func In(changelog []byte) (releases []Release) {
	for _, match := range heading.FindAllSubmatch(changelog, -1) {
		newest, _ := strconv.Atoi(string(match[2]))
		releases = append(releases, Release{string(match[1]), string(match[3]), format.Version(newest)})
	}
	return releases
}

// BuiltVariable names the environment variable for a folder in which COMMIT/holdout is already built.
// With it, no compiler runs beside the clusters of a test.
const BuiltVariable = "HOLDOUT_RELEASES"

// Find gives the path of a binary. The name is that of a file, or else of a release
// or a commit, which is then built in the empty folder scratch, unless BuiltVariable has it.
func Find(ctx context.Context, name, scratch string) (binary string, err error) {
	if info, err := os.Stat(name); err == nil && !info.IsDir() {
		return filepath.Abs(name)
	}
	root, err := run(ctx, ".", "git", "rev-parse", "--show-toplevel")
	if err != nil {
		return "", fmt.Errorf("%s is no file, and there is no checkout to build it from: %w", name, err)
	}
	changelog, _ := os.ReadFile(filepath.Join(root, "CHANGELOG.md")) // a commit needs none
	for _, r := range In(changelog) {
		if r.Name == name {
			name = r.Commit
		}
	}
	if folder := os.Getenv(BuiltVariable); folder != "" {
		if built, err := exec.LookPath(filepath.Join(folder, name, "holdout")); err == nil {
			return built, nil
		}
	}
	if scratch, err = filepath.Abs(scratch); err != nil {
		return "", err
	}
	archive, binary := filepath.Join(scratch, "source.tar"), filepath.Join(scratch, "holdout")
	if _, err := run(ctx, root, "git", "archive", "--output", archive, "--end-of-options", name); err != nil {
		return "", fmt.Errorf("%w; a shallow clone needs `git fetch --unshallow`", err)
	}
	if _, err := run(ctx, scratch, "tar", "-xf", archive); err != nil {
		return "", err
	}
	// The flags are those of deploy/release. With -trimpath, Go's cache serves whatever the folder is called.
	_, err = run(ctx, scratch, "env", "CGO_ENABLED=0", "go", "build", "-trimpath", "-buildvcs=false", "-o", binary, "./cmd/holdout")
	return binary, err
}

func run(ctx context.Context, dir string, words ...string) (output string, err error) {
	cmd := exec.CommandContext(ctx, words[0], words[1:]...)
	cmd.Dir = dir
	printed, err := cmd.CombinedOutput()
	if printed = bytes.TrimSpace(printed); err != nil {
		return "", fmt.Errorf("%s: %w: %s", cmd, err, printed)
	}
	return string(printed), nil
}
