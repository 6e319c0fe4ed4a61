package process

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/voting/recovery"
)

func TestAFolderKeepsTheNewestLayout(t *testing.T) {
	dir, seed := t.TempDir(), cluster.Loopback([]string{"ash", "chi"}, []string{"nyc"}, 2, 7000)
	edited := func(version uint64, edit func(*cluster.Cluster)) *cluster.Cluster {
		c := seed.Clone()
		c.Version = version
		edit(c)
		return c
	}
	// run starts from a file, and adopts what it is told.
	run := func(file *cluster.Cluster, told ...*cluster.Cluster) (version uint64, err error) {
		cfg := Config{Layout: cluster.NewLive(file), Self: "chi/store-0", Dir: dir, Logger: slog.New(slog.DiscardHandler)}
		f, err := cfg.OpenFolder(cluster.RoleStore)
		if err != nil {
			return 0, err
		}
		defer f.Close()
		for _, c := range told {
			err = cfg.Layout.Adopt(c)
		}
		return cfg.Layout.Current().Version, err
	}
	expect := func(what string, want uint64, file *cluster.Cluster, told ...*cluster.Cluster) {
		t.Helper()
		if got, err := run(file, told...); err != nil || got != want {
			t.Fatalf("%s: version %d, %v; want %d", what, got, err, want)
		}
	}
	refused := func(words string, file *cluster.Cluster) {
		t.Helper()
		if _, err := run(file); err == nil || !strings.Contains(err.Error(), words) {
			t.Fatalf("got %v, want %q", err, words)
		}
	}
	same := func(*cluster.Cluster) {}

	expect("a first start", 0, seed)
	refused("other partitions", edited(0, func(c *cluster.Cluster) { c.Sites[1].Copies = 2; c.Sites[1].Deal() }))
	expect("told of a layout", 3, seed, edited(3, same))
	expect("an old file", 3, seed)
	expect("a newer file", 5, edited(5, same))
	expect("the old file again", 5, seed)

	if err := os.Truncate(filepath.Join(dir, layoutFile), 100); err != nil {
		t.Fatal(err)
	}
	expect("a damaged layout", 3, edited(3, same))
	expect("told of its end", 6, seed, edited(6, func(c *cluster.Cluster) {
		c.Sites, c.Retired = c.Sites[:1], []cluster.Retired{{Name: "chi", Host: 2}}
	}))
	refused("never rejoin", seed)
}

func TestAFolderKeepsTheBackupThatItWasMadeFor(t *testing.T) {
	dir, c := t.TempDir(), cluster.Loopback([]string{"ash"}, []string{"nyc"}, 2, 7000)
	for _, backup := range []string{"monday", "tuesday", "", "monday"} {
		c.RestoredFrom = backup
		f, err := Config{Layout: cluster.NewLive(c), Self: "ash/store-0", Dir: dir, Logger: slog.New(slog.DiscardHandler)}.OpenFolder(cluster.RoleStore)
		if (err == nil) != (backup == "monday") {
			t.Fatalf("with restored_from = %q, Monday's folder gave %v", backup, err)
		}
		if err == nil {
			f.Close()
		}
	}
}

func TestGoingBackToBeforeARecoveryFindsTheLastLayoutOfThatEra(t *testing.T) {
	old := cluster.Loopback([]string{"ash", "chi"}, []string{"nyc"}, 2, 7000)
	moved := old.Clone()
	moved.Version, moved.Sites[1].Copies = 7, 2
	moved.Sites[1].Deal()
	end := logpos.Position{Term: 1, Index: 5}
	recovered := old.InEra(recovery.Era{Number: 101, Founder: 1, End: end, Kept: []recovery.Stretch{{Term: end.Term, Index: end.Index}}})

	for _, byFile := range []bool{false, true} {
		dir := t.TempDir()
		run := func(file *cluster.Cluster, told ...*cluster.Cluster) uint64 {
			cfg := Config{Layout: cluster.NewLive(file), Self: "chi/store-0", Dir: dir, Logger: slog.New(slog.DiscardHandler)}
			f, err := cfg.OpenFolder(cluster.RoleStore)
			if err != nil {
				t.Fatal(err)
			}
			defer f.Close()
			for _, c := range told {
				if err := cfg.Layout.Adopt(c); err != nil {
					t.Fatal(err)
				}
			}
			return cfg.Layout.Current().Version
		}
		if byFile {
			run(old, moved)
			run(recovered)
		} else {
			run(old, moved, recovered)
		}
		if got := run(old); got != recovered.Version {
			t.Errorf("an old file alone took the process back to layout %d", got)
		}
		if err := os.Remove(filepath.Join(dir, layoutFile)); err != nil {
			t.Fatal(err)
		}
		if got := run(old); got != moved.Version {
			t.Errorf("it went back to layout %d, want %d (it heard of the recovery by a file: %v)", got, moved.Version, byFile)
		}
	}
}
