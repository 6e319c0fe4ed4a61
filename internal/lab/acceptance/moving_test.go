package acceptance

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"holdout/internal/lab/demotest"
	"holdout/internal/operator/admin"
)

// awkwardTexts are those that a file could change on its way out or in.
var awkwardTexts = []string{"=1+1", "'quoted", " padded ", "trailing ", "1E+15", "a,b;c\"d", "line\r\nbreak", "\xff\x00", "base64:AA==", "zoë\u200b", "a;=b"}

// fillWithEveryKindOfRow leaves an account that only an import could open: it is frozen, and below its floor.
func fillWithEveryKindOfRow(t *testing.T, d *demotest.Demo, plainAccounts int) {
	client := d.Client("nyc")
	must(t, transact(t.Context(), client, []string{
		"OPEN card 900 ASSET USD DAILY 500 MONTHLY 800 CEILING 2000 ZONE +05:30", "HOLD hotel card shop 300 EX 86400 MEMO room REF stay",
		"POST night HOLD hotel KEEP LEGS card shop 100 card bank 7", "ADJUST longer hotel 350", "ALTER stop card FLOOR 5000 STATE FROZEN",
		"OPEN gone 0", "ALTER end gone STATE CLOSED",
	}))
	pipeline := client.Pipeline()
	pipeline.Do(t.Context(), "OPEN", "", 1, "ASSET", "USD")
	for _, text := range awkwardTexts {
		pipeline.Do(t.Context(), "OPEN", text, 5, "ASSET", "USD")
		pipeline.Do(t.Context(), "HOLD", text, text, "", 2, "MEMO", text, "REF", text)
	}
	for i := range plainAccounts {
		pipeline.Do(t.Context(), "OPEN", fmt.Sprint("user", i), 10, "ASSET", "USD")
		pipeline.Do(t.Context(), "HOLD", fmt.Sprint("auth", i), fmt.Sprint("user", i), "shop", 1+i%9)
	}
	_, err := pipeline.Exec(t.Context())
	must(t, err)
}

// exportedLedger gives each row by its name, without what the clocks may change between two exports.
func exportedLedger(t *testing.T, d *demotest.Demo, file string) (rows map[string]map[string]any, deadline float64) {
	d.MustRun("export", "ledger", file, "--dir", d.Dir)
	text, err := os.ReadFile(file)
	must(t, err)
	rows = map[string]map[string]any{}
	for line := range strings.Lines(string(text)) {
		var row map[string]any
		must(t, json.Unmarshal([]byte(line), &row))
		if row["deadline"] != nil {
			deadline, row["deadline"] = row["deadline"].(float64), nil
		}
		if row["kind"] == "account" { // midnight may pass. The engine's tests have the sums
			row["day"], row["spent_day"], row["spent_month"] = row["day"] != "", row["spent_day"] != nil, row["spent_month"] != nil
		}
		rows[fmt.Sprint(row["kind"], row["account"], row["id"])] = row
	}
	return rows, deadline
}

func TestALedgerMovesInAndOutAndInAgain(t *testing.T) {
	t.Parallel()
	const plainAccounts = 3000
	dir, old := t.TempDir(), demotest.Start(t, "--no-delay", "--stores=1", "--import")
	file := func(name string) string { return filepath.Join(dir, name) }
	must(t, os.WriteFile(file("opening.csv"), []byte(firstExample(t, "docs/moving.md", "csv")), 0o600))
	followPages(t, old, dir, "docs/moving.md")
	expectRefusal(t, "not importing", "import", file("opening.csv"), "--dir", old.Dir)

	fillWithEveryKindOfRow(t, old, plainAccounts)
	want, deadline := exportedLedger(t, old, file("old.jsonl"))
	if len(want) != 7+2*len(awkwardTexts)+2*plainAccounts {
		t.Fatalf("the export has %d rows", len(want))
	}
	old.MustRun("export", "ledger", file("old.csv"), "--dir", old.Dir)
	old.MustRun("export", "ledger", file("old.parquet"), "--dir", old.Dir)
	old.Stop(syscall.SIGTERM)

	d := demotest.Start(t, "--no-delay", "--stores=1", "--import")
	whole, err := os.ReadFile(file("old.csv"))
	must(t, err)
	must(t, os.WriteFile(file("bad.csv"), append(whole, "account,late,,,1,,,,,,,,,,,,,,,,,,\n"...), 0o600))
	expectRefusal(t, `the account "late" has 1 held`, "import", file("bad.csv"), "--dir", d.Dir)
	expect(t, d.Client("nyc"), "XLEN postings", 0)

	leader := awaitLeader(d)
	first := demotest.Background(t, "import", file("old.csv"), "--dir", d.Dir)
	demotest.Await(t, "the first rows", func() error {
		if postings := d.Do("XLEN postings"); postings == "0" {
			return fmt.Errorf("there are none: %s", first.Output())
		}
		return nil
	})
	first.Process.Kill()
	first.Wait()
	d.Fault("kill", leader)
	d.MustRun("import", file("old.csv"), "--dir", d.Dir)
	for _, name := range []string{"old.parquet", "old.jsonl"} {
		operate(t, d, "import "+file(name), fmt.Sprintf("had %d of those already", len(want)))
	}
	expectRefusal(t, "exists with other values", "import", file("opening.csv"), "--dir", d.Dir)
	d.AwaitStatus("the import to go on", func(s admin.Status) bool { return s.Importing && s.Writable })
	if got := d.Do("TRANSFER early bank shop 1"); !strings.HasPrefix(got, "UNAVAILABLE") {
		t.Errorf("a payment during the import gave %s", got)
	}

	got, newDeadline := exportedLedger(t, d, file("new.jsonl"))
	for name, row := range want {
		if !reflect.DeepEqual(got[name], row) {
			t.Errorf("%q was %v, and is now %v", name, row, got[name])
		}
	}
	if len(got) != len(want) || deadline == 0 || max(newDeadline-deadline, deadline-newDeadline) > 1000 {
		t.Errorf("%d rows with the deadline %.0f are now %d with %.0f", len(want), deadline, len(got), newDeadline)
	}
	mustRun(t, "audit", "--dir", d.Dir, "--work", file("audit"))
}

