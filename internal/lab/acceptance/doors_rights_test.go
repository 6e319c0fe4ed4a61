package acceptance

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

// as gives a function that sends commands as a user, each followed by a regular expression for its reply.
func (d *doors) as(t *testing.T, user string) func(script ...string) {
	conn := redis.NewClient(&redis.Options{
		Addr: d.cluster.Entries[0].Gateways[0].Client, TLSConfig: d.trust.ForClients(), Username: user, Password: d.Login(user).Secret,
		Protocol: 2, PoolSize: 1, ReadTimeout: -1, MaxRetries: -1,
	})
	t.Cleanup(func() { conn.Close() })
	return func(script ...string) {
		t.Helper()
		for i := 0; i < len(script); i += 2 {
			var args []any
			for word := range strings.FieldsSeq(script[i]) {
				args = append(args, word)
			}
			reply, err := conn.Do(t.Context(), args...).Result()
			if err != nil {
				reply = err
			}
			if !regexp.MustCompile(script[i+1]).MatchString(fmt.Sprint(reply)) {
				t.Errorf("%s, as %s, gave %v; want %s", script[i], user, reply, script[i+1])
			}
		}
	}
}

// inScript is a command as a script that declares all its words.
func inScript(command string) string {
	return fmt.Sprint("EVAL return(redis.call(unpack(KEYS))) ", len(strings.Fields(command)), " ", command)
}

