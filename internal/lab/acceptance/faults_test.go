package acceptance

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/demo"
	"holdout/internal/lab/demotest"
	"holdout/internal/lab/topology"
	"holdout/internal/operator/admin"
)

func TestProcessFaults(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay")
	expectStates := func(place string, want ...processState) {
		t.Helper()
		for i, p := range d.Cluster().ProcessesAt(place) {
			info := d.Process(p)
			if got := stateOf(info.PID); got != want[i] || info.Running != (got != gone) {
				t.Fatalf("%s is %s, not %s; demo.json has %+v", p, got, want[i], info)
			}
		}
	}

	d.Fault("kill sea/store-0")
	expectStates("sea", running, gone, running)
	d.Fault("pause sea")
	expectStates("sea", paused, gone, paused)
	d.Fault("pause sea") // again
	if status := d.Status(); status.Sites["sea"].State != admin.Down {
		t.Errorf("a paused site is not down:\n%v", status)
	}
	d.Fault("resume sea/log")
	expectStates("sea", running, gone, paused)

	logPID := d.Process("sea/log").PID
	d.Fault("start sea")
	d.Fault("start sea") // nothing to do
	expectStates("sea", running, running, paused)
	if now := d.Process("sea/log").PID; now != logPID {
		t.Errorf("start replaced the running log: pid %d became %d", logPID, now)
	}
	d.Fault("kill sea")
	d.Fault("kill sea")
	d.Fault("resume sea")
	expectStates("sea", gone, gone, gone)

	// A script may also kill by pid.
	must(t, syscall.Kill(d.Process("lax/gateway").PID, syscall.SIGKILL))
	demotest.Await(t, "demo.json to show the death", func() error {
		if info := d.Process("lax/gateway"); info.Running {
			return fmt.Errorf("it has %+v", info)
		}
		return nil
	})
	d.Fault("start lax")
	expect(t, d.Client("lax"), "SET k v", "OK")

	for fault, words := range map[string]string{
		"kill paris":          "no place or process",
		"kill chi/store-2":    "no place or process",
		"isolate chi/log":     "no place",
		"cut chi":             "usage: holdout fault cut A B",
		"cut chi chi":         "two different places",
		"heal ash chi dal":    "usage",
		"flap ash chi 3":      "not a period",
		"throttle ash chi 0":  "above zero",
		"delay ash chi soon":  "not a round trip",
		"clock chi --rate=-1": "rate must be",
		"kill chi --step=1s":  "unknown flag",
		"set-on-fire sea":     "no fault",
	} {
		expectRefusal(t, words, append([]string{"fault", "--dir", d.Dir}, strings.Fields(fault)...)...)
	}
}

// On an empty folder and without a leader, a gateway opens that port 2 s after its others.
func TestStartReturnsOnceAGatewayListensForClients(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay", "--stores", "1")
	d.Fault("kill lax/gateway")
	d.Fault("isolate lax")
	must(t, os.RemoveAll(d.Process("lax/gateway").Dir))
	d.Fault("start lax/gateway")
	conn, err := net.Dial("tcp", d.Manifest().Gateways["lax"])
	must(t, err)
	conn.Close()
}

// A forced recovery is refused while anybody names a leader.
func TestAProcessWhoseClockStandsStillNamesNoDeadLeader(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay", "--stores", "1")
	leader := d.AwaitStatus("a leader", func(s admin.Status) bool { return s.Writable }).Leader
	others := slices.DeleteFunc(topology.Sites(), func(site string) bool { return site == leader })
	d.Fault("clock den --step=-2h")
	d.Fault("clock", others[0], "--step=-2h")
	faultEach(d, "kill", append(others[1:], leader)...)
	for _, p := range []cluster.Process{"den/gateway", cluster.LogAt(others[0])} {
		demotest.Await(t, string(p)+" to name no other site as leader", func() error {
			var status struct{ Leader string }
			err := admin.Ask(t.Context(), demo.OperatorOf(d.Dir, d.Cluster()), p, &status)
			if status.Leader != "" && status.Leader != others[0] {
				return fmt.Errorf("it names %s", status.Leader)
			}
			return err
		})
	}
}

func TestASiteReturnsOnAnEmptiedDisk(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay")
	b := openBank(t, d)
	b.move()
	d.Fault("kill sea")
	d.AwaitVoters("ash", "chi", "dal", "sjc")
	d.Stop(syscall.SIGTERM)
	for _, p := range d.Cluster().ProcessesAt("sea") {
		must(t, os.RemoveAll(d.Process(p).Dir))
	}

	d.Start("--no-delay")
	b.move()
	d.AwaitVoters(topology.Sites()...)
	d.AwaitStatus("sea to have every write", func(s admin.Status) bool { return s.Writable && s.Writes > 0 && s.Sites["sea"].LagWrites == 0 })
}

// dial times a connection from one entry point to another's witness. No server
// uses that link, so the cluster is not disturbed.
func dial(t *testing.T, d *demotest.Demo, from, to string, patience time.Duration) (took time.Duration, answered bool) {
	t.Helper()
	c, began := d.Cluster(), time.Now()
	conn, err := net.Dial("tcp", c.Proxy(from))
	must(t, err)
	defer conn.Close()
	conn.SetDeadline(began.Add(patience))
	fmt.Fprintf(conn, "CONNECT %s HTTP/1.1\r\n\r\n", c.Endpoint(cluster.WitnessAt(to)).Peer)
	if _, err = bufio.NewReader(conn).ReadString('\n'); !errors.Is(err, os.ErrDeadlineExceeded) {
		must(t, err)
	}
	return time.Since(began), err == nil
}