func TestAReaderOfOneImportGetsFORKEDFromTheNextWhoseBooksAreWhole(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	file := func(name string) string { return filepath.Join(dir, name) }
	must(t, os.WriteFile(file("opening.csv"), []byte(firstExample(t, "docs/moving.md", "csv")), 0o600))
	importAll := func(d *demotest.Demo) (first, last string) {
		d.MustRun("import", file("opening.csv"), "--at", "2026-01-01", "--dir", d.Dir)
		all, err := d.Client("nyc").XRange(t.Context(), "postings", "-", "+").Result()
		if must(t, err); len(all) != 4 {
			t.Fatalf("the import made %v", all)
		}
		return all[0].ID, all[3].ID
	}
	rehearsal := demotest.Start(t, "--no-delay", "--stores=1", "--import")
	oldFirst, oldLast := importAll(rehearsal)
	rehearsal.Stop(syscall.SIGTERM)

	location, key := t.TempDir(), file("backup.key")
	d := demotest.Start(t, "--no-delay", "--stores=1", "--import", "--backup-to", location, "--recipient", strings.TrimSpace(mustRun(t, "backup", "keygen", key)))
	archive := func(args ...string) []string {
		return append(args, "--quiet", "--repository", location, "--identity", key)
	}
	mustRun(t, "backup", "--dir", d.Dir)
	empty := strings.TrimSpace(mustRun(t, "seal", "--quiet", "--dir", d.Dir))
	mustRun(t, archive("seal", "--check", empty)...)
	first, last := importAll(d)
	client := d.Client("nyc")
	for _, cursor := range []string{oldFirst, oldLast} {
		expectError(t, client, "XREAD STREAMS postings "+cursor, "FORKED")
		expectError(t, client, "ACCOUNT alice AT "+cursor, "FORKED")
	}

	// Nothing takes the numbers before the first for postings that have lapsed.
	if info, err := client.XInfoStream(t.Context(), "postings").Result(); err != nil || info.Length != 4 || info.EntriesAdded != 4 {
		t.Errorf("XINFO STREAM gives %+v, %v", info, err)
	}
	for _, command := range [][]any{{"XRANGE", "postings", "1", "+"}, {"XREVRANGE", "postings", "+", "-"}} {
		if all, err := client.Do(t.Context(), command...).Slice(); err != nil || len(all) != 4 {
			t.Errorf("%s gives %v, %v", command, all, err)
		}
	}
	if got, err := client.Do(t.Context(), "ACCOUNT", "alice", "AT", 1_000_000_000_000).Result(); err != redis.Nil {
		t.Errorf("before its opening the account is %v, %v", got, err)
	}
	if said := mustRun(t, "audit", "--dir", d.Dir, "--work", file("audit")); !strings.Contains(said, "Replayed 4 postings") || strings.Contains(said, "older than") {
		t.Errorf("the audit says:\n%s", said)
	}
	sealed := strings.TrimSpace(mustRun(t, "seal", "--quiet", "--dir", d.Dir))
	if want := sealOfFeed(t, client); sealed != want {
		t.Errorf("the seal is %s, want %s", sealed, want)
	}
	mustRun(t, "backup", "--dir", d.Dir)
	mustRun(t, archive("seal", "--check", sealed)...)
	mustRun(t, "export", "postings", file("live.csv"), "--from", "2025-01-01", "--dir", d.Dir)
	mustRun(t, archive("export", "postings", file("archived.csv"), "--from", "2025-01-01")...)
	live, _ := os.ReadFile(file("live.csv"))
	if archived, err := os.ReadFile(file("archived.csv")); string(archived) != string(live) || strings.Count(string(live), "\n") != 5 {
		t.Errorf("the repository gives (%v)\n%s\nand the cluster gave\n%s", err, archived, live)
	}
	number := func(cursor string) string { return cursor[strings.Index(cursor, "-")+1:] }
	if said := mustRun(t, "backup", "verify", location, "--identity", key); !strings.Contains(said, number(first)+" to "+number(last)) || strings.Contains(said, "HOLE") {
		t.Errorf("verify says:\n%s", said)
	}
}