func (d *doors) tryRights(t *testing.T) {
	for _, flags := range []string{
		"shop --role payments --allow force --allow resend --debit shop:* --read vat", "desk --role payments --allow restrict",
		"clerk --role read-write --debit cust:*", "support --role read-only --read cust:[a-m]* --read vat",
	} {
		d.holdout(t, append([]string{"user", "add"}, strings.Fields(flags)...)...)
	}
	d.holdout(t, "user", "reset", "shop")
	expectRefusal(t, "--debit", "user", "add", "x", "--role", "payments", "--read", "a", "--dir", d.Dir)
	if list := succeed(t, "user", "list", "--dir", d.Dir); !strings.Contains(list, `payments --allow force --allow resend --debit "shop:*" --read "vat"`) {
		t.Errorf("the users are:\n%s", list)
	}
	awaitKeys(t, d.Demo)
	const refused, unknown, receipt = "^NOPERM ", "^redis: nil$", "replayed 0"
	bank, shop, desk, clerk, support := d.as(t, "read-write"), d.as(t, "shop"), d.as(t, "desk"), d.as(t, "clerk"), d.as(t, "support")

	clerk("OPEN cust:ann 7000", "1", "OPEN cust:zed 500", "1", "OPEN vat 0", refused, "BALANCE vat", "nil")
	bank("OPEN vat 0", "1")
	shop("OPEN shop:1 0", "1", "OPEN shop:2 5", refused)
	clerk("POST sale REF order LEGS cust:ann shop:1 100", receipt, "HOLD card cust:ann shop:1 50", "6850", "TRANSFER gift cust:zed vat 1", "499", "TRANSFER own cust:zed cust:ann 1", "498")
	shop("POST back REFUND sale LEGS shop:1 cust:ann 10", receipt, "POST charge FORCE LEGS shop:1 vat 95", "balance -5",
		"MULTI", "OK", "RESEND", "QUEUED", "TRANSFER again shop:1 vat 1", "QUEUED", "EXEC", "OK -6")
	desk("ALTER freeze cust:zed STATE FROZEN MEMO fraud", receipt, "LOOKUP freeze", "user desk memo fraud", "POST x FORCE LEGS cust:ann vat 1", refused,
		"ALTER x cust:zed STATE OPEN", refused, inScript("ALTER x cust:ann FLOOR -1"), refused)

	for _, command := range []string{
		"TRANSFER x cust:ann shop:1 1", "POST x FORCE LEGS shop:1 vat 1 vat shop:1 1", "POST x REFUND charge LEGS vat shop:1 1", "POST x HOLD card LEGS cust:ann shop:1 1",
		"POST sale REF order LEGS cust:ann shop:1 100", "BALANCE vat cust:ann", "ACCOUNT cust:ann",
	} {
		shop(command, refused, inScript(command), refused, "MULTI", "OK", "RESEND", "QUEUED", command, refused, "EXEC", "^EXECABORT")
	}
	for _, command := range []string{"CAPTURE card 1", "RELEASE card", "ADJUST x card 1", "LOOKUP own", "LOOKUP freeze"} {
		shop(command, refused, inScript(command), refused, "MULTI", "OK", command, "QUEUED", "EXEC", refused)
		shop("MULTI", "OK", "RESEND", "QUEUED", "TRANSFER x shop:1 vat 1", "QUEUED", command, "QUEUED", "EXEC", refused)
		shop("MULTI", "OK", "POST x FORCE LEGS shop:1 vat 1", "QUEUED", command, "QUEUED", "EXEC", refused)
	}
	shop("LOOKUP x", unknown, "LOOKUP card", "state held.* held 50", "LOOKUP gift", "from cust:zed", "SET cust:ann key", "OK", "SCAN 0", `^\[\d+ \[`)

	for _, mode := range []string{"READWRITE", "READONLY"} {
		support(mode, "OK", "BALANCE cust:ann vat", `6861 50`, "HOLDS cust:ann", "card", "LOOKUP own", "posted", "LOOKUP again", "posted",
			"STATEMENT cust:ann COUNT 1", `to cust:ann amount 10 to_available 6861 to_held 50 ref order\]`)
		for _, command := range []string{
			"BALANCE cust:zed", "ACCOUNT cust:zed", "ACCOUNT cust:zed AT 1799415980962", "STATEMENT cust:zed", "HOLDS cust:zed", "LOOKUP freeze", "FIND order", "ACCOUNTS 0 MATCH vat",
			"XRANGE postings - +", "XREVRANGE postings + -", "XREAD BLOCK 0 STREAMS postings 0", "XLEN postings", "XINFO STREAM postings", "EVAL_RO return(redis.call('BALANCE',KEYS[1])) 1 cust:zed",
		} {
			support(command, refused)
		}
	}
	clerk("STATEMENT cust:ann COUNT 1", "from_available 90 .*to_available 6861", "FIND order", "sale")

	for name, want := range map[string]string{"cust:ann": "^200 .*6861", "own": "^200 .*posted", "cust:zed": "^403 ", "freeze": "^403 ", "order": "^403 "} {
		if page := d.searchAs(t, "support", name); !regexp.MustCompile("(?s)"+want).MatchString(page) || strings.Contains(page, ">498<") {
			t.Errorf("the search for %s gives %s", name, page)
		}
	}
	for _, tool := range []string{"export postings", "export balances", "export totals"} {
		expectRefusal(t, "NOPERM", append(strings.Fields(tool), filepath.Join(t.TempDir(), "out.csv"), "--dir", d.Dir, "--user", "support")...)
	}
	expectRefusal(t, "NOPERM", "audit", "--work", filepath.Join(t.TempDir(), "work"), "--dir", d.Dir, "--user", "shop")
	expectRefusal(t, "NOPERM", "seal", "--dir", d.Dir, "--user", "shop")
}

// searchAs gives the status and the text of the dashboard's page for a name.
func (d *doors) searchAs(t *testing.T, user, name string) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, d.Manifest().Dashboard+"/ledger?find="+name, nil)
	must(t, err)
	request.SetBasicAuth(user, d.Login(user).Secret)
	response, err := (&http.Transport{TLSClientConfig: d.trust.ForClients(), DisableKeepAlives: true}).RoundTrip(request)
	must(t, err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	must(t, err)
	return response.Status + string(page)
}
