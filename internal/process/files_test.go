package process

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/cluster"
)

func TestAnotherProcesssAbandonedEraIsIgnored(t *testing.T) {
	// start gives the era that was kept, and then abandons one.
	start := func(id string, self cluster.Process, dir string, era uint64) uint64 {
		c := cluster.Loopback([]string{"ash"}, []string{"nyc"}, 2, 7000)
		c.ID = id
		cfg := Config{Layout: cluster.NewLive(c), Self: self, Dir: dir, Logger: slog.New(slog.DiscardHandler)}
		f, err := cfg.OpenFolder(cluster.RoleStore)
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		kept := cfg.Layout.Abandoned()
		if err := cfg.Layout.Abandon(era); err != nil {
			t.Fatal(err)
		}
		return kept
	}
	dir := t.TempDir()
	if start("ours", "ash/store-0", dir, 7); start("ours", "ash/store-0", dir, 0) != 7 {
		t.Fatal("it has forgotten its own")
	}
	for id, other := range map[string]cluster.Process{"ours": "ash/store-1", "theirs": "ash/store-0"} {
		theirs := t.TempDir()
		start(id, other, theirs, 9)
		if err := os.Rename(filepath.Join(theirs, abandonedFile), filepath.Join(dir, abandonedFile)); err != nil {
			t.Fatal(err)
		}
		if got := start("ours", "ash/store-0", dir, 0); got != 0 {
			t.Errorf("it takes era %d from %s of %s", got, other, id)
		}
	}
}

func TestTheKeptLayoutIsReplacedOnlyIfItIsDamaged(t *testing.T) {
	for errno, damage := range map[syscall.Errno]bool{syscall.EIO: true, syscall.EBADMSG: true, syscall.ENOMEM: false} {
		dir, seed := t.TempDir(), cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, 7000)
		start := func(file *cluster.Cluster, disk vfs.FS) error {
			cfg := Config{Layout: cluster.NewLive(file), Self: "ash/log", Dir: dir, Files: disk, Logger: slog.New(slog.DiscardHandler)}
			f, err := cfg.OpenFolder(cluster.RoleLog)
			if err != nil {
				return err
			}
			return f.Close()
		}
		newer := seed.Clone()
		newer.Version = 3
		if err := start(newer, vfs.Default); err != nil {
			t.Fatal(err)
		}
		err := start(seed, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileRead && strings.HasSuffix(op.Path, layoutFile) {
				return errno
			}
			return nil
		})))
		kept, _ := KeptLayout(vfs.Default, dir, seed)
		if damage && (err != nil || kept.Version != 0) || !damage && (!errors.Is(err, errno) || kept.Version != 3) {
			t.Errorf("after %q the start gave %v, and the folder has layout %d", errno, err, kept.Version)
		}
	}
}
