package acceptance

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"holdout/internal/lab/demotest"
	"holdout/internal/operator/admin"
)

func TestAClusterThatRestartsWithoutItsShareMakesNoSecondRepository(t *testing.T) {
	t.Parallel()
	share := filepath.Join(t.TempDir(), "share")
	d := demotest.Start(t, "--no-delay", "--stores=1", "--backup-to", share, "--unencrypted")
	mustRun(t, "backup", "--dir", d.Dir)
	d.AwaitStatus("every log to find the repository", func(s admin.Status) bool { return s.Backup.Archiver != "" && len(s.Backup.Errors) == 0 })
	d.Stop(syscall.SIGTERM)

	must(t, os.Rename(share, share+"-away"))
	must(t, os.Mkdir(share, 0o700))
	d.Start("--no-delay")
	d.AwaitStatus("the logs to miss it", func(s admin.Status) bool { return len(s.Backup.Errors) == len(d.Cluster().Sites) })
	expectRefusal(t, "mount that", "backup", "--dir", d.Dir)

	must(t, os.Remove(share)) // which fails unless it is still empty
	must(t, os.Rename(share+"-away", share))
	mustRun(t, "backup", "--dir", d.Dir)
}
