package acceptance

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/api/storeapi"
	"holdout/internal/auth/certs"
	"holdout/internal/cluster"
	"holdout/internal/lab/demotest"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
	"holdout/internal/process"
)

func TestAClusterWithKeysTakesASnapshotAfterAGap(t *testing.T) {
	t.Parallel()
	location := filepath.Join(t.TempDir(), "repository")
	d := demotest.Start(t, "--secure", "--no-delay", "--stores", "1", "--backup-to", location, "--unencrypted")
	expectOnlyLogsMayTakeSnapshots(t, d)
	expect(t, d.Client("nyc"), "OPEN alice 100", 1)
	expect(t, d.Client("nyc"), "OPEN bob 0", 1)
	mustRun(t, "backup", "--dir", d.Dir)
	awaitRestorable := func() (segments []string) {
		now := time.Now()
		d.AwaitStatus("the present to be restorable", func(s admin.Status) bool { return s.Backup.Restorable.After(now) })
		segments, _ = filepath.Glob(filepath.Join(location, "log/*/*/[0-9]*"))
		return segments
	}
	lost := awaitRestorable()
	var kept string // goes on from the lost ones, and overlaps none of them
	demotest.Await(t, "a later segment", func() error {
		end := filepath.Base(lost[len(lost)-1])[:16]
		for _, kept = range awaitRestorable() {
			if after := findAll(`-after-(\d+)-`, kept); len(after) == 1 && fmt.Sprintf("%016s", after[0]) >= end {
				return nil
			}
		}
		return errors.New(kept)
	})
	d.Stop(syscall.SIGTERM)
	all, _ := filepath.Glob(filepath.Join(location, "log/*/*/*"))
	for _, segment := range all {
		if segment != kept {
			must(t, os.Remove(segment))
		}
	}

	d.Start("--secure", "--no-delay")
	d.AwaitWhole()
	expect(t, d.Client("nyc"), "TRANSFER late alice bob 30", 70)
	awaitRestorable()
	d.Stop(syscall.SIGTERM)
	restored := demotest.Start(t, "--no-delay", "--stores", "1", "--restore", location)
	expect(t, restored.Client("nyc"), "TRANSFER back bob alice 10", 20)
}

func expectOnlyLogsMayTakeSnapshots(t *testing.T, d *demotest.Demo) {
	c := d.Cluster()
	for _, holder := range []cluster.Process{"chi/log", "chi/store-0", "nyc/gateway", "nyc/witness"} {
		keys, err := certs.Open(d.Office().Keys, c.ID, holder)
		must(t, err)
		client := adminrpc.ClientOf(process.Config{Layout: cluster.NewLive(c), Keys: keys})
		if _, err := storeapi.Inventory.Call(t.Context(), client, "ash/store-0", struct{}{}); errors.Is(err, adminrpc.ErrDenied) == (holder == "chi/log") {
			t.Errorf("%s asked for an inventory, and got %v", holder, err)
		}
		if _, err := storeapi.Export.Open(t.Context(), client, "ash/store-0", storeapi.Part{}); !errors.Is(err, adminrpc.ErrDenied) {
			t.Errorf("%s asked for an export, and got %v", holder, err)
		}
		if _, err := logapi.Scrub.Call(t.Context(), client, "ash/log", struct{}{}); !errors.Is(err, adminrpc.ErrDenied) {
			t.Errorf("%s asked for a scrub, and got %v", holder, err)
		}
	}
}
