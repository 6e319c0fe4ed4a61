package acceptance

import (
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"holdout/internal/lab/demotest"
)

// pairsOf runs a command whose reply is field/value pairs.
func pairsOf(t *testing.T, client *redis.Client, command string) map[string]string {
	t.Helper()
	var args []any
	for word := range strings.FieldsSeq(command) {
		args = append(args, word)
	}
	reply := redis.NewMapStringStringCmd(t.Context(), args...)
	if err := client.Process(t.Context(), reply); err != nil {
		t.Fatalf("%s: %v", command, err)
	}
	return reply.Val()
}

// A ride is authorized, captured with a tip and partly refunded, while the leader dies between the steps.
func TestAWalletOutlivesItsLeaders(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay", "--stores", "2")
	expect := func(command, want string) {
		t.Helper()
		if got := d.Do(command); !strings.HasPrefix(got, want) {
			t.Fatalf("%s gave %s; want %s", command, got, want)
		}
	}
	expectPairs := func(entry, command, want string) map[string]string {
		t.Helper()
		got := pairsOf(t, d.Client(entry), command)
		for pair := range strings.FieldsSeq(want) {
			if name, value, _ := strings.Cut(pair, "="); got[name] != value {
				t.Fatalf("%s gave %v; want %s", command, got, pair)
			}
		}
		return got
	}
	killLeader := func() { d.Fault("kill", awaitLeader(d)) }

	expect("OPEN rider 1000 ASSET USD", "1")
	expect("OPEN driver 0 ASSET USD", "1")
	expect("OPEN euros 0 ASSET EUR", "1")
	expect("TRANSFER wrong rider euros 1", "WRONGASSET")
	expect("HOLD ride rider driver 500 EX 600 MEMO airport", "500")
	expectPairs("nyc", "ADJUST longer ride 600", "balance=400 amount=600 replayed=0")
	const fare = "POST fare HOLD ride MEMO thanks LEGS rider driver 650"
	receipt := expectPairs("nyc", fare, "balance=350 amount=650 replayed=0")

	killLeader()
	expectPairs("lax", fare, "balance=350 replayed=1 cursor="+receipt["cursor"])
	expectPairs("lax", "POST sorry REFUND fare LEGS driver rider 100", "balance=550 replayed=0")
	expectPairs("den", "ALTER stop rider STATE FROZEN", "balance=450")

	killLeader()
	expect("POST more REFUND fare FORCE LEGS driver rider 551", "EXCEEDS")
	expect("POST blocked LEGS rider driver ALL", "BLOCKED")
	expect("OPEN rider 999 ASSET USD STRICT", "EXISTS")
	expectPairs("den", "ACCOUNT rider", "available=450 held=0 asset=USD floor=0 state=frozen")
	expectPairs("den", "LOOKUP fare", fmt.Sprintf("state=posted from=rider to=driver amount=650 legs=1 memo=thanks refunded=100 time=%s cursor=%s", receipt["time"], receipt["cursor"]))
	expectPairs("den", "LOOKUP ride", "state=captured amount=500 memo=airport")

	const payOut = "local r = redis.call('POST', KEYS[1], 'REFUND', KEYS[2], 'FORCE', 'LEGS', KEYS[3], KEYS[4], 550) return {r[5], r[6]}"
	if got := fmt.Sprint(d.Client("nyc").Eval(t.Context(), payOut, []string{"rest", "fare", "driver", "rider"})); !strings.HasSuffix(got, "[balance 0]") {
		t.Fatalf("the script gave %s", got)
	}
	expect("BALANCE rider driver", "[[1000 0] [0 0]]")

	// A refund is deferred until it has paid for the postings of a large original.
	expectPairs("nyc", "POST payroll FORCE LEGS"+strings.Repeat(" rider driver 1", 10_000), "balance=-9000")
	expectPairs("nyc", "POST error REFUND payroll FORCE LEGS driver rider 10000", "balance=0 replayed=0")
}
