package acceptance

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/parquet-go/parquet-go"
	"github.com/redis/go-redis/v9"

	"holdout/internal/lab/demotest"
)

const hostileMemo = `=HYPERLINK("x")<script>alert(1)</script>`

// walletExample is the example service, as a child process.
type walletExample struct {
	t                            *testing.T
	d                            *demotest.Demo
	program, notifications, root string
	child                        *demotest.Child
}

func buildWallet(t *testing.T) *walletExample {
	w := &walletExample{t: t, program: filepath.Join(t.TempDir(), "wallet"), notifications: filepath.Join(t.TempDir(), "notifications.jsonl")}
	if output, err := exec.Command("go", "build", "-C", inRepository(t, "examples/wallet"), "-o", w.program, ".").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return w
}

func (w *walletExample) start() {
	gateways := w.d.Manifest().Gateways
	cmd := exec.Command(w.program, "-listen", "127.0.0.1:0", "-notifications", w.notifications, gateways["nyc"], gateways["den"], gateways["lax"])
	cmd.Env = append(os.Environ(), "HOLDOUT_USER=app", "HOLDOUT_SECRET="+w.d.Login("app").Secret, "HOLDOUT_AUTHORITY="+w.d.Office().Keys.AuthorityFile())
	w.child = demotest.Spawn(w.t, cmd)
	demotest.Await(w.t, "the wallet to listen", func() error {
		address := regexp.MustCompile(`listening on (\S+)\n`).FindStringSubmatch(w.child.Output())
		if address == nil {
			return fmt.Errorf("it printed %q", w.child.Output())
		}
		w.root = "http://" + address[1]
		return nil
	})
}

func (w *walletExample) expect(path, fields, want string) {
	w.t.Helper()
	response, err := http.Post(w.root+path, "application/json", strings.NewReader(`{"customer": "alice", "shop": "cafe", `+fields+"}"))
	must(w.t, err)
	defer response.Body.Close()
	if got, _ := io.ReadAll(response.Body); !regexp.MustCompile(want).Match(got) {
		w.t.Fatalf("%s with %s gave %s, want %s", path, fields, got, want)
	}
}

// awaitNotifications waits until the file has exactly one line for each of so many postings, in order.
func (w *walletExample) awaitNotifications(postings int) {
	demotest.Await(w.t, "the notifications", func() error {
		text, _ := os.ReadFile(w.notifications)
		lines := slices.Collect(strings.Lines(string(text)))
		for i, line := range lines {
			var n struct{ Cursor string }
			if err := json.Unmarshal([]byte(line), &n); err != nil || !strings.HasSuffix(n.Cursor, fmt.Sprint("-", i+1)) {
				return fmt.Errorf("line %d is %s", i+1, line)
			}
		}
		if len(lines) != postings {
			return fmt.Errorf("there are %d lines, and not %d", len(lines), postings)
		}
		return nil
	})
}

