package acceptance

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"holdout/internal/lab/demotest"
	"holdout/internal/lab/known"
)

// The test's own socket stands in for a gateway, which resets its connections when it is killed.
func TestHAProxyPassesOnAReset(t *testing.T) {
	t.Parallel()
	demotest.Require(t, "haproxy")
	deadline := time.Now().Add(demotest.Patience)
	listen := func() *net.TCPListener {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		must(t, err)
		t.Cleanup(func() { listener.Close() })
		must(t, listener.SetDeadline(deadline))
		return listener
	}
	front, gateway := listen(), listen()
	text, err := os.ReadFile(inRepository(t, "deploy/haproxy.cfg"))
	must(t, err)
	unchecked := regexp.MustCompile(`(?m)^ *(default-server|server gateway-1) .*$`).ReplaceAllString(string(text), "")
	edits := strings.NewReplacer("10.0.6.9:6379", "fd@3", "10.0.6.1:6379", gateway.Addr().String(), "maxconn 8000", "maxconn 100")
	file := filepath.Join(t.TempDir(), "haproxy.cfg")
	must(t, os.WriteFile(file, []byte(edits.Replace(unchecked)), 0o644))
	inherited, err := front.File()
	must(t, err)
	defer inherited.Close()
	balancer := exec.Command("haproxy", "-db", "-f", file)
	balancer.ExtraFiles = []*os.File{inherited}
	demotest.Spawn(t, balancer)

	client, err := net.Dial("tcp", front.Addr().String())
	must(t, err)
	defer client.Close()
	must(t, client.SetDeadline(deadline))
	command := []byte("INCR n\r\n")
	_, err = client.Write(command)
	must(t, err)
	served, err := gateway.AcceptTCP()
	must(t, err)
	must(t, served.SetDeadline(deadline))
	_, err = io.ReadFull(served, command)
	must(t, errors.Join(err, served.SetLinger(0), served.Close()))

	var seen error
	if _, err := client.Read(command); !errors.Is(err, syscall.ECONNRESET) {
		seen = fmt.Errorf("the reset reached the client as %v", err)
	}
	known.Limit(t, "balancer-hides-a-reset", "reached the client as EOF", seen)
}