func TestLinkFaults(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--stores", "1")
	const silent = -1
	healthy := topology.RoundTrip("nyc", "lax")
	for _, step := range []struct {
		fault string
		least time.Duration // for a dial from nyc to lax
	}{
		{"heal", healthy},
		{"delay lax nyc 400ms", 400 * time.Millisecond},
		{"delay lax nyc 1h", silent},
		{"heal lax", healthy},
		{"cut nyc lax", silent},
		{"heal nyc den", silent},
		{"heal den", silent},
		{"heal lax nyc", healthy},
		{"cut lax nyc --one-way", silent},
		{"flap nyc lax 100ms", healthy},
		{"flap nyc lax 1h", silent},
		{"heal", healthy},
		{"isolate lax", silent},
		{"heal nyc", healthy},
	} {
		d.Fault(step.fault)
		patience := demotest.Patience
		if step.least == silent {
			patience = 4 * healthy
		}
		if took, answered := dial(t, d, "nyc", "lax", patience); answered == (step.least == silent) || took < step.least {
			t.Fatalf("after %q a dial took %v; answered: %v", step.fault, took, answered)
		}
	}
}

func TestALeaderThatCannotBeHeardIsReplaced(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay", "--stores", "1")
	b := openBank(t, d)
	leader := d.AwaitVoters(topology.Sites()...).Leader
	var others []string
	for _, place := range d.Cluster().Places() {
		if place != leader {
			others = append(others, place)
			d.Fault("cut", leader, place, "--one-way")
		}
	}
	b.move()
	d.AwaitVoters(others[:4]...)
	d.AwaitStatus(leader+", which runs, to count as down", func(s admin.Status) bool { return s.Sites[leader].LogUp && s.Sites[leader].State == admin.Down })
	d.Fault("heal")
	d.AwaitVoters(topology.Sites()...)
	b.move()
}

func TestAThrottledSiteLagsButIsHeard(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay", "--stores", "1")
	laggard := "sea"
	if d.AwaitVoters(topology.Sites()...).Leader == laggard { // without delays, any site may lead
		laggard = "sjc"
	}
	for _, site := range topology.Sites() {
		if site != laggard {
			d.Fault("throttle", laggard, site, "0.5")
		}
	}
	const writes = 100 // of 100 KB each: over two minutes' worth
	client := d.Client("nyc")
	for i := range writes {
		must(t, client.Set(t.Context(), fmt.Sprint("key-", i), strings.Repeat("x", 100_000), 0).Err())
	}
	d.AwaitStatus(laggard+" to be voted out while in touch", func(s admin.Status) bool {
		site := s.Sites[laggard]
		return s.Writable && len(s.Voters) == 4 && site.State == admin.CatchingUp && site.LagWrites > 0 && site.LagWrites <= writes
	})
	d.Fault("heal", laggard)
	d.AwaitStatus(laggard+" to catch up and vote", func(s admin.Status) bool {
		return s.Sites[laggard].State == admin.Voting && s.Sites[laggard].LagWrites == 0
	})
}

// Keys expire by the leader's clock, so they show from outside what it reads.
// A leader whose clock was a day ahead used to forget every id, so that a retry paid again.
func TestOneWrongClockExpiresNothing(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay", "--stores", "1")
	client := d.Client("den")
	expect(t, client, "OPEN alice 100", "1")
	expect(t, client, "OPEN bob 0", "1")
	expect(t, client, "TRANSFER t alice bob 10", "90")
	expect(t, client, "HOLD long alice bob 5 EX 600", "85")
	d.Fault("clock", d.AwaitVoters(topology.Sites()...).Leader, "--step=25h")

	expect(t, client, "HOLD short alice bob 1 EX 3", "84")
	demotest.Await(t, "the short hold to expire", func() error {
		if state := fmt.Sprint(client.Do(t.Context(), "LOOKUP", "short").Val()); !strings.Contains(state, "expired") {
			return errors.New(state)
		}
		return nil
	})
	expect(t, client, "TRANSFER t alice bob 10", "90")
	expect(t, client, "CAPTURE long", "5")
}

// An idle log's time moves only every 25 ms, and a read must not go by that.
func TestAnIdleClusterShowsNoExpiredKey(t *testing.T) {
	t.Parallel()
	client := demotest.Start(t, "--no-delay", "--stores", "1").Client("nyc")
	for range 20 {
		expect(t, client, "SET brief v PX 1", "OK")
		time.Sleep(3 * time.Millisecond)
		expect(t, client, "EXISTS brief", 0)
	}
}

func TestClockStepsAddUpAndLast(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay", "--stores", "1")
	client := d.Client("den")
	expect(t, client, "SET later v EX 12600", "OK") // 3.5 hours
	for _, fault := range []string{
		"clock %s --step=2h", "kill %s", "heal %s", "start %s", "clock %s --step=-1h --rate=1.01", "pause %s", "clock %s --step=2h", "resume %s",
	} {
		for _, site := range topology.Sites() {
			d.Fault(fmt.Sprintf(fault, site))
		}
	}
	demotest.Await(t, "the time of day to be three hours ahead", func() error {
		now, err := client.Time(t.Context()).Result()
		if ahead := time.Until(now); err != nil || (ahead-3*time.Hour).Abs() > time.Minute {
			return fmt.Errorf("TIME is %v ahead, %v", ahead, err)
		}
		return nil
	})
	expect(t, client, "GET later", "v")
}
