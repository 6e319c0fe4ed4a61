package acceptance

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"holdout/internal/lab/demotest"
	"holdout/internal/lab/ports"
)

func expectPrivate(t *testing.T, paths ...string) {
	t.Helper()
	for _, path := range paths {
		if info, err := os.Stat(path); err != nil {
			t.Error(err)
		} else if info.Mode()&0o077 != 0 {
			t.Errorf("%s has mode %v", path, info.Mode())
		}
	}
}

func everythingIn(t *testing.T, dir string) (paths []string) {
	t.Helper()
	if err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		paths = append(paths, path)
		return err
	}); err != nil {
		t.Fatal(err)
	}
	return paths
}

func TestDataAndTheHashSecretArePrivate(t *testing.T) {
	t.Parallel()
	d, scratch := demotest.Start(t, "--no-delay", "--stores=1"), t.TempDir()
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	backup, office := filepath.Join(scratch, "backup"), filepath.Join(scratch, "office")
	must(demotest.Command(t, "backup", backup, "--plain", "--dir", d.Dir).Run())
	must(demotest.Command(t, "init", office, "--site", "ash=127.0.0.1", "--entry", "nyc=127.0.0.1", "--first-port", fmt.Sprint(ports.Reserve(t))).Run())
	redirected, err := os.Create(filepath.Join(scratch, "new.toml"))
	must(err)
	defer redirected.Close()
	must(redirected.Chmod(0o644))
	layout := demotest.Command(t, "layout", "--dir", d.Dir)
	layout.Stdout = redirected
	must(layout.Run())
	expectPrivate(t, append(everythingIn(t, backup), office, filepath.Join(office, "cluster.toml"), redirected.Name())...)

	guarded := []string{filepath.Join(d.Dir, "cluster.toml")}
	d.Stop(syscall.SIGTERM)
	for _, p := range d.Manifest().Processes {
		expectPrivate(t, everythingIn(t, p.Dir)...)
		guarded = append(guarded, p.Dir, filepath.Dir(p.Log))
	}
	expectPrivate(t, guarded...)

	for _, path := range everythingIn(t, d.Dir) { // as an earlier release left them
		must(os.Chmod(path, 0o755))
	}
	d.Start("--no-delay")
	d.AwaitWhole() // since each process mends its own folder as it starts
	expectPrivate(t, guarded...)

	file := filepath.Join(office, "cluster.toml")
	for mode, want := range map[fs.FileMode]fs.FileMode{0o644: 0o600, 0o640: 0o640} {
		must(os.Chmod(file, mode))
		must(demotest.Command(t, "format", "nyc/witness", "--cluster", file, "--dir", t.TempDir()).Run())
		info, err := os.Stat(file)
		if must(err); info.Mode() != want {
			t.Errorf("a process left a cluster file of mode %v with %v", mode, info.Mode())
		}
	}
}

func TestNoBackupIsReadableUnlessTheOperatorSaysSo(t *testing.T) {
	t.Parallel()
	const value = "a client's own words"
	d, scratch := demotest.Start(t, "--no-delay", "--stores=1"), t.TempDir()
	must(t, d.Client("nyc").Set(t.Context(), "k", value, 0).Err())
	secret, err := d.Cluster().HashSecret.MarshalText()
	must(t, err)
	rawSecret, err := hex.DecodeString(string(secret))
	must(t, err)
	recipient := strings.TrimSpace(mustRun(t, "backup", "keygen", filepath.Join(t.TempDir(), "key")))
	folder := filepath.Join(scratch, "backup")
	for _, refused := range [][]string{
		{folder}, {folder, "--full"}, {folder, "--leaderless"}, {folder, "--from=ash", "--disputed"}, {folder, "--from=ash", "--disputed", "--recipient", recipient},
		{"--plain"}, {folder, "--plain", "--recipient", recipient}, {folder, "--plain", "--unencrypted"},
	} {
		expectRefusal(t, "plain", append([]string{"backup", "--dir", d.Dir}, refused...)...)
	}
	if written := everythingIn(t, scratch); len(written) > 1 {
		t.Errorf("the backups that were refused have left %v", written)
	}
	for flag, readable := range map[string]bool{"--recipient=" + recipient: false, "--plain": true} {
		dir := t.TempDir()
		mustRun(t, "backup", dir, flag, "--dir", d.Dir)
		var all []byte
		for _, path := range everythingIn(t, dir) {
			data, _ := os.ReadFile(path) // a directory gives none
			all = append(all, data...)
		}
		showsSecret := bytes.Contains(all, secret) || bytes.Contains(all, rawSecret)
		if showsValue := bytes.Contains(all, []byte(value)); showsSecret != readable || showsValue != readable {
			t.Errorf("with %s, the backup shows the secret: %v, and the value: %v", flag, showsSecret, showsValue)
		}
	}
}
