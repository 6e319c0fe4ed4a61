package acceptance

import (
	"crypto/tls"
	"encoding/csv"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/lab/demo"
	"holdout/internal/lab/demotest"
	"holdout/internal/operator/admin"
	"holdout/internal/trail"
	"holdout/internal/trail/recorder"
)

// exportTrail gives each row as "user|action|arguments|outcome". It leaves out the exports of the trail itself, and
// the snapshots that a log takes by itself, since their number depends on the machine's speed.
func exportTrail(t *testing.T, from ...string) (rows []string, err error) {
	file := filepath.Join(t.TempDir(), "trail.csv")
	if output, err := demotest.Run(t, append([]string{"export", "trail", file, "--quiet"}, from...)...); err != nil {
		return nil, errors.New(output)
	}
	text, err := os.ReadFile(file)
	must(t, err)
	records, err := csv.NewReader(strings.NewReader(string(text))).ReadAll()
	must(t, err)
	if header := strings.Join(records[0], ","); header != "\uFEFFtime,user,address,action,arguments,outcome" {
		t.Fatalf("the header is %q", header)
	}
	var last time.Time
	for _, r := range records[1:] {
		at, err := time.Parse(time.RFC3339, r[0])
		if err != nil || at.Before(last) || time.Since(at) > time.Hour || r[2] == "" {
			t.Fatalf("the row %q has no address, or a bad time", r)
		}
		if last = at; (r[3] != "export trail" || r[1] != "admin") && !strings.HasSuffix(r[1], "/log") {
			rows = append(rows, strings.Join([]string{r[1], r[3], r[4], r[5]}, "|"))
		}
	}
	return rows, nil
}

// expectedTrail has a pattern for the start of each row. In a pattern, * stands for any text.
type expectedTrail []string

func (want *expectedTrail) add(patterns ...string) { *want = append(*want, patterns...) }

// await waits until each pattern has a row of its own, and no other row is left.
func (want expectedTrail) await(t *testing.T, from ...string) {
	t.Helper()
	demotest.Await(t, "the trail", func() error {
		rows, err := exportTrail(t, from...)
		if err != nil {
			return err
		}
		left := slices.Clone(rows)
		for _, pattern := range want {
			i := slices.IndexFunc(left, regexp.MustCompile("(?s)^"+strings.ReplaceAll(regexp.QuoteMeta(pattern), `\*`, ".*")).MatchString)
			if i < 0 {
				return fmt.Errorf("it lacks %q:\n%s", pattern, strings.Join(rows, "\n"))
			}
			left = slices.Delete(left, i, i+1)
		}
		if len(left) > 0 {
			return fmt.Errorf("it also has\n%s", strings.Join(left, "\n"))
		}
		return nil
	})
}

// askAdminAddress sends a request as curl would, and gives the status.
func askAdminAddress(t *testing.T, d *demotest.Demo, p cluster.Process, user, secret, method, path, body string) int {
	trust, err := d.Office().Keys.Authorities()
	must(t, err)
	request, err := http.NewRequestWithContext(t.Context(), method, "https://"+d.Cluster().Endpoint(p).Admin+path, strings.NewReader(body))
	must(t, err)
	request.SetBasicAuth(user, secret)
	response, err := (&http.Transport{TLSClientConfig: trust.Calling(d.Cluster().ID, p), DisableKeepAlives: true}).RoundTrip(request)
	must(t, err)
	response.Body.Close()
	return response.StatusCode
}

