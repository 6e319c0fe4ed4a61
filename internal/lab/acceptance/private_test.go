package acceptance

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"holdout/internal/lab/demotest"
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
	must(demotest.Command(t, "backup", backup, "--dir", d.Dir).Run())
	must(demotest.Command(t, "init", office, "--site", "ash=127.0.0.1", "--entry", "nyc=127.0.0.1").Run())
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
