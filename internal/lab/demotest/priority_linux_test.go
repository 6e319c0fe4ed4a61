package demotest

import (
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

func TestADemoThatAsksForNothingRunsBeforeItsServers(t *testing.T) {
	priority := func(process int) int { // higher runs first
		p, _ := syscall.Getpriority(syscall.PRIO_PROCESS, process)
		return p
	}
	if printed, _ := exec.Command("nice", "-n", "-40", "nice").Output(); strings.TrimSpace(string(printed)) != "-20" {
		t.Skip("this user cannot raise a priority")
	}
	first, demo := priority(0), exec.Command("sh", "-c", "read -r line; cat; true")
	input, err := demo.StdinPipe()
	if err != nil {
		t.Fatal(err)
	}
	defer input.Close()
	go keepLinksFirst(Spawn(t, demo))
	Await(t, "the demo to be raised", func() error {
		if now := priority(demo.Process.Pid); now <= first {
			return fmt.Errorf("its priority is %d", now)
		}
		return nil
	})
	fmt.Fprintln(input, "start a server, which inherits that")
	Await(t, "its server to be put back", func() error {
		if servers := childrenOf(demo.Process.Pid); len(servers) != 1 || priority(servers[0]) != first {
			return fmt.Errorf("its servers are %v", servers)
		}
		return nil
	})
}