// One day of a wallet, on one cluster with keys: the example service takes payments while
// things fail, and then a user who may only read closes the books and looks at an account.
func TestAWalletsDayFromItsFirstPaymentToItsBooks(t *testing.T) {
	t.Parallel()
	w := buildWallet(t)
	d := demotest.Start(t, "--secure", "--no-delay", "--stores", "1")
	for user, role := range map[string]string{"app": "payments", "finance": "read-only", "pager": "monitor"} {
		succeed(t, "user", "add", user, "--role", role, "--dir", d.Dir)
	}
	awaitKeys(t, d)
	bank := d.Client("lax")
	expect(t, bank, "OPEN alice 10000 ASSET USD", 1)
	expect(t, bank, "OPEN cafe 0 ASSET USD", 1)

	w.d = d
	w.start()
	memo, _ := json.Marshal(hostileMemo)
	w.expect("/authorize", `"order": "1", "amount": 2000`, `"balance":8000`)
	w.expect("/authorize", `"order": "2", "amount": 9000`, `^NOFUNDS`)
	d.Fault("kill", awaitLeader(d))
	w.expect("/capture", `"order": "1", "amount": 2000, "tip": 300, "memo": `+string(memo), `"balance":"7700".*"replayed":"0"`)
	w.awaitNotifications(5)
	must(t, w.child.Process.Kill())
	w.child.Wait()
	torn, err := os.OpenFile(w.notifications, os.O_APPEND|os.O_WRONLY, 0)
	must(t, err)
	fmt.Fprint(torn, `{"cursor":"9`)
	must(t, torn.Close())
	time.Sleep(10 * time.Millisecond) // so that a millisecond of its own parts the capture from the refunds
	beforeRefunds := fmt.Sprint(bank.Time(t.Context()).Val().UnixMilli())
	d.Fault("kill nyc/gateway")
	w.start()
	w.expect("/capture", `"order": "1", "amount": 2000, "tip": 300, "memo": `+string(memo), `"balance":"7700".*"replayed":"1"`)
	w.expect("/refund", `"order": "1", "refund": "a", "amount": 1500`, `"balance":"800"`)
	w.expect("/refund", `"order": "1", "refund": "b", "amount": 801`, `^EXCEEDS`)
	for i := range 60 {
		expect(t, bank, fmt.Sprintf("TRANSFER fee-%d cafe alice 1", i), 799-i)
	}
	w.awaitNotifications(66)

	t.Run("export", func(t *testing.T) { exportTheBooks(t, d, beforeRefunds) })
	t.Run("reconcile", func(t *testing.T) { reconcileTheBooks(t, d, beforeRefunds) })
	t.Run("audit", func(t *testing.T) {
		report := succeed(t, "audit", "--work", filepath.Join(t.TempDir(), "work"), "--dir", d.Dir, "--user", "finance")
		if !regexp.MustCompile(`(?s)Replayed 66 postings.*"USD" +2 +0 +10000 +10000.*each asset adds up`).MatchString(report) {
			t.Errorf("the audit says:\n%s", report)
		}
		expectRefusal(t, "NOPERM", "audit", "--work", filepath.Join(t.TempDir(), "work"), "--dir", d.Dir, "--user", "pager")
	})
	t.Run("dashboard", func(t *testing.T) { searchTheLedger(t, d) })
	t.Run("cards", func(t *testing.T) { w.t = t; payByCard(t, w, bank) })
}

func payByCard(t *testing.T, w *walletExample, bank *redis.Client) {
	const order = `"order": "fuel", "customer": "bea", `
	expect(t, bank, "OPEN bea 700 ASSET USD MONTHLY 500 ZONE "+fmt.Sprintf("%+03d:00", 12-time.Now().UTC().Hour()), 1) // no month ends at noon
	w.expect("/authorize", order+`"amount": 9000, "partial": true, "ref": "<i>R-7", "memo": "<b>pump</b>"`, `"amount":"500"`)
	response, err := http.Get(w.root + "/pending?customer=bea")
	must(t, err)
	defer response.Body.Close()
	if pending, _ := io.ReadAll(response.Body); !regexp.MustCompile(`^\[{"ID":"authorize:fuel".*"held":"500"`).Match(pending) {
		t.Errorf("the pending payments are %s", pending)
	}
	b := startBrowser(t, chromedp.IgnoreCertErrors)
	address, err := url.Parse(w.d.Manifest().Dashboard + "/ledger?find=bea")
	must(t, err)
	address.User = url.UserPassword("finance", w.d.Login("finance").Secret)
	b.do(chromedp.Navigate(address.String()))
	b.await("#holds .memo", "<b>pump</b>")
	b.await("#account dl", "spent_month500")
	w.expect("/authorize", `"order": "more", "customer": "bea", "amount": 1`, `^LIMIT`)

	w.expect("/capture", order+`"amount": 300`, `"balance":"400"`)
	w.expect("/capture", order+`"amount": 50, "attempt": 1, "late": true`, `"balance":"350"`)
	w.expect("/refund", order+`"amount": 349, "refund": "a", "whole": true`, `"replayed":"0"`)
	w.expect("/refund", order+`"amount": 2, "refund": "b"`, `^EXCEEDS`)
	response, err = http.Get(w.root + "/history?ref=%3Ci%3ER-7")
	must(t, err)
	defer response.Body.Close()
	if history, _ := io.ReadAll(response.Body); !regexp.MustCompile(`"kind":"hold".*"kind":"capture".*"part":"1".*"kind":"release".*"parts":"2".*"kind":"transfer".*"refund":"authorize:fuel"`).Match(history) {
		t.Errorf("the history of the reference is %s", history)
	}
	address.RawQuery = "find=%3Ci%3ER-7"
	b.do(chromedp.Navigate(address.String()))
	b.await("#reference", "Reference <i>R-7")
	b.await("#reference table", "part 2 of 2")
	totals := filepath.Join(t.TempDir(), "totals.csv")
	succeed(t, "export", "totals", totals, "--by-prefix", "e", "--dir", w.d.Dir, "--user", "finance")
	if rows, _ := os.ReadFile(totals); !strings.Contains(string(rows), "\nUSD,b,0,700,349,350,699\n") {
		t.Errorf("the totals are\n%s", rows)
	}
	succeed(t, "audit", "--work", filepath.Join(t.TempDir(), "work"), "--dir", w.d.Dir, "--user", "finance")
	file := filepath.Join(t.TempDir(), "all.jsonl")
	succeed(t, "export", "postings", file, "--dir", w.d.Dir, "--user", "finance")
	if rows, _ := os.ReadFile(file); !regexp.MustCompile(`"state":"open","daily":null,"monthly":500,"ceiling":null,"zone":"[-+:0-9]*","ref":"","part":null,"parts":null(?s:.*)"ref":"<i>R-7","part":2,"parts":2`).Match(rows) {
		t.Errorf("no row has the limit:\n%s", rows)
	}
}

