package acceptance

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"holdout/internal/lab/demotest"
)

func TestExamplesInGo(t *testing.T) {
	t.Parallel()
	program := filepath.Join(t.TempDir(), "pay")
	if output, err := exec.Command("go", "build", "-o", program, inRepository(t, "examples/go/main.go")).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	refuseMisspeltAmounts(t, program)
	payThroughFailures(t, program)
}

func TestExamplesInNode(t *testing.T) {
	t.Parallel()
	program := filepath.Join(installIORedis(t), "pay.js")
	refuseMisspeltAmounts(t, "node", program)
	payThroughFailures(t, "node", program)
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

// installIORedis gives a copy of the Node example, with its library.
func installIORedis(t *testing.T) (dir string) {
	return demotest.InstallNodePackages(t, inRepository(t, "examples/node"))
}

// payThroughFailures has an example pay while a reply is lost, the leader's site dies,
// and its gateway dies. Each payment must be reported, and made, exactly once.
func payThroughFailures(t *testing.T, command ...string) {
	d := demotest.Start(t, "--secure", "--no-delay", "--stores", "1")
	succeed(t, "user", "add", "app", "--role", "read-write", "--dir", d.Dir)
	awaitKeys(t, d)
	auditor, gateways := d.Client("lax"), d.Manifest().Gateways
	expect(t, auditor, "OPEN alice 9007199254741093", 1) // more than a JavaScript number holds exactly
	expect(t, auditor, "OPEN bob 0", 1)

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
	pay("p5 bob alice 41", "p5 refused NOFUNDS")
	input.Close()
	must(t, example.Wait())
	expect(t, auditor, "BALANCE bob", [][]int{{40, 0}})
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
