package acceptance

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/lab/demo"
	"holdout/internal/lab/demotest"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
)

func awaitHeadline(t *testing.T, client *adminrpc.Client, headline string) (status admin.Status) {
	t.Helper()
	demotest.Await(t, headline, func() error {
		if status = admin.Collect(t.Context(), client); !strings.HasPrefix(status.Headline(), headline) {
			return fmt.Errorf("%v", status)
		}
		return nil
	})
	return status
}

func probe(t *testing.T, client *adminrpc.Client, p cluster.Process, path string) error {
	body, err := client.Do(t.Context(), p, http.MethodGet, path, nil)
	if err == nil {
		body.Close()
	}
	return err
}

// The core judges an entry point by its witness, so it would let ash lead alone, with no gateway in reach.
func TestTheMarginCountsOnlyOnGatewaysThatRun(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay", "--stores", "1")
	d.Fault("cut ash den")
	faultEach(d, "kill", "nyc/gateway", "lax/gateway")
	d.AwaitStatus("ash to be no use as the last site", func(s admin.Status) bool {
		return s.Writable && s.CanLose == 3 && !slices.Contains(s.Downfall, "ash")
	})
	d.Fault("start lax/gateway")
	d.AwaitStatus("another gateway to reach it", func(s admin.Status) bool { return s.CanLose == 4 })
}

// The cluster has keys, so that the processes must ask each other with their certificates.
func TestMetricsAlertsAndProbes(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--secure", "--no-delay", "--stores", "1")
	client := demo.OperatorOf(d.Dir, d.Cluster())
	status := awaitHeadline(t, client, "HEALTHY: writable, 5 of 5 sites voting, can lose 4")
	if status.CertificatesExpire.IsZero() {
		t.Error("status does not say when the certificates expire")
	}
	for _, p := range client.Cluster.Processes() {
		must(t, probe(t, client, p, "/healthz"))
		demotest.Await(t, string(p)+" to be ready", func() error { return probe(t, client, p, "/readyz") })
	}
	for _, p := range []cluster.Process{"sea/log", "lax/gateway"} {
		demotest.Await(t, "the dashboard of "+string(p), func() error {
			var shown struct{ Headline string }
			if must(t, client.Get(t.Context(), p, "/cluster", &shown)); shown.Headline != status.Headline() {
				return fmt.Errorf("it says %q", shown.Headline)
			}
			return nil
		})
		if probe(t, client, p, "/") != nil || probe(t, client, p, "/controls/controls.js") == nil {
			t.Errorf("%s should serve the page, but not the demo's buttons", p)
		}
	}
	healthy := awaitScrape(t, client, map[string]string{
		`^up`: "1",
		`^holdout_(link_up|gateway_writable|store_serving|witness_seated)`: "1",
		`^holdout_site_voting`:            "1",
		`^holdout_cluster_can_lose_sites`: "4",
	})

	d.Fault("kill sea")
	awaitHeadline(t, client, "DEGRADED: writable, 4 of 5 sites voting, can lose 3 more")
	for _, entry := range []string{"nyc", "den", "lax"} {
		d.Fault("kill", entry+"/witness")
		d.AwaitStatus(entry+" to be unseated", func(s admin.Status) bool { return s.Writable && !slices.Contains(s.Panel, entry) })
	}
	// With no witness, the top-ranked of the last two cannot be spared.
	awaitHeadline(t, client, "DEGRADED: writable, 4 of 5 sites voting, can lose 2 more")
	degraded := awaitScrape(t, client, map[string]string{
		`^holdout_(link_up.*peer="(ash|chi|dal|sjc)"|gateway_writable|store_serving)`: "1",
		`^up.*((ash|chi|dal|sjc)/|/gateway)`:                                          "1",
		`^holdout_site_voting.*site="ash"`:                                            "1",
		`^holdout_cluster_can_lose_sites`:                                             "2",
	})

	d.AwaitVoters("ash", "chi", "dal", "sjc")
	killAtOnce(t, d, "ash", "chi", "dal")
	d.AwaitStatus("the remedy", func(s admin.Status) bool {
		return strings.HasPrefix(s.Headline(), "NOT WRITABLE") && strings.HasPrefix(s.Remedy, "Start ash, chi and dal.")
	})
	for _, p := range []cluster.Process{"sjc/log", "nyc/gateway"} {
		must(t, probe(t, client, p, "/healthz"))
		demotest.Await(t, string(p)+" not to be ready", func() error {
			if err := probe(t, client, p, "/readyz"); err == nil || !strings.Contains(err.Error(), "not ready") {
				return fmt.Errorf("its answer is %v", err)
			}
			return nil
		})
	}
	dead := awaitScrape(t, client, map[string]string{`^holdout_gateway_writable`: "0", `^up.*(sjc/|/gateway)`: "1"})
	d.Stop(syscall.SIGTERM)

	checkRules(t, healthy)
	t.Run("degraded", func(t *testing.T) {
		expectAlerts(t, degraded, 3, "HoldoutProcessDown", "HoldoutSiteNotVoting", "HoldoutWitnessMissing")
	})
	t.Run("dead", func(t *testing.T) { expectAlerts(t, dead, 3, "HoldoutProcessDown", "HoldoutNotWritable") })
}