func TestTheTrailHasEachActionOnceThroughCrashesARecoveryAndARestore(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	repository := filepath.Join(dir, "repository")
	d := demotest.Start(t, "--no-delay", "--secure", "--stores=1", "--backup-to", repository, "--unencrypted")
	var want expectedTrail
	live := []string{"--dir", d.Dir}
	as := func(user string, args ...string) []string { return slices.Concat(args, live, []string{"--user", user}) }
	clientOf := func(entry, user, secret string) *redis.Client {
		trust, err := d.Office().Keys.Authorities()
		must(t, err)
		client := redis.NewClient(&redis.Options{
			Addr: d.Manifest().Gateways[entry], Username: user, Password: secret, MaxRetries: -1, ReadTimeout: demotest.Patience,
			Dialer: (&tls.Dialer{Config: trust.ForClients()}).DialContext,
		})
		t.Cleanup(func() { client.Close() })
		return client
	}

	mustRun(t, "user", "add", "reader", "--role", "read-only", "--dir", d.Dir)
	awaitKeys(t, d)
	want.add("|users|added reader (read-only)|ok")
	mustRun(t, "user", "add", "payer", "--role", "payments", "--debit", "bank", "--read", "bank", "--dir", d.Dir)
	awaitKeys(t, d)
	want.add("|users|added payer (payments --debit*bank*)|ok")
	adminSecret, readerSecret := d.Login("admin").Secret, d.Login("reader").Secret
	expect(t, d.Client("nyc"), "OPEN bank 0 UNLIMITED", 1)
	expect(t, d.Client("nyc"), "OPEN alice 100", 1)

	// Plain reads, operations and tools.
	mustRun(t, as("reader", "status")...)
	expect(t, clientOf("nyc", "reader", readerSecret), "BALANCE alice", [][]int{{100, 0}})
	expectRefusal(t, "no site", as("admin", "undrain", "atlantis")...)
	mustRun(t, as("admin", "undrain", "sea")...)
	mustRun(t, as("reader", "export", "postings", filepath.Join(dir, "postings.csv"))...)
	mustRun(t, as("reader", "audit", "--work", filepath.Join(dir, "audit"))...)
	askAdminAddress(t, d, "den/gateway", "reader", readerSecret, http.MethodGet, "/ledger?find=%3Dalice", "")
	askAdminAddress(t, d, "den/witness", "admin", adminSecret, http.MethodPost, "/operations/vouch", "7")
	want.add("admin|undrain|atlantis|there is no site", "admin|undrain|sea|ok", "reader|export postings|*postings.csv|ok", "reader|audit|'--work=*|ok",
		"reader|search|'=alice|ok", "admin|vouch|7|*start")

	// Refusals, by a gateway, by the leader and at an admin address.
	payer := clientOf("nyc", "payer", d.Login("payer").Secret)
	expectError(t, clientOf("nyc", "reader", readerSecret), "SET card "+readerSecret, "NOPERM")
	expectError(t, payer, "OPEN bank 5", "NOPERM")
	expectError(t, payer, "TRANSFER t bank alice 5", "NOPERM")
	expectError(t, payer, "XLEN postings", "NOPERM")
	_, err := payer.TxPipelined(t.Context(), func(multi redis.Pipeliner) error {
		multi.Do(t.Context(), "PING")
		return multi.Do(t.Context(), "TRANSFER", "in-multi", "bank", "alice", 5).Err()
	})
	if !redis.HasErrorPrefix(err, "NOPERM") {
		t.Fatalf("the MULTI gave %v", err)
	}
	expectError(t, clientOf("nyc", "admin", adminSecret), "AUTH reader wrong", "WRONGPASS")
	expectError(t, clientOf("nyc", "admin", adminSecret), "HELLO 3 AUTH "+adminSecret+" admin", "WRONGPASS")
	expectRefusal(t, "needs an admin", as("reader", "export", "trail", filepath.Join(dir, "denied.csv"))...)
	askAdminAddress(t, d, "chi/store-0", adminSecret, "admin", http.MethodGet, "/status", "")
	askAdminAddress(t, d, "chi/log", "admin", adminSecret, http.MethodPost, "/operations/keep%2Dtrail", `""`)
	want.add("reader|set|card|NOPERM", "payer|open|bank 5|NOPERM", "payer|transfer|t bank alice|NOPERM", "reader|auth||WRONGPASS", "|auth||WRONGPASS",
		"payer|xlen|postings|NOPERM", "payer|transfer|in-multi bank alice|NOPERM", "reader|export trail|*|NOPERM", "|login||WRONGPASS", "admin|keep-trail||NOPERM only a process")

	// A tool with a wrong secret asks every process, and leaves one entry.
	wrong := filepath.Join(dir, "wrong.secret")
	must(t, os.WriteFile(wrong, []byte(readerSecret), 0o600))
	expectRefusal(t, "a wrong user or secret", as("admin", "undrain", "sea", "--secret-file", wrong)...)
	want.add("admin|login||WRONGPASS")

	// A reader cannot report what it cannot have done.
	reader := clientOf("nyc", "reader", readerSecret)
	for _, name := range []string{"drain", "export trail", "export ledger", "import", "audit and drain"} {
		forged := trail.Report{Run: "forged", Action: name, Outcome: trail.OK}
		expectError(t, reader, "CLIENT REPORT "+forged.String(), "ERR")
	}

	// A process whose disk fails still acts.
	blocker := filepath.Join(d.Process("lax/gateway").Dir, recorder.File+".tmp", "in the way")
	demotest.Await(t, "a moment without a save", func() error { return os.MkdirAll(blocker, 0o700) })
	mustRun(t, as("reader", "export", "balances", filepath.Join(dir, "balances.csv"), "--gateway", d.Manifest().Gateways["lax"])...)
	d.AwaitStatus("a warning", func(s admin.Status) bool { return strings.Contains(s.String(), "The disk has failed the trail at lax") })
	must(t, os.Rename(filepath.Dir(blocker), filepath.Join(t.TempDir(), "blocker"))) // in one step, since the gateway takes the name as soon as it can
	want.add("reader|export balances|*|ok")
	want.await(t, live...)

	// A gateway dies between an action and its outcome, and the leader while an entry is on its way to it.
	begun := trail.Report{Run: "cut short", Action: "reconcile", Arguments: "bank.csv", Outcome: trail.Unknown}
	expect(t, d.Client("lax"), "CLIENT REPORT "+begun.String(), "OK")
	demotest.Await(t, "the entry on the disk", func() error { // the gateway waits only 2 s for that
		saved, err := os.ReadFile(filepath.Join(d.Process("lax/gateway").Dir, recorder.File))
		if strings.Contains(string(saved), "bank.csv") {
			return nil
		}
		if forwarded, _ := exportTrail(t, live...); !strings.Contains(strings.Join(forwarded, "\n"), "bank.csv") {
			return fmt.Errorf("it is not in %q: %v", saved, err)
		}
		return nil
	})
	faultEach(d, "kill", "lax/gateway")
	faultEach(d, "start", "lax/gateway")
	leader := d.AwaitWhole().Leader + "/log"
	d.Fault("pause", leader)
	expectError(t, payer, "OPEN during 5", "NOPERM")
	faultEach(d, "kill", leader)
	faultEach(d, "start", leader)
	want.add("admin|reconcile|bank.csv|unknown", "payer|open|during 5|NOPERM")
	want.await(t, live...)

	// A recovery needs no writable cluster, and its entry follows.
	mustRun(t, as("admin", "backup")...)
	want.add("admin|backup||ok")
	want.await(t, "--repository", repository)
	operator := demo.OperatorOf(d.Dir, d.Cluster())
	_, led, err := admin.AskLeader(t.Context(), operator)
	must(t, err)
	demotest.Await(t, "sea to have all those entries", func() error {
		var sea logapi.Status
		if err := admin.Ask(t.Context(), operator, "sea/log", &sea); err != nil || sea.Voting.Released.Index <= led.Voting.Released.Index {
			return fmt.Errorf("it has %v, %v", sea.Voting.Released, err)
		}
		return nil
	})
	d.AwaitWhole()
	faultEach(d, "kill", "sea", "sjc")
	d.AwaitVoters("ash", "chi", "dal")
	killAtOnce(t, d, "ash", "chi", "dal")
	faultEach(d, "start", "sea")
	d.AwaitStatus("the stores of sea", func(s admin.Status) bool { return s.Sites["sea"].Whole })
	must(t, forceRecovery(t, d, "recover from sea"))
	want.add("admin|recover||ok")
	want.await(t, live...)

	// A backup has all that was forwarded before it.
	plain := filepath.Join(dir, "plain")
	mustRun(t, as("admin", "backup", plain, "--plain")...)
	d.Stop(syscall.SIGTERM)
	restored := demotest.Start(t, "--no-delay", "--secure", "--stores=1", "--restore", plain) // with logins, so that our own exports can be told
	want.await(t, "--dir", restored.Dir)
}
