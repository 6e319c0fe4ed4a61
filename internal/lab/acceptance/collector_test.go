package acceptance

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/lab/demotest"
	"holdout/internal/operator/admin"
)

// stalledCollector gives a blocking pipe or socket that is full, and that nobody reads.
func stalledCollector(t *testing.T, socket bool) (collector, sink *os.File) {
	var ends [2]int
	var err error
	syscall.ForkLock.RLock() // so that no other test's child inherits them
	if socket {
		ends, err = syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	} else {
		err = syscall.Pipe(ends[:])
	}
	syscall.CloseOnExec(ends[0])
	syscall.CloseOnExec(ends[1])
	syscall.ForkLock.RUnlock()
	must(t, err)
	must(t, syscall.SetNonblock(ends[1], true))
	for err == nil {
		_, err = syscall.Write(ends[1], []byte{'\n'})
	}
	must(t, syscall.SetNonblock(ends[1], false))
	collector, sink = os.NewFile(uintptr(ends[0]), "collector"), os.NewFile(uintptr(ends[1]), "sink")
	t.Cleanup(func() { collector.Close(); sink.Close() })
	return collector, sink
}

func TestAClusterStartsFailsOverAndStopsWhateverBecomesOfItsLogCollectors(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"stalled pipe", "stalled socket", "broken pipe"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			c := newPlainCluster(t, "ash", "chi", "dal")
			c.format()
			for _, p := range c.Processes() {
				collector, sink := stalledCollector(t, fault == "stalled socket")
				if fault == "broken pipe" {
					must(t, collector.Close())
				}
				cmd := c.command(p)
				cmd.Stdout, cmd.Stderr = sink, sink
				c.children[p] = demotest.Spawn(t, cmd)
			}
			leader := cluster.LogAt(c.awaitAllVoting().Leader)
			// Go's runtime writes this report itself, as it does that of a panic.
			must(t, c.children[leader].Process.Signal(syscall.SIGQUIT))
			c.children[leader].Wait()
			delete(c.children, leader)
			c.do("SET", "k", "v")

			for p, child := range c.children {
				if child.Ended() {
					t.Fatalf("%s has ended: %v", p, child.Wait())
				}
				must(t, child.Process.Signal(syscall.SIGTERM))
			}
			for p, child := range c.children {
				if err := child.Wait(); err != nil {
					t.Errorf("%s ended with %v", p, err)
				}
			}
		})
	}
}

// unitRestarts applies the rules of systemd.service(5) to a process that has exited.
func unitRestarts(t *testing.T, unit string, cmd *exec.Cmd) bool {
	lists := func(setting string) bool {
		line := regexp.MustCompile(`(?m)^` + setting + `=(.*)`).FindStringSubmatch(unit)
		return line != nil && slices.Contains(strings.Fields(line[1]), strconv.Itoa(cmd.ProcessState.ExitCode()))
	}
	if !cmd.ProcessState.Exited() || !strings.Contains(unit, "\nRestart=on-failure\n") {
		t.Fatalf("these rules do not cover the unit, or a process that ends with %v", cmd.ProcessState)
	}
	failed := !cmd.ProcessState.Success() && !lists("SuccessExitStatus")
	return !lists("RestartPreventExitStatus") && (failed || lists("RestartForceExitStatus"))
}

func TestOnlyAProcessThatHasLeftTheClusterStaysDown(t *testing.T) {
	t.Parallel()
	unit := string(readFromRepository(t, "deploy/holdout@.service"))
	c := newPlainCluster(t, "ash", "chi", "dal")
	c.format()
	serve := func(p cluster.Process) *demotest.Child {
		cmd := c.command(p)
		for _, line := range regexp.MustCompile(`(?m)^Environment=(.*)`).FindAllStringSubmatch(unit, -1) {
			cmd.Env = append(cmd.Env, line[1])
		}
		c.children[p] = demotest.Spawn(t, cmd)
		return c.children[p]
	}
	for _, p := range c.Processes() {
		serve(p)
	}
	c.awaitAllVoting()

	log := c.children["dal/log"]
	must(t, log.Process.Signal(syscall.SIGHUP))
	must(t, log.Process.Signal(syscall.SIGTERM))
	if log.Wait(); !unitRestarts(t, unit, log.Cmd) {
		t.Errorf("a log that somebody else has stopped ends with %v, and stays down", log.ProcessState)
	}
	log = serve("dal/log")
	c.awaitAllVoting()
	c.await("all to be healthy", func(s admin.Status) bool { return strings.HasPrefix(s.Headline(), "HEALTHY") })

	mustRun(t, "site", "retire", "dal", "--yes", "--cluster", c.path("cluster.toml"))
	if err := log.Wait(); err != nil || unitRestarts(t, unit, log.Cmd) {
		t.Errorf("a log that leaves ends with %v", log.ProcessState)
	}
	log = serve("dal/log")
	if log.Wait(); unitRestarts(t, unit, log.Cmd) || !strings.Contains(log.Output(), "holdout: dal/log has left") {
		t.Errorf("a log that has left ends with %v: %s", log.ProcessState, log.Output())
	}
}