func exportTheBooks(t *testing.T, d *demotest.Demo, beforeRefunds string) {
	dir := t.TempDir()
	export := func(rows, name string, flags ...string) string {
		file := filepath.Join(dir, name)
		succeed(t, append([]string{"export", rows, file, "--dir", d.Dir, "--user", "finance"}, flags...)...)
		text, err := os.ReadFile(file)
		must(t, err)
		return string(text)
	}
	table, err := csv.NewReader(strings.NewReader(export("postings", "early.csv", "--until", beforeRefunds))).ReadAll()
	must(t, err)
	if got, want := strings.Join(table[len(table)-1][3:17], "|"), "transfer|capture:1|app|'"+hostileMemo+"|USD|authorize:1||alice|cafe|300|7700|0|2300|0"; len(table) != 6 || got != want {
		t.Errorf("the CSV file has %d lines, and ends with\n%s, not\n%s", len(table), got, want)
	}
	if late := export("postings", "late.jsonl", "--from", beforeRefunds); strings.Count(late, "\n") != 61 || !strings.Contains(late, `"refund":"capture:1","from":"cafe","to":"alice","amount":1500`) {
		t.Errorf("the JSON lines are:\n%s", late)
	}
	export("postings", "all.parquet")
	type row struct {
		Memo   string `parquet:"memo"`
		Amount *int64 `parquet:"amount"`
	}
	if rows, err := parquet.ReadFile[row](filepath.Join(dir, "all.parquet")); err != nil || len(rows) != 66 || rows[4].Memo != hostileMemo || *rows[4].Amount != 300 {
		t.Errorf("the Parquet file has %v: %v", rows, err)
	}
	for _, c := range [][]string{{"alice,USD,7700,0", "cafe,USD,2300,0", "--at", beforeRefunds}, {"alice,USD,9260,0", "cafe,USD,740,0"}} {
		lines := strings.Fields(export("balances", fmt.Sprint(len(c), ".csv"), c[2:]...))[1:]
		if slices.Sort(lines); !slices.Equal(lines, c[:2]) {
			t.Errorf("the balances %v are %v", c[2:], lines)
		}
	}
	expectRefusal(t, "replaces no file", "export", "postings", filepath.Join(dir, "early.csv"), "--dir", d.Dir)
	expectRefusal(t, "may yet be made", "export", "postings", filepath.Join(dir, "future.csv"), "--until", "2200-01-01", "--dir", d.Dir)
	expectRefusal(t, "nothing is known of that time", "export", "balances", filepath.Join(dir, "past.csv"), "--at", "2002-01-01", "--dir", d.Dir)
	expectRefusal(t, "nothing is known of that time", "export", "postings", filepath.Join(dir, "past.csv"), "--from", "2002-01-01", "--until", "2002-01-02", "--dir", d.Dir)
	justNow := fmt.Sprint(time.Now().UnixMilli()) // with no posting since, so a clock that is set back could still add to the period
	expectRefusal(t, "may yet be made", "export", "postings", filepath.Join(dir, "open.csv"), "--until", justNow, "--dir", d.Dir)
	if left, _ := filepath.Glob(filepath.Join(dir, "*.partial")); len(left) > 0 {
		t.Errorf("%v is left behind", left)
	}
}

