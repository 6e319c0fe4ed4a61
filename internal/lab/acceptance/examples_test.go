package acceptance

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/engine/rights"
	"holdout/internal/format"
	"holdout/internal/lab/demotest"
	"holdout/internal/resp"
)

func TestExamplesInGo(t *testing.T) {
	t.Parallel()
	program := filepath.Join(t.TempDir(), "pay")
	if output, err := exec.Command("go", "build", "-o", program, inRepository(t, "examples/go/main.go")).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	refuseMisspeltAmounts(t, program)
	keepIDsAsTheyAre(t, program)
	goOnAfterEveryRefusal(t, program)
	payThroughFailures(t, program)
	heedRefusalsAndTheRetention(t, program)
}

func TestExamplesInNode(t *testing.T) {
	t.Parallel()
	program := filepath.Join(installIORedis(t), "pay.js")
	refuseMisspeltAmounts(t, "node", program)
	keepIDsAsTheyAre(t, "node", program)
	goOnAfterEveryRefusal(t, "node", program)
	payThroughFailures(t, "node", program)
	heedRefusalsAndTheRetention(t, "node", program)
}

// refuseMisspeltAmounts needs no cluster, since an example must stop before it sends anything. One that
// takes the amount reports the payment as unresolved instead, for its SINCE is long ago.
func refuseMisspeltAmounts(t *testing.T, command ...string) {
	for _, amount := range []string{"0100", "0x10", "1_000", "+5", "-5", "2,500", "12.50", "1e3", "1 000"} {
		example := exec.Command(command[0], append(command[1:], "127.0.0.1:1")...)
		example.Stdin = strings.NewReader("p alice bob " + amount + " 1\n")
		if output, err := example.CombinedOutput(); err == nil || !strings.Contains(string(output), "is not ID FROM TO AMOUNT") {
			t.Errorf("the amount %s gave %v: %s", amount, err, output)
		}
	}
}

// keepIDsAsTheyAre needs no cluster either.
func keepIDsAsTheyAre(t *testing.T, command ...string) {
	const refused = "in plain UTF-8"
	for id, want := range map[string]string{"\ufeffp": "^p unresolved", "müller": "^müller unresolved", "m\xfcller": refused, "p\ufeff": refused, "p\u0085": refused} {
		example := exec.Command(command[0], append(command[1:], "127.0.0.1:1")...)
		example.Stdin = strings.NewReader(id + " alice bob 1 1\r\n")
		if output, err := example.CombinedOutput(); (err != nil) != (want == refused) || !regexp.MustCompile(want).Match(output) {
			t.Errorf("the id %q gave %v: %q", id, err, output)
		}
	}
}

// goOnAfterEveryRefusal takes the refusals from the engine, so that a new one fails here until the examples know it.
func goOnAfterEveryRefusal(t *testing.T, command ...string) {
	confined, err := rights.New(nil, []string{"other"}, nil)
	must(t, err)
	payment, err := engine.Parse(bytes.Fields([]byte("TRANSFER p alice bob 1")))
	must(t, err)
	forbidden, _ := payment.By(engine.NewLogin("app", true).With(confined), format.Newest).Constant()
	errorOf := map[string]string{"forbidden": string(forbidden.Text)}
	input, want := "forbidden alice bob 1\n", "forbidden invalid "+errorOf["forbidden"]+"\n"
	for _, code := range append(engine.RefusalCodes(), "IDCONFLICT") {
		errorOf[code] = code + " why"
		input, want = input+code+" alice bob 1\n", want+code+" refused "+errorOf[code]+"\n"
	}
	example := exec.CommandContext(t.Context(), command[0], append(command[1:], refusingGateway(t, errorOf))...)
	example.Stdin, example.Stderr = strings.NewReader(input), t.Output()
	if reports, err := example.Output(); err != nil || string(reports) != want {
		t.Errorf("the example ended with %v, and reported:\n%swant:\n%s", err, reports, want)
	}
}

