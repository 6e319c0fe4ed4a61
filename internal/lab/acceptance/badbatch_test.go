package acceptance

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"holdout/internal/lab/demotest"
	"holdout/internal/operator/admin"
)

// The jq commands are taken from docs/backups.md.
func TestABadBatchIsUndoneAsTheRunbookSays(t *testing.T) {
	t.Parallel()
	demotest.Require(t, "jq")
	dir := t.TempDir()
	key, location, oneOff := filepath.Join(dir, "backup.key"), filepath.Join(dir, "repository"), filepath.Join(dir, "one-off")
	recipient := strings.TrimSpace(mustRun(t, "backup", "keygen", key))
	expectRefusal(t, "exists", "backup", "keygen", key)
	old := demotest.New(t)
	expectRefusal(t, "--recipient", old.Args("--backup-to", location)...)
	old.Start("--no-delay", "--stores=1", "--secure", "--backup-to", location, "--recipient", recipient)
	client := old.Client("nyc")
	pay := func(command, reply string) { expectAll(t, client, map[string]string{command: reply}) }
	expect(t, client, "OPEN alice 100", 1)
	expect(t, client, "OPEN bob 0", 1)
	mustRun(t, "backup", "--dir", old.Dir)
	firstObjects, _ := filepath.Glob(filepath.Join(location, "data/*/*"))
	pay("HOLD order alice bob 5", "95")
	mustRun(t, "backup", location, "--dir", old.Dir)
	pay("TRANSFER early alice bob 10", "85")
	pay("TRANSFER payout-7-1 alice bob 30", "55")
	pay("TRANSFER good-1 alice bob 1", "54")
	pay("TRANSFER payout-7-2 alice bob 30", "24")
	pay("CAPTURE order", "5")
	last := cursorIn(t, mustRun(t, "backup", oneOff, "--unencrypted", "--dir", old.Dir))
	expectRefusal(t, "is a backup repository", "backup", oneOff, "--dir", old.Dir)
	expectStoresToWriteNowhereElse(t, old, location)

	mustRun(t, "export", "postings", filepath.Join(dir, "since.jsonl"), "--from", "2020-01-01", "--dir", old.Dir)
	old.AwaitStatus("the archive", func(admin.Status) bool {
		return strings.HasSuffix(mustRun(t, "backup", "list", location), " to "+last.String()+"\n")
	})
	old.Stop(syscall.SIGTERM)
	if pruned := mustRun(t, "backup", "prune", location, "--keep", "0s"); !strings.Contains(pruned, "Deleted 1 snapshot") {
		t.Errorf("the prune says: %s", pruned)
	}
	if kept, _ := filepath.Glob(filepath.Join(location, "data/*/*")); !slices.Contains(kept, firstObjects[0]) {
		t.Errorf("the second snapshot did not build on %s", firstObjects[0])
	}
	expectRefusal(t, "--identity", "backup", "verify", location)
	mustRun(t, "backup", "verify", location, "--quick")
	mustRun(t, "backup", "verify", oneOff)

	steps := regexp.MustCompile(`(?m)^ +jq .*$`).FindAllString(readFromRepository(t, "docs/backups.md"), -1)
	shell := func(line string) string {
		cmd := exec.CommandContext(t.Context(), "sh", "-c", line)
		cmd.Dir = dir
		output, err := cmd.Output()
		must(t, err)
		return strings.TrimSpace(string(output))
	}
	restored := demotest.Start(t, "--no-delay", "--stores=1", "--restore", location, "--identity", key, "--until", shell(steps[0]))
	expectAll(t, restored.Client("nyc"), map[string]string{
		"BALANCE alice bob": "[[85 5] [10 0]]", "LOOKUP early": "posted", "LOOKUP order": "held", "LOOKUP payout-7-1": "", "LOOKUP good-1": "",
	})
	shell(strings.Replace(steps[1], "KEPT", fmt.Sprint(cursorIn(t, restored.Output()).Number), 1))
	if good := strings.Fields(shell("jq -r .id good.jsonl")); !slices.Equal(good, []string{"good-1", "order"}) {
		t.Errorf("the good payments after the batch are %v", good)
	}
}

// expectStoresToWriteNowhereElse asks for a snapshot with a cluster file that names another repository than the stores have.
func expectStoresToWriteNowhereElse(t *testing.T, d *demotest.Demo, location string) {
	text, err := os.ReadFile(filepath.Join(d.Dir, "cluster.toml"))
	must(t, err)
	elsewhere, file := t.TempDir(), filepath.Join(d.Dir, "other.toml")
	must(t, os.WriteFile(file, []byte(strings.Replace(string(text), location, elsewhere, 1)), 0o600))
	expectRefusal(t, "cannot use the backup repository", "backup", "--cluster", file)
	if data, _ := fs.Glob(os.DirFS(elsewhere), "data/*"); len(data) > 0 {
		t.Errorf("the stores have written %v", data)
	}
}