func reconcileTheBooks(t *testing.T, d *demotest.Demo, beforeRefunds string) {
	reconcile := func(rows string, flags ...string) (string, error) {
		file := filepath.Join(t.TempDir(), "processor.csv")
		must(t, os.WriteFile(file, []byte("\uFEFFID;Amount\r\n"+rows), 0o600))
		return demotest.Run(t, append([]string{"reconcile", file, "--work", file + ".work", "--decimals", "2", "--quiet", "--dir", d.Dir, "--user", "finance"}, flags...)...)
	}
	for _, id := range []string{"capture:1", "authorize:1"} {
		if said, err := reconcile(id+";23,00 $\r\n", "--until", beforeRefunds, "--account", "cafe", "--direction", "in"); err != nil || !strings.Contains(said, "All 1 ids match") {
			t.Errorf("a file with %s gave %v: %s", id, err, said)
		}
	}
	said, err := reconcile(`"refund:[""1"",""a""]";-15,00` + "\r\ncapture:1;20,00\r\nauthorize:2;90,00\r\n=1+1;1\r\nfee-1;0,01\r\nfee-1;0,01\r\n")
	for _, want := range []string{
		"different,capture:1,3,2000,2300,\n", "missing,authorize:2,4,9000,,the id is refused\n", "missing,'=1+1,5,100,,the ledger does not know this id\n",
		"repeated,fee-1,6,1,1,", "extra,fee-0,,,1,", "1 ids match, but 2 are missing from the ledger, 59 extra, 1 different and 1 repeated",
	} {
		if err == nil || !strings.Contains(said, want) {
			t.Fatalf("the differences (%v) lack %q:\n%s", err, want, said)
		}
	}
}

func searchTheLedger(t *testing.T, d *demotest.Demo) {
	b := startBrowser(t, chromedp.IgnoreCertErrors) // the demo's authority is its own
	visit := func(user, path string) {
		address, err := url.Parse(d.Manifest().Dashboard + path)
		must(t, err)
		address.User = url.UserPassword(user, d.Login(user).Secret)
		b.do(chromedp.Navigate(address.String()))
	}
	visit("finance", "/")
	b.click("header a[href='/ledger']")
	b.await("label", "Account or id")
	b.do(chromedp.SendKeys(chromedp.CSS("#find"), "alice\r"))
	b.await("#account dl", "9260")
	b.expect(`document.querySelectorAll("#account tbody tr").length === 50`)
	b.click("#older")
	b.await("#account .memo", hostileMemo)
	b.expect(`document.querySelectorAll("#account tbody tr").length === 15 && !document.querySelector("#older, script")`)
	b.click("a[href='/ledger?find=capture%3a1']")
	b.await("#id dl", "refunded1500")
	b.expect(`document.querySelectorAll("#id tbody tr").length === 2`)
	visit("finance", "/ledger?find=nobody")
	b.await("p", "No account has this name")

	b = startBrowser(t, chromedp.IgnoreCertErrors) // since a browser keeps its first login
	visit("pager", "/ledger?find=alice")
	b.await("[role=alert]", "may not read the ledger")
	b.expect(`!document.body.innerText.includes("9260")`)
}
