package upgrades

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"holdout/internal/format"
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
	for _, lacking := range []format.Version{format.Sixth, format.Fifth, format.Third} {
		old, plain := releaseBefore(t, lacking), " --plain"
		if lacking <= format.Fifth {
			plain = "" // as the manual says for releases up to 1.3.0
		}
		d, folder := startRelease(t, old), filepath.Join(t.TempDir(), "backup")
		expect(t, d, "OPEN alice 100", "1")
		here := strings.NewReplacer("before-upgrade", folder, "kestrel", d.Dir, " --plain", plain)
		says(t, old, true, "is complete", strings.Fields(here.Replace(string(command[1])))...)
		d.Stop(syscall.SIGTERM)

		back := startRelease(t, old, "--restore", folder)
		expect(t, back, "OPEN bob 0", "1")
		expect(t, back, "TRANSFER t alice bob 30", "70")
		back.Stop(syscall.SIGTERM)
	}
}
