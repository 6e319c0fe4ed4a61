package demotest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"testing"
)

// InstallNodePackages gives a copy of a folder, with the packages that its package-lock.json names.
func InstallNodePackages(t testing.TB, folder string) (dir string) {
	Require(t, "node", "npm")
	dir = t.TempDir()
	if err := os.CopyFS(dir, os.DirFS(folder)); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	npm := exec.CommandContext(ctx, "npm", "ci", "--prefix", dir, "--prefer-offline", "--fetch-retries=5", "--fetch-timeout=20000", "--fetch-retry-mintimeout=1000", "--fetch-retry-maxtimeout=3000", "--no-audit", "--ignore-scripts")
	if output, err := npm.CombinedOutput(); err != nil {
		CannotRun(t, fmt.Sprintf("cannot install the packages of %s: %v: %s", folder, err, output))
	}
	return dir
}