func TestHistoryOutlivesThoseWhoMadeIt(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay", "--stores", "1")
	client := adminrpc.NewClient(d.Cluster())
	awaitAccount := func(site string, texts ...string) {
		t.Helper()
		demotest.Await(t, site+"'s own history", func() error {
			var history []logapi.Milestone
			must(t, client.Get(t.Context(), cluster.LogAt(site), "/history", &history))
			rest, found := fmt.Sprint(history), true
			for _, text := range texts {
				if _, rest, found = strings.Cut(rest, text); !found {
					return fmt.Errorf("%q is missing, or out of order, in %v", text, history)
				}
			}
			return nil
		})
	}
	first := awaitHeadline(t, client, "HEALTHY").Leader
	folder := d.Process(cluster.LogAt(first)).Dir
	d.Fault("kill", first)
	second := d.AwaitStatus("a shrink", func(s admin.Status) bool { return s.Writable && len(s.Voters) == 4 }).Leader
	story := []string{first + " leads term", second + " leads term", "dropped " + first + ": silent for"}
	awaitAccount(second, first+" leads term", first+" had been silent for")

	// It saw none of this, and its own account is gone too.
	must(t, os.WriteFile(filepath.Join(folder, "history"), []byte("damaged"), 0o644))
	d.Fault("start", first)
	awaitAccount(first, story[0], story[1])
	awaitAccount(first, story[0], story[2])

	// Now it has nobody to ask.
	d.Stop(syscall.SIGTERM)
	log := demotest.Command(t, "serve", first+"/log", "--cluster", demo.ClusterFile(d.Dir),
		"--dir", folder, "--log-format", "json")
	var started struct{ Level, Msg, Process string }
	for lines := startForLines(t, log); started.Msg != "started"; {
		if !lines.Scan() || json.Unmarshal(lines.Bytes(), &started) != nil || started.Level == "" || started.Process != first+"/log" {
			t.Fatalf("it logged %q", lines.Text())
		}
	}
	awaitAccount(first, story[0], story[2])

	watch := startForLines(t, demotest.Command(t, "status", "--dir", d.Dir, "--watch", "--json", "--all"))
	for range 2 {
		var status admin.Status
		if !watch.Scan() || json.Unmarshal(watch.Bytes(), &status) != nil || status.Health != admin.NotWritable || !strings.Contains(status.Detail(), story[2]) {
			t.Fatalf("the watch printed %q", watch.Text())
		}
	}
}

// startForLines gives all that a command prints. It is killed when the test ends.
func startForLines(t *testing.T, cmd *exec.Cmd) *bufio.Scanner {
	t.Helper()
	output, err := cmd.StdoutPipe()
	must(t, err)
	cmd.Stderr = cmd.Stdout
	demotest.Spawn(t, cmd)
	lines := bufio.NewScanner(output)
	lines.Buffer(nil, 1<<20)
	return lines
}