// refusingGateway gives an address that answers each TRANSFER with the error of its id.
func refusingGateway(t *testing.T, errorOf map[string]string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	serve := func(conn net.Conn) {
		defer conn.Close()
		in := resp.NewReader(conn, resp.Limits{Arguments: 16, ArgumentBytes: 1 << 10, CommandBytes: 1 << 14})
		for words, err := in.Read(); err == nil; words, err = in.Read() {
			switch strings.ToUpper(string(words[0])) {
			case "TRANSFER":
				conn.Write(resp.AppendError(nil, errorOf[string(words[1])]))
			case "HELLO":
				conn.Write(resp.AppendError(nil, "ERR unknown command 'HELLO'"))
			default:
				conn.Write(resp.AppendBulk(nil, "OK"))
			}
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go serve(conn)
		}
	}()
	return listener.Addr().String()
}

// installIORedis gives a copy of the Node example, with its library.
func installIORedis(t *testing.T) (dir string) {
	return demotest.InstallNodePackages(t, inRepository(t, "examples/node"))
}

// payThroughFailures has an example pay while a reply is lost, the leader's site dies,
// and its gateway dies. Each payment must be reported, and made, exactly once.
func payThroughFailures(t *testing.T, command ...string) {
	d := demotest.Start(t, "--secure", "--no-delay", "--stores", "1")
	succeed(t, "user", "add", "app", "--role", "payments", "--dir", d.Dir)
	awaitKeys(t, d)
	auditor, gateways := d.Client("lax"), d.Manifest().Gateways
	expect(t, auditor, "OPEN alice 9007199254741093", 1) // more than a JavaScript number holds exactly
	expect(t, auditor, "OPEN bob 0", 1)
	expect(t, auditor, "OPEN mint 0 UNLIMITED", 1)

	var loseReply atomic.Bool
	ctx, cancel := context.WithTimeout(t.Context(), demotest.Patience)
	defer cancel()
	example := exec.CommandContext(ctx, command[0], append(command[1:], lossyProxy(t, gateways["nyc"], &loseReply), gateways["den"], gateways["lax"])...)
	example.Env = append(os.Environ(), "HOLDOUT_USER=app", "HOLDOUT_SECRET="+d.Login("app").Secret, "HOLDOUT_AUTHORITY="+d.Office().Keys.AuthorityFile())
	example.Stderr = t.Output()
	input, err := example.StdinPipe()
	must(t, err)
	output, err := example.StdoutPipe()
	must(t, err)
	must(t, example.Start())
	reports := bufio.NewReader(output)
	pay := func(payment, want string) {
		t.Helper()
		fmt.Fprintln(input, payment)
		if got, err := reports.ReadString('\n'); !strings.HasPrefix(got, want) {
			t.Fatalf("%s gave %q, %v; want %q", payment, got, err, want)
		}
	}

	pay("p1 alice bob 10", "p1 posted 9007199254741083\n")
	pay(fmt.Sprint("p0 alice bob 10 ", time.Now().Add(-24*time.Hour).Unix()), "p0 unresolved")
	loseReply.Store(true)
	pay("p2 alice bob 10", "p2 posted 9007199254741073\n")
	if loseReply.Load() {
		t.Error("no reply was lost")
	}
	d.Fault("kill", awaitLeader(d))
	pay("p3 alice bob 10", "p3 posted 9007199254741063\n")
	d.Fault("kill den/gateway")
	pay("p4 alice bob 10", "p4 posted 9007199254741053\n")
	pay("p1 alice bob 10", "p1 posted 9007199254741083\n")
	pay(fmt.Sprint("p0 alice bob 10 ", time.Now().Add(-24*time.Hour).Unix()), "p0 unresolved")
	pay("p5 bob bob 1", "p5 invalid ERR")
	pay("p5 mint bob 1", "p5 invalid NOPERM")
	pay("p5 bob alice 41", "p5 refused NOFUNDS")
	input.Close()
	must(t, example.Wait())
	expect(t, auditor, "BALANCE bob", [][]int{{40, 0}})
}

