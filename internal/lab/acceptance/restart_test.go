package acceptance

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/lab/demotest"
)

func TestStoppingInGoodOrder(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--stores", "1")
	mustBeSafe := func(args ...string) {
		t.Helper()
		mustRun(t, append([]string{"safe-to-stop", "--dir", d.Dir, "--wait", "80s"}, args...)...)
	}

	mustBeSafe("lax/gateway")
	answered := floodUntilClosed(t, d.Manifest().Gateways["lax"], func() { d.Fault("stop lax/gateway") })
	expect(t, d.Client("nyc"), "GET counter", answered) // what was not answered was not done

	expectRefusal(t, "lax/gateway does not answer", "safe-to-stop", "--dir", d.Dir, "den/gateway")
	mustBeSafe("den/gateway", "--ignore", "lax/gateway")
	d.Fault("stop den/gateway")
	expectRefusal(t, "no other gateway", "safe-to-stop", "--dir", d.Dir, "nyc/gateway", "--ignore", "lax,den")

	d.Fault("stop sea")
	d.Fault("stop lax/witness")
	for _, p := range []cluster.Process{"sea/log", "sea/store-0", "lax/witness", "lax/gateway"} {
		path := filepath.Join(d.Process(p).Dir, "identity.json")
		text, err := os.ReadFile(path)
		must(t, err)
		must(t, os.WriteFile(path, regexp.MustCompile(`"format":\d+`).ReplaceAll(text, []byte(`"format":99`)), 0o644))
		expectRefusal(t, "unsupported format 99", "fault", "--dir", d.Dir, "start", string(p))
	}
	if printed := mustRun(t, "version"); !strings.Contains(printed, fmt.Sprintf(", formats %d to %d", format.First, format.Newest)) {
		t.Errorf("holdout version printed %s", printed)
	}
}

func mustRun(t *testing.T, args ...string) string {
	t.Helper()
	output, err := demotest.Run(t, args...)
	if err != nil {
		t.Fatalf("holdout %s: %v\n%s", strings.Join(args, " "), err, output)
	}
	return output
}

// floodUntilClosed pipelines INCRs, calls stop once they flow, and counts the replies up to a clean end.
func floodUntilClosed(t *testing.T, address string, stop func()) (answered int) {
	conn, err := net.Dial("tcp", address)
	must(t, err)
	var background sync.WaitGroup
	defer background.Wait()
	defer conn.Close()
	background.Go(func() {
		for err := error(nil); err == nil; time.Sleep(5 * time.Millisecond) {
			_, err = conn.Write([]byte(strings.Repeat("INCR counter\r\n", 10)))
		}
	})
	must(t, conn.SetReadDeadline(time.Now().Add(demotest.Patience)))
	for replies := bufio.NewReader(conn); ; answered++ {
		if answered == 100 {
			background.Go(stop)
		}
		line, err := replies.ReadString('\n')
		if err == io.EOF && line == "" {
			return answered
		}
		if want := fmt.Sprintf(":%d\r\n", answered+1); line != want {
			t.Fatalf("got %q, %v; want %q", line, err, want)
		}
	}
}
