package upgrades

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"holdout/internal/format"
	"holdout/internal/lab/demotest"
)

// The command that takes the backup is the one in docs/upgrades.md.
func TestTheBackupFromBeforeAnUpgradeIsAWayBack(t *testing.T) {
	t.Parallel()
	manual, err := os.ReadFile("../../../docs/upgrades.md")
	must(t, err)
	command := regexp.MustCompile(`(?m)^holdout (backup .*)$`).FindSubmatch(manual)
	if command == nil {
		t.Fatal("the manual gives no command for the backup")
	}
	for _, lacking := range []format.Version{format.Third, format.Newest} {
		old, folder := binaryBefore(t, lacking), filepath.Join(t.TempDir(), "backup")
		d := demotest.Start(t, "--no-delay", "--stores=1", "--binary", old)
		expect(t, d, "OPEN alice 100", "1")
		here := strings.NewReplacer("before-upgrade", folder, "kestrel", d.Dir)
		says(t, demotest.Binary(t), true, "is complete", strings.Fields(here.Replace(string(command[1])))...)
		d.Stop(syscall.SIGTERM)

		back := demotest.Start(t, "--no-delay", "--stores=1", "--restore", folder, "--binary", old)
		expect(t, back, "OPEN bob 0", "1")
		expect(t, back, "TRANSFER t alice bob 30", "70")
		back.Stop(syscall.SIGTERM)
	}
}