// heedRefusalsAndTheRetention has an example report each refusal of the ledger and go on, and hold back a retry that is older than the cluster's id_retention.
func heedRefusalsAndTheRetention(t *testing.T, command ...string) {
	d := demotest.Start(t, "--no-delay", "--stores", "1")
	d.Fault("kill nyc/gateway")
	setRetention(t, d, 4*time.Hour)
	d.Fault("start nyc/gateway")
	demotest.Await(t, "the gateway to take writes", func() error {
		if reply := d.Do("SET k v"); reply != "OK" {
			return errors.New(reply)
		}
		return nil
	})
	bank := d.Client("nyc")
	for _, account := range []string{"alice 100", "bob 0", "frozen 0", "euro 0 ASSET EUR"} {
		expect(t, bank, "OPEN "+account, 1)
	}
	must(t, bank.Do(t.Context(), "ALTER", "freeze", "frozen", "STATE", "FROZEN").Err())
	ago := func(hours time.Duration) int64 { return time.Now().Add(-hours * time.Hour).Unix() }
	example := exec.CommandContext(t.Context(), command[0], append(command[1:], d.Manifest().Gateways["nyc"])...)
	example.Stdin = strings.NewReader(fmt.Sprintf("p1 alice bob 1 %d\np2 alice frozen 1\np3 alice euro 1\np4 alice bob 10 %d\n", ago(5), ago(2)))
	example.Stderr = t.Output()
	reports, err := example.Output()
	if want := `^p1 unresolved .*\np2 refused BLOCKED.*\np3 refused WRONGASSET.*\np4 posted 90\n$`; err != nil || !regexp.MustCompile(want).Match(reports) {
		t.Errorf("the example ended with %v, and reported:\n%s", err, reports)
	}
	for _, future := range []int64{ago(-5), ago(5) * 1000, math.MaxInt64} {
		example := exec.CommandContext(t.Context(), command[0], append(command[1:], d.Manifest().Gateways["nyc"])...)
		example.Stdin = strings.NewReader(fmt.Sprintln("p5 alice bob 1", future))
		if report, err := example.Output(); err != nil || !strings.HasPrefix(string(report), "p5 unresolved") {
			t.Errorf("a SINCE of %d gave %v: %s", future, err, report)
		}
	}
	expect(t, bank, "BALANCE bob", [][]int{{10, 0}})
}

// lossyProxy gives an address that leads to target. Once told to, it hangs up
// instead of passing on the next reply, and so after the command took effect.
func lossyProxy(t *testing.T, target string, loseReply *atomic.Bool) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	relay := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		defer far.Close()
		go io.Copy(far, near)
		for reply := make([]byte, 64<<10); ; {
			n, err := far.Read(reply)
			if err != nil || loseReply.Swap(false) {
				return
			}
			near.Write(reply[:n])
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go relay(near)
		}
	}()
	return listener.Addr().String()
}

func TestTheWalletCapturesAgainAfterARefusal(t *testing.T) {
	t.Parallel()
	w := buildWallet(t)
	w.d = demotest.Start(t, "--secure", "--no-delay", "--stores", "1")
	succeed(t, "user", "add", "app", "--role", "payments", "--dir", w.d.Dir)
	awaitKeys(t, w.d)
	bank := w.d.Client("lax")
	expect(t, bank, "OPEN alice 2000", 1)
	expect(t, bank, "OPEN cafe 0", 1)
	w.start()
	w.expect("/authorize", `"order": "1", "amount": 2000`, `"balance":0`)
	for _, order := range []string{"m\xfcller", `\ud800`} {
		w.expect("/authorize", `"order": "`+order+`", "amount": 1`, `^names must be in UTF-8`)
	}
	for _, replayed := range []string{"0", "1"} {
		w.expect("/capture", `"order": "1", "amount": 2000, "tip": 300`, `^NOFUNDS`)
		w.expect("/capture", `"order": "1", "amount": 2000, "attempt": 1`, `"replayed":"`+replayed)
		w.expect("/refund", `"order": "1", "amount": 500, "attempt": 1, "refund": "a"`, `"balance":"1500"`)
		w.expect("/capture", `"order": "1", "amount": 500, "attempt": 2`, `^SETTLED`)
	}
	expect(t, bank, "BALANCE alice", [][]int{{500, 0}})
}
