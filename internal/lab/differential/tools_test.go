package differential

import (
	"context"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// runTool runs one of Redis's programs against a gateway, and gives all that it printed.
func runTool(t *testing.T, gateway endpoint, input, commandLine string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	host, port, _ := net.SplitHostPort(gateway.address)
	words := strings.Fields(commandLine)
	cmd := exec.CommandContext(ctx, words[0], append([]string{"-h", host, "-p", port}, words[1:]...)...)
	cmd.Stdin = strings.NewReader(input)
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", commandLine, err, output)
	}
	return strings.Join(strings.Fields(string(output)), " ")
}

func useRedisCLI(t *testing.T, s servers) {
	for _, step := range []struct{ commandLine, input, want string }{
		{"redis-cli PING", "", "PONG"},
		{"redis-cli", "OPEN ann 100\nOPEN shop 0\nTRANSFER t1 ann shop 30\nHOLD h1 ann shop 5\n", "1 1 70 65"},
		{"redis-cli BALANCE ann shop", "", "65 5 30 0"},
		{"redis-cli -3 --no-raw LOOKUP t1", "", `10# "refunded" => "0"`},
		{"redis-cli -3 --no-raw ACCOUNT ann", "", `1# "available" => "65" 2# "held" => "5" 3# "asset" => "" 4# "floor" => "0" 5# "state" => "open"`},
		{"redis-cli TRANSFER t2 shop ann 31", "", `NOFUNDS leg 1: account "shop" lacks the amount`},
		{"redis-cli", "MULTI\nSET cli:a 1\nINCR cli:a\nEXEC\n", "OK QUEUED QUEUED OK 2"},
		{"redis-cli --scan --pattern cli:*", "", "cli:a"},
		{"redis-cli --pipe", strings.Repeat("INCR cli:n\r\n", 1000), "errors: 0, replies: 1000"},
		{"redis-cli GET cli:n", "", "1000"},
	} {
		if got := runTool(t, s.gateways["nyc"], step.input, step.commandLine); !strings.HasSuffix(got, step.want) {
			t.Errorf("%s: printed %q, want %q", step.commandLine, got, step.want)
		}
	}
	if got, want := runTool(t, s.gateways["nyc"], "", "redis-cli -3 --no-raw LOOKUP t1"), `1# "state" => "posted" `; !strings.HasPrefix(got, want) {
		t.Errorf("LOOKUP printed %q, which does not begin with %q", got, want)
	}
}

func useRedisBenchmark(t *testing.T, s servers) {
	gateway := s.gateways["lax"]
	for _, pipelining := range []string{"1", "10"} {
		output := runTool(t, gateway, "", "redis-benchmark --csv -n 1000 -c 20 -t ping,set,get,incr,mset -P "+pipelining)
		for _, name := range []string{"PING_INLINE", "PING_MBULK", "SET", "GET", "INCR", "MSET (10 keys)"} {
			if !strings.Contains(output, `"`+name+`",`) {
				t.Errorf("no result for %s in: %s", name, output)
			}
		}
		if lower := strings.ToLower(output); strings.Contains(lower, "error") || strings.Contains(lower, "warning") {
			t.Errorf("redis-benchmark complained: %s", output)
		}
	}
	if got := runTool(t, gateway, "", "redis-cli GET counter:__rand_int__"); got != "2000" {
		t.Errorf("2000 INCRs left the counter at %s", got)
	}
}
